name: advisories

# New advisories appear without any change to our code, so this also runs weekly. It is not part of `make test`,
# which must work on a machine that reaches nothing but the package registries.
on:
  pull_request:
    paths: [Cargo.lock]
  schedule:
    - cron: "17 5 * * 1"

permissions:
  contents: read

jobs:
  advisories:
    runs-on: ubuntu-latest
    container: rust:1.95-bookworm
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - run: cargo install cargo-audit --locked
      # OpenDP brings in an old nalgebra, whose flaw is in deserializing a matrix. We use only OpenDP's sampler.
      # Its old rand is unsound only with the feature `log`, which is off.
      - run: cargo audit --ignore RUSTSEC-2021-0070 --ignore RUSTSEC-2026-0097
