# A render job with Laneway beside it, with no privilege and no TUN device. This file has not been run on a cluster.
# It needs Kubernetes 1.29, an image built from the Containerfile, and a token:
#   kubectl create secret generic laneway --from-literal=token="$(laneway fleet token --groups render --uses 500 --ephemeral)"
apiVersion: batch/v1
kind: Job
metadata:
  name: render
spec:
  template:
    spec:
      restartPolicy: Never
      securityContext:
        runAsNonRoot: true
        runAsUser: 65534
        runAsGroup: 65534
        fsGroup: 65534
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: laneway
          image: laneway
          restartPolicy: Always # so it starts before the job, and stops after it
          command: [laneway, run, --socks5, "1080", --http-proxy, "3128", --forward, "8000:files-a:8000"]
          env:
            - name: LANEWAY_TOKEN
              valueFrom:
                secretKeyRef: {name: laneway, key: token}
          startupProbe:
            exec:
              command: [laneway, ping, files-a, -c, "1"]
            periodSeconds: 2
            timeoutSeconds: 10
            failureThreshold: 150
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: identity, mountPath: /data}
            - {name: socket, mountPath: /tmp}
      containers:
        - name: render
          image: curlimages/curl
          command: [curl, -fsS, -o, /tmp/scene.cache, "http://files-a:8000/scene.cache"]
          env:
            - {name: http_proxy, value: "http://127.0.0.1:3128"}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
      volumes:
        - {name: identity, emptyDir: {}}
        - {name: socket, emptyDir: {}}
