version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - depguard
    - errorlint
    - exhaustive
    - forbidigo
    - misspell
    - nolintlint
  settings:
    misspell:
      ignore-rules: [ect, doub] # ECN-capable transport, and a rule that would hide "doubt"
      # Retired words, from journal/names.md. misspell finds them in text, and forbidigo in names.
      extra-words:
        - {typo: scout, correction: probe}
        - {typo: scouts, correction: probes}
        - {typo: doubt, correction: suspect}
        - {typo: doubts, correction: suspects}
        - {typo: doubted, correction: suspected}
        - {typo: home, correction: preferred}
        - {typo: rehome, correction: migrate}
        - {typo: mend, correction: repair}
        - {typo: mends, correction: repairs}
        - {typo: mended, correction: repaired}
    forbidigo:
      analyze-types: true
      forbid:
        - {pattern: '([Ss]cout|[Dd]oubt|[Hh]ome|\bmend|Mend)', msg: that word is retired}
        - {pattern: '^hostmap\.Tunnel\.(SetPath|FailOver)$', msg: only a PathController does that; use Move}
    depguard:
      rules:
        nebula:
          list-mode: lax
          allow:
            - github.com/slackhq/nebula/cert$
          deny:
            - pkg: github.com/slackhq/nebula
              desc: Laneway shares only the certificate format with Nebula
        # The layers of docs/architecture.md, from the top. Each rule names one layer, in its pattern and its list, and
        # keeps it from all packages beneath. A package that is named nowhere is in the first layer, "Codecs and tables".
        proof:
          list-mode: lax
          files: ["!$test", "**/internal/**", &proof "!**/internal/{sim,lab,nstest,knownbug}/**"]
          deny:
            - {pkg: laneway/internal/sim, desc: &later that package is in a later layer}
            - {pkg: laneway/internal/lab, desc: *later}
            - {pkg: laneway/internal/nstest, desc: *later}
            - {pkg: laneway/internal/knownbug, desc: *later}
        wiring:
          list-mode: lax
          files: ["!$test", "**/internal/**", *proof, &wiring "!**/internal/{daemon,api,nebulaapi,metrics,observe,doctor,hostload,logging,cli}/**"]
          deny:
            - {pkg: laneway/internal/daemon, desc: *later}
            - {pkg: laneway/internal/api, desc: *later}
            - {pkg: laneway/internal/nebulaapi, desc: *later}
            - {pkg: laneway/internal/metrics, desc: *later}
            - {pkg: laneway/internal/observe, desc: *later}
            - {pkg: laneway/internal/doctor, desc: *later}
            - {pkg: laneway/internal/hostload, desc: *later}
            - {pkg: laneway/internal/logging, desc: *later}
            - {pkg: laneway/internal/cli, desc: *later}
        beneath-fleet:
          list-mode: lax
          files: ["!$test", "**/internal/**", *proof, *wiring, &fleet "!**/internal/fleet/**"]
          deny:
            - {pkg: laneway/internal/fleet, desc: *later}
        linux:
          list-mode: lax
          files: ["!$test", "**/internal/**", *proof, *wiring, *fleet, &linux "!**/internal/{tun,udp,nic,nldump,affinity,rawcall,pump,netstack,proxy,tcp,upgrade,dns,statedir,safefile}/**"]
          deny:
            - {pkg: laneway/internal/tun, desc: *later}
            - {pkg: laneway/internal/udp, desc: *later}
            - {pkg: laneway/internal/nic, desc: *later}
            - {pkg: laneway/internal/affinity, desc: *later}
            - {pkg: laneway/internal/rawcall, desc: *later}
            - {pkg: laneway/internal/pump, desc: *later}
            - {pkg: laneway/internal/netstack, desc: *later}
            - {pkg: laneway/internal/proxy, desc: *later}
            - {pkg: laneway/internal/tcp, desc: *later}
            - {pkg: laneway/internal/upgrade, desc: *later}
            - {pkg: laneway/internal/dns, desc: *later}
            - {pkg: laneway/internal/statedir, desc: *later}
            - {pkg: laneway/internal/safefile, desc: *later}
            - {pkg: golang.org/x/sys, desc: system calls belong in the Linux layer}
        state-machines:
          list-mode: lax
          files: ["!$test", "**/internal/**", *proof, *wiring, *fleet, *linux, &machines "!**/internal/{uplink,path,candidates,schedule,compat,lanes,lighthouse,mesh}/**"]
          deny:
            - {pkg: laneway/internal/uplink, desc: *later}
            - {pkg: laneway/internal/path, desc: *later}
            - {pkg: laneway/internal/candidates, desc: *later}
            - {pkg: laneway/internal/schedule, desc: *later}
            - {pkg: laneway/internal/compat, desc: *later}
            - {pkg: laneway/internal/lanes, desc: *later}
            - {pkg: laneway/internal/lighthouse, desc: *later}
            - {pkg: laneway/internal/mesh, desc: *later}
            - {pkg: laneway/internal/nldump, desc: only lighthouse and later layers read the host's addresses}
        data-path:
          list-mode: lax
          files: ["!$test", "**/internal/**", *proof, *wiring, *fleet, *linux, *machines, "!**/internal/plane/**"]
          deny:
            - {pkg: laneway/internal/plane, desc: *later}
        mesh-machines:
          list-mode: lax
          files: ["!$test", "**/internal/mesh/{hostmap,dial,rendezvous,relay,nebula}/**"]
          allow: [laneway/internal/mesh/hostmap, laneway/internal/mesh/admit]
          deny:
            - {pkg: laneway/internal/mesh, desc: a machine reaches the others only through its own Mesh interface}
            - {pkg: laneway/internal/lanes, desc: a machine reaches the lanes only through its own Mesh interface}
        fleet-logic:
          list-mode: lax
          files: ["!$test", "**/internal/fleet/{policy,gossip}/**"]
          allow: [laneway/internal/config, laneway/internal/pki, laneway/internal/wire, laneway/internal/fleet/policy]
          deny:
            - {pkg: laneway/, desc: that package is in a later layer}
            - {pkg: golang.org/x/sys, desc: system calls belong in the Linux layer}
        fleet:
          list-mode: lax
          files: ["!$test", "**/internal/fleet/**"]
          allow: [laneway/internal/config, laneway/internal/pki, laneway/internal/units, laneway/internal/statedir, laneway/internal/webproxy, laneway/internal/wire, laneway/internal/fleet]
          deny:
            - {pkg: laneway/, desc: a fleet reaches the tunnels only through package daemon}
    exhaustive:
      default-signifies-exhaustive: true
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
    rules:
      - {path: internal/mesh/(hostmap|nebula)/, text: use Move}
      # Session.Home is a name in the released handover format, and "home address" is Mobile IPv6's term.
      - {path: internal/plane/inherit.go, text: Home}
      - {path: internal/handover/state.go, text: Home}
      - {path: internal/offload/virtio.go, text: home}
      - {source: "XDG_(CACHE|CONFIG)_HOME", linters: [misspell]}

formatters:
  enable:
    - gofumpt
  settings:
    gofumpt:
      module-path: laneway

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
