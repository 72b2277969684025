PYTHON ?= python3
CARGO_TARGET_DIR ?= $(CURDIR)/target

# Python code runs straight from the checkout.
export PYTHONPATH := $(CURDIR)/python

.PHONY: bench bench-flare demo test quick lint lint-structure lint-rust lint-python doc built tools suites rust-tests rust-s3 rust-docs python-tests pure-tests four-seeds wheel planted-bugs safeguards searches fuzz arm-test samples services-test container-test gpu-test

# `DEMO=--stay` keeps the dashboard up after the study.
demo: .venv-demo/ready
	cargo build --release --locked -p wardround
	WARDROUND=$(CARGO_TARGET_DIR)/release/wardround .venv-demo/bin/python examples/sepsis/demo.py $(DEMO)

# Needs a quiet machine with about 64 GB of memory. `BENCH=--help` lists the options.
# Without any, it ends with the cost of recovery.
bench:
	cargo build --release --locked -p wardround -p wardround-sim -p wardround-yardstick
	$(PYTHON) bench/run.py $(CARGO_TARGET_DIR)/release $(BENCH)
	$(if $(BENCH),,cargo run --release --locked -p wardround-secagg --example costs)

# The same rounds here and in NVIDIA FLARE, in turn. `BENCH=--help` lists the options.
bench-flare: .venv-frameworks/ready
	cargo build --release --locked -p wardround
	.venv-frameworks/bin/python bench/flare/compare.py $(CARGO_TARGET_DIR)/release/wardround $(BENCH)

# Each step begins as soon as what it needs is there, so installing and linting overlap the build and the tests.
# Every failure is reported, and the last lines of each runner name its failed and its slowest tests.
test:
	$(MAKE) --jobs --output-sync=target --keep-going --no-print-directory lint suites

# What to run after each small change: the Rust linters, every test of the crates that do no I/O, and four seeds.
# A seed plays whole studies with the real nodes and agents, under faults.
quick:
	$(MAKE) --jobs --output-sync=target --keep-going --no-print-directory lint-rust pure-tests four-seeds

lint: lint-rust lint-python doc

# Cargo locks a folder while it builds there, so the linters have their own. They need nothing optimized.
LINT_BUILD = --workspace --locked --target-dir $(CARGO_TARGET_DIR)/lint --config 'profile.dev.package."*".opt-level = 0'

lint-structure:
	$(PYTHON) scripts/check_dependencies.py
	$(PYTHON) scripts/check_imports.py

# The first line fails if a build without tests would contain the planted bugs, and the second if the product could
# switch itself to the simulated network or threads.
lint-rust: lint-structure
	test -z "$$(cargo tree --workspace --locked --edges no-dev --invert wardround-planted --depth 0 --format '{f}' || echo failed)"
	! grep -rnE '(^|[^_[:alnum:]])simulate\(' crates --include='*.rs' --exclude-dir=tests | grep -v 'pub fn simulate('
	cargo fmt --all --check
	nice cargo clippy $(LINT_BUILD) --all-targets -- -D warnings

lint-python: .venv/ready
	.venv/bin/ruff format --check
	.venv/bin/ruff check
	.venv/bin/mypy

# The reference for people who change the code, in target/lint/doc. A broken link in a comment fails it.
doc:
	RUSTDOCFLAGS="-D warnings" nice cargo doc $(LINT_BUILD) --no-deps --document-private-items

# Every suite names the whole workspace, so that all share this one build. It makes both programs too.
CARGO_TEST = cargo test --workspace --locked
built:
	$(CARGO_TEST) --no-run

tools: .venv/ready .venv-frameworks/ready .venv-moto/ready .venv-accounting/ready .tools/promtool .tools/bin/cargo-nextest
	scripts/test-tools

