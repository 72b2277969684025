name: test

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

# A new push to a pull request cancels the run for the push before it.
concurrency:
  group: test-${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

env:
  CARGO_INCREMENTAL: "0"

jobs:
  test:
    runs-on: ubuntu-latest
    timeout-minutes: 150
    # Debian, because the tests install Chromium and other programs from its packages.
    # Keep the image's version equal to `rust-version` in Cargo.toml.
    container:
      image: rust:1.95-bookworm
      # The simulator keeps many sites' state in /dev/shm, and tests leave orphans for an init process to collect.
      options: --init --shm-size=2g
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - name: Install Python and the Rust linters
        run: |
          apt-get update && apt-get install -y --no-install-recommends python3-venv
          rustup component add clippy rustfmt
      - run: make test
