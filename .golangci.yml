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
        # The layers of docs/architecture.md. Each may import itself and those before it.
        codecs:
          list-mode: lax
          files: ["!$test", "**/internal/{mono,gcm,bound,units,wire,packet,offload,order,place,stripe,shape,turn,firewall,route,handshake,config,pki,handover,replies,flowcount,underlay,timer,window,repair}/**"]
          allow:
            - laneway/internal/mono
            - laneway/internal/gcm
            - laneway/internal/bound
            - laneway/internal/claim
            - laneway/internal/units
            - laneway/internal/wire
            - laneway/internal/packet
            - laneway/internal/offload
            - laneway/internal/order
            - laneway/internal/place
            - laneway/internal/stripe
            - laneway/internal/shape
            - laneway/internal/turn
            - laneway/internal/firewall
            - laneway/internal/route
            - laneway/internal/handshake
            - laneway/internal/config
            - laneway/internal/pki
            - laneway/internal/handover
            - laneway/internal/replies
            - laneway/internal/flowcount
            - laneway/internal/underlay
            - laneway/internal/timer
            - laneway/internal/window
            - laneway/internal/repair
          deny:
            - {pkg: laneway/, desc: that package is in a later layer}
            - {pkg: golang.org/x/sys, desc: system calls belong in the Linux layer}
        data-path:
          list-mode: lax
          files: ["!$test", "**/internal/plane/**"]
          allow:
            - laneway/internal/mono
            - laneway/internal/gcm
            - laneway/internal/bound
            - laneway/internal/claim
            - laneway/internal/units
            - laneway/internal/wire
            - laneway/internal/packet
            - laneway/internal/offload
            - laneway/internal/order
            - laneway/internal/place
            - laneway/internal/stripe
            - laneway/internal/shape
            - laneway/internal/turn
            - laneway/internal/firewall
            - laneway/internal/route
            - laneway/internal/handshake
            - laneway/internal/config
            - laneway/internal/pki
            - laneway/internal/handover
            - laneway/internal/replies
            - laneway/internal/flowcount
            - laneway/internal/underlay
            - laneway/internal/timer
            - laneway/internal/window
            - laneway/internal/repair
            - laneway/internal/plane
          deny:
            - {pkg: laneway/, desc: that package is in a later layer}
            - {pkg: golang.org/x/sys, desc: system calls belong in the Linux layer}
        state-machines:
          list-mode: lax
          files: ["!$test", "**/internal/{uplink,path,candidates,schedule,compat,lanes,lighthouse,mesh}/**"]
          allow:
            - laneway/internal/mono
            - laneway/internal/gcm
            - laneway/internal/bound
            - laneway/internal/claim
            - laneway/internal/units
            - laneway/internal/wire
            - laneway/internal/packet
            - laneway/internal/offload
            - laneway/internal/order
            - laneway/internal/place
            - laneway/internal/stripe
            - laneway/internal/shape
            - laneway/internal/turn
            - laneway/internal/firewall
            - laneway/internal/route
            - laneway/internal/handshake
            - laneway/internal/config
            - laneway/internal/pki
            - laneway/internal/handover
            - laneway/internal/replies
            - laneway/internal/flowcount
            - laneway/internal/underlay
            - laneway/internal/timer
            - laneway/internal/window
            - laneway/internal/repair
            - laneway/internal/plane
            - laneway/internal/path
            - laneway/internal/schedule
            - laneway/internal/compat
            - laneway/internal/lanes
            - laneway/internal/uplink
            - laneway/internal/candidates
            - laneway/internal/lighthouse
            - laneway/internal/nldump
            - laneway/internal/mesh
          deny:
            - {pkg: laneway/, desc: that package is in a later layer}
            - {pkg: golang.org/x/sys, desc: system calls belong in the Linux layer}
        mesh-machines:
          list-mode: lax
          files: ["!$test", "**/internal/mesh/{hostmap,dial,rendezvous,relay,nebula}/**"]
          allow: [laneway/internal/mesh/hostmap, laneway/internal/mesh/admit]
          deny:
            - {pkg: laneway/internal/mesh, desc: a machine reaches the others only through its own Mesh interface}
            - {pkg: laneway/internal/lanes, desc: a machine reaches the lanes only through its own Mesh interface}
        linux:
          list-mode: lax
          files: ["!$test", "**/internal/{tun,udp,nic,upgrade,pump,dns,statedir}/**"]
          allow:
            - laneway/internal/mono
            - laneway/internal/gcm
            - laneway/internal/bound
            - laneway/internal/claim
            - laneway/internal/units
            - laneway/internal/wire
            - laneway/internal/packet
            - laneway/internal/offload
            - laneway/internal/order
            - laneway/internal/place
            - laneway/internal/stripe
            - laneway/internal/shape
            - laneway/internal/turn
            - laneway/internal/firewall
            - laneway/internal/route
            - laneway/internal/handshake
            - laneway/internal/config
            - laneway/internal/pki
            - laneway/internal/handover
            - laneway/internal/statedir
            - laneway/internal/replies
            - laneway/internal/flowcount
            - laneway/internal/underlay
            - laneway/internal/timer
            - laneway/internal/window
            - laneway/internal/repair
            - laneway/internal/plane
            - laneway/internal/path
            - laneway/internal/schedule
            - laneway/internal/compat
            - laneway/internal/lanes
            - laneway/internal/uplink
            - laneway/internal/candidates
            - laneway/internal/lighthouse
            - laneway/internal/nldump
            - laneway/internal/mesh
            - laneway/internal/tun
            - laneway/internal/nic
            - laneway/internal/udp
            - laneway/internal/pump
            - laneway/internal/dns
          deny:
            - {pkg: laneway/, desc: that package is in a later layer}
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
          allow: [laneway/internal/config, laneway/internal/pki, laneway/internal/units, laneway/internal/statedir, laneway/internal/wire, laneway/internal/fleet]
          deny:
            - {pkg: laneway/, desc: a fleet reaches the tunnels only through package daemon}
        wiring:
          list-mode: lax
          files: ["!$test", "**/internal/{daemon,api,metrics,doctor,hostload,logging,cli}/**"]
          deny:
            - {pkg: laneway/internal/lab, desc: the daemon does not carry its test rigs}
            - {pkg: laneway/internal/sim, desc: the daemon does not carry its test rigs}
            - {pkg: laneway/internal/nstest, desc: the daemon does not carry its test rigs}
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
      - {source: XDG_CACHE_HOME, linters: [misspell]}

formatters:
  enable:
    - gofumpt
  settings:
    gofumpt:
      module-path: laneway

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
