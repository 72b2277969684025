name: release

# A tag such as v0.2.0 gives a draft release with both wheels. A run started by hand only builds and checks them.
on:
  push:
    tags: ["v*"]
  workflow_dispatch:

permissions:
  contents: read

jobs:
  wheel:
    strategy:
      matrix:
        runner: [ubuntu-24.04, ubuntu-24.04-arm]
    runs-on: ${{ matrix.runner }}
    timeout-minutes: 60
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      # Keep the version equal to `rust-version` in Cargo.toml.
      - run: rustup toolchain install 1.95 --profile minimal && rustup override set 1.95
      - run: make wheel
      - name: Check that the wheel has the tag's version
        if: github.ref_type == 'tag'
        run: ls dist/wardround-"${GITHUB_REF_NAME#v}"-*.whl
      # AlmaLinux 8 is a rebuild of RHEL 8, with glibc 2.28.
      - name: Run a study with the wheel on glibc 2.28
        run: |
          docker run --rm --init --volume "$PWD:/source:ro" --env PYTHON=python3.12 almalinux:8 \
            sh -c 'dnf install -y -q python3.12 && /source/scripts/check-wheel /source/dist/*.whl'
      - uses: actions/upload-artifact@v4
        with:
          name: wheel-${{ matrix.runner }}
          path: dist/*.whl
          if-no-files-found: error

  draft:
    if: github.ref_type == 'tag'
    needs: wheel
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/download-artifact@v4
        with:
          merge-multiple: true
      - run: sha256sum -- *.whl > SHA256SUMS
      - run: gh release create "$GITHUB_REF_NAME" --draft --verify-tag --notes "See CHANGELOG.md." -- *.whl SHA256SUMS
        env:
          GH_TOKEN: ${{ github.token }}
          GH_REPO: ${{ github.repository }}