# Both runners schedule single tests, and each runs this many at once. `.config/nextest.toml` limits the heavy ones.
# nproc would answer with OMP_NUM_THREADS, which people set to 1 for their trainers.
JOBS ?= $(shell echo $$(( ($$(env -u OMP_NUM_THREADS nproc) * 3 + 3) / 4 )))
NEXTEST = PATH="$(CURDIR)/.venv-moto/bin:$$PATH" .tools/bin/cargo-nextest nextest run --workspace --locked --test-threads $(JOBS)
# By default, runs of pytest share numbered folders, and one that ends can delete that of another.
pytest = folder="$$(mktemp -d -t pytest-XXXXXX)" && \
	WARDROUND=$(CARGO_TARGET_DIR)/debug/wardround .venv/bin/pytest --basetemp="$$folder" $(1) && \
	{ rm -rf "$$folder" || true; }

suites: rust-tests rust-s3 rust-docs python-tests

rust-tests: built .tools/bin/cargo-nextest
	$(NEXTEST)

rust-s3: built .tools/bin/cargo-nextest .venv-moto/ready
	$(NEXTEST) --run-ignored only --test alliance s3_store

rust-docs: built
	$(CARGO_TEST) --doc

python-tests: built tools
	$(call pytest,--numprocesses $(JOBS) --dist worksteal --durations 10)

