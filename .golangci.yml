version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - depguard
    - errorlint
    - exhaustive
    - misspell
    - nolintlint
  settings:
    depguard:
      rules:
        nebula:
          list-mode: lax
          allow:
            - github.com/slackhq/nebula/cert$
          deny:
            - pkg: github.com/slackhq/nebula
              desc: Laneway shares only the certificate format with Nebula
    exhaustive:
      default-signifies-exhaustive: true
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling

formatters:
  enable:
    - gofumpt
  settings:
    gofumpt:
      module-path: laneway

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
