version: "2"
run:
  timeout: 10m
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, misspell, nolintlint, revive, unconvert, wastedassign]
  exclusions:
    generated: strict
    presets: [std-error-handling]
    rules:
      # The assembly generator's dot imports let it read as assembly.
      - path: kernel/gen/
        text: dot-imports
      # Its functions have C names.
      - path: cmd/libmeterline/
        text: var-naming
formatters:
  enable: [gofmt]