CORE_CRATES = $(notdir $(wildcard crates/core/*))
pure-tests: built .tools/bin/cargo-nextest
	$(NEXTEST) $(CORE_CRATES:%=--filterset 'package(=wardround-%)')

four-seeds: built
	$(CARGO_TARGET_DIR)/debug/wardround-dst --seeds 0..4

# One suite, such as `make rust/ledger` or `make pytest/doctor`.
rust/%: built
	$(CARGO_TEST) --test $*

pytest/%: built tools
	$(call pytest,python/tests/test_$*.py)

# The command, the Python package and the service files in one file, for machines with this one's processor.
# Zig links it against glibc 2.28, which RHEL 8 has, whatever this machine has. maturin checks the result.
wheel: .venv-wheel/ready
	PATH="$(CURDIR)/.venv-wheel/bin:$$PATH" maturin build --release --locked --zig --compatibility manylinux_2_28 --out dist

# Writes the samples of the messages and folders that are not released yet. See testing/samples/README.md.
samples: .venv/ready
	WARDROUND_WRITE_SAMPLES=1 $(CARGO_TEST) --quiet --no-fail-fast --lib --test audit_verify -- ::samples
	WARDROUND=$(CARGO_TARGET_DIR)/debug/wardround PYTHONPATH=$(PYTHONPATH):examples/sepsis \
	.venv/bin/python python/tests/store_alliance.py testing/samples/stored/unreleased/alliance.tar.xz

# Starts the service files under a real systemd, in namespaces of its own. It needs root.
services-test: built .venv/ready
	WARDROUND=$(CARGO_TARGET_DIR)/debug/wardround .venv/bin/pytest --exitfirst python/tests/under_systemd.py

# Follows deploy/README.md under a real container engine.
container-test: .venv/ready
	OWNER=$$(id -u) docker compose --file deploy/compose.yaml build cli
	$(call pytest,python/tests/in_containers.py)

# Confined trainers on a real GPU. It needs an NVIDIA card, and PyTorch built for it.
gpu-test: built .venv/ready
	$(call pytest,python/tests/on_a_gpu.py)

# First by deterministic simulation and model checking, as `test` does too, and then with real processes, which takes some minutes.
planted-bugs:
	$(CARGO_TEST) --test seeds planted:: -- --nocapture
	$(CARGO_TEST) --lib model::planted -- --nocapture
	scripts/planted-bugs

# Lists the conditions whose loss no test would notice. The scheduler is left out, since safety does not rest on it.
SAFEGUARDS = .venv-safeguards/bin/python scripts/safeguards.py
safeguards: .venv-safeguards/ready
	$(SAFEGUARDS) crates/core/site-machine --suites machine hostile inquest
	$(SAFEGUARDS) crates/core/site-machine --suites hostile --attacks-beside do_not_give_noise
	$(SAFEGUARDS) crates/core/ledger --skip scheduler --suites ledger --skip-tests spoils_every_sum

# The searches that are too long for `test`. Each takes minutes or more.
searches:
	HISTORIES=3000 $(CARGO_TEST) --test ledger -- histories::
	HISTORIES=10000 $(CARGO_TEST) --test ledger -- solving::
	$(CARGO_TEST) --test ledger -- --ignored thousands_of_histories
	$(CARGO_TEST) --lib --test inquest -- --ignored in_longer_runs crowds::
	for seed in 0 1 2 3; do WARDROUND_SEED=$$seed $(CARGO_TEST) --test cluster -- --ignored random_moves:: || exit 1; done
	$(CARGO_TEST) --test verify -- --ignored scale::

# `test` tries a few thousand inputs on each decoder. This gives each a minute.
fuzz:
	WARDROUND_FUZZ_S=60 cargo test --locked -p wardround-fuzz -p wardround-proofs -p wardround-trainer -- --nocapture upsets changed

# The vector kernels of ring rows on an emulated Arm processor. It needs `rustup target add aarch64-unknown-linux-gnu`,
# and Debian's qemu-user, gcc-aarch64-linux-gnu and libc6-dev-arm64-cross. The fuzzer would take too long there.
arm-test: export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER = aarch64-linux-gnu-gcc
arm-test: export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER = qemu-aarch64 -L /usr/aarch64-linux-gnu
arm-test:
	cargo test --release --locked --target aarch64-unknown-linux-gnu -p wardround-proofs --lib -- ring:: --skip no_changed_upload
	cargo test --release --locked --target aarch64-unknown-linux-gnu -p wardround-encoding --test turning vectors

# Debian packs it with the server, which installing would start, so it is only unpacked.
.tools/promtool:
	scripts/test-tools
	mkdir -p .tools
	if command -v promtool; then ln -s "$$(command -v promtool)" $@; else \
		cd .tools && apt-get download -qq prometheus && dpkg-deb -x prometheus_*.deb . && ln -s usr/bin/promtool; fi

# It only starts processes, so an unoptimized build will do.
.tools/bin/cargo-nextest:
	mkdir -p $(@D)
	if command -v cargo-nextest; then ln -s "$$(command -v cargo-nextest)" $@; else \
		cargo install --quiet --locked --debug --root .tools --target-dir .tools/build cargo-nextest@0.9.148 && \
		rm -rf .tools/build; fi

# The demo needs no PyTorch.
.venv-demo/ready: PACKAGES = 'numpy>=1.24'
.venv-wheel/ready: PACKAGES = 'maturin~=1.17' 'ziglang~=0.17.0'
.venv-safeguards/ready: PACKAGES = 'tree-sitter~=0.27.0' 'tree-sitter-rust~=0.24.2'
.venv-moto/ready: PACKAGES = 'moto[server]>=5'
# It pins an old typing-extensions, which PyTorch cannot use.
.venv-accounting/ready: PACKAGES = 'dp-accounting~=0.7.0'
.venv/ready: PACKAGES = -r python/requirements-test.txt
.venv/ready: python/requirements-test.txt

.venv/ready .venv-accounting/ready .venv-demo/ready .venv-moto/ready .venv-safeguards/ready .venv-wheel/ready:
	$(PYTHON) -m venv $(@D)
	$(@D)/bin/pip install --quiet $(PACKAGES)
	touch $@

# Flower and FLARE pin too many packages to go into .venv. Their environment sees all of .venv through a .pth file,
# so PyTorch is installed only once.
SITE_PACKAGES = bin/python -c 'import site; print(site.getsitepackages()[0])'
.venv-frameworks/ready: .venv/ready python/requirements-frameworks.txt
	$(PYTHON) -m venv $(@D)
	.venv/$(SITE_PACKAGES) > "$$($(@D)/$(SITE_PACKAGES))/main-environment.pth"
	$(@D)/bin/pip install --quiet -r python/requirements-frameworks.txt
	touch $@
