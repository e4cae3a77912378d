# No container engine has built this file yet. docs/containers.md says how to run the image.
FROM golang:1.26 AS build
WORKDIR /src
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /image/usr/bin/laneway ./cmd/laneway && mkdir -m 1777 /image/data /image/tmp

FROM scratch
COPY --from=build /image/ /
# 'laneway run' keeps everything in /data/laneway, whichever user it runs as.
ENV XDG_CONFIG_HOME=/data
WORKDIR /run/laneway
CMD ["laneway", "-config", "/etc/laneway"]
