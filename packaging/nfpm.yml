# Read by scripts/release, which sets the variables and fills STAGE.
name: laneway
version: ${VERSION}
arch: ${ARCH}
section: net
priority: optional
maintainer: The Laneway authors
license: MIT
description: |-
  Encrypted overlay network whose tunnels use many paths at once
  Laneway runs from Nebula's configuration and certificates, beside Nebula
  hosts, and carries each tunnel over several parallel lanes.
umask: 0o022

contents:
  - {src: "${STAGE}/laneway", expand: true, dst: /usr/bin/laneway, file_info: {mode: 0755}}
  - {src: packaging/laneway.service, dst: /usr/lib/systemd/system/laneway.service}
  - {src: packaging/laneway-guard.service, dst: /usr/lib/systemd/system/laneway-guard.service}
  - {src: packaging/laneway-fleet.service, dst: /usr/lib/systemd/system/laneway-fleet.service}
  - {src: packaging/laneway-fleet-files.service, dst: /usr/lib/systemd/system/laneway-fleet-files.service}
  - {src: packaging/laneway-agent.service, dst: /usr/lib/systemd/system/laneway-agent.service}
  - {src: packaging/laneway.default, dst: /etc/default/laneway, type: config|noreplace}
  - {dst: /etc/laneway, type: dir, file_info: {mode: 0755}}
  - {src: "${STAGE}/laneway.8.gz", expand: true, dst: /usr/share/man/man8/laneway.8.gz}
  - {src: "${STAGE}/completion.bash", expand: true, dst: /usr/share/bash-completion/completions/laneway}
  - {src: "${STAGE}/completion.fish", expand: true, dst: /usr/share/fish/vendor_completions.d/laneway.fish}
  - {src: "${STAGE}/completion.zsh", expand: true, dst: /usr/share/zsh/vendor-completions/_laneway, packager: deb}
  - {src: "${STAGE}/completion.zsh", expand: true, dst: /usr/share/zsh/site-functions/_laneway, packager: rpm}
  - {src: "${STAGE}/copyright", expand: true, dst: /usr/share/doc/laneway/copyright}
  - {src: docs/*.md, dst: /usr/share/doc/laneway/docs/}
  - {src: examples/config.yml, dst: /usr/share/doc/laneway/examples/config.yml}
  - {src: examples/cloud-init.yml, dst: /usr/share/doc/laneway/examples/cloud-init.yml}
  - {src: packaging/alerts.yml, dst: /usr/share/doc/laneway/examples/alerts.yml}
  - {src: packaging/dashboard.json, dst: /usr/share/doc/laneway/examples/dashboard.json}

scripts:
  postinstall: packaging/postinstall.sh
  preremove: packaging/preremove.sh
  postremove: packaging/postremove.sh

overrides:
  deb:
    depends: [passwd]
  rpm:
    depends: [shadow-utils, util-linux]

rpm:
  buildhost: localhost
