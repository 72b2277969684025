PYTHON ?= python3
CARGO_TARGET_DIR ?= $(CURDIR)/target

# Python code runs straight from the checkout.
export PYTHONPATH := $(CURDIR)/python

.PHONY: bench demo test lint test-rust test-python wheel planted-bugs fuzz

# `DEMO=--stay` keeps the dashboard up after the study.
demo: .venv-demo/ready
	cargo build --release --locked -p wardround
	WARDROUND=$(CARGO_TARGET_DIR)/release/wardround .venv-demo/bin/python examples/sepsis/demo.py $(DEMO)

# Needs a quiet machine with about 64 GB of memory. `BENCH=--help` lists the options.
bench:
	cargo build --release --locked -p wardround -p wardround-yardstick
	$(PYTHON) bench/run.py $(CARGO_TARGET_DIR)/release $(BENCH)

test: lint test-rust test-python

lint: .venv/ready
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	.venv/bin/ruff format --check
	.venv/bin/ruff check
	.venv/bin/mypy

test-rust: .venv-moto/ready
	cargo test --workspace --locked
	PATH="$(CURDIR)/.venv-moto/bin:$$PATH" cargo test --workspace --locked --test alliance -- --ignored s3_store

# Building the tests builds the command too, without compiling any dependency a second time.
test-python: .venv/ready .venv-flower/ready .tools/promtool
	scripts/test-tools
	cargo build --workspace --bins --tests --locked
	WARDROUND=$(CARGO_TARGET_DIR)/debug/wardround .venv/bin/pytest

# The command and the Python package in one file, for machines with this one's processor and no older C library.
wheel: .venv-wheel/ready
	.venv-wheel/bin/maturin build --release --locked --out dist

# Not part of `test`, since it builds the system again for each bug.
planted-bugs:
	scripts/planted-bugs

# `test` tries a few thousand inputs on each decoder. This gives each a minute.
fuzz:
	WARDROUND_FUZZ_S=60 cargo test --locked -p wardround-fuzz -p wardround-trainer -- --nocapture upsets changed

# Debian packs it with the server, which installing would start, so it is only unpacked.
.tools/promtool:
	scripts/test-tools
	mkdir -p .tools
	if command -v promtool; then ln -s "$$(command -v promtool)" $@; else \
		cd .tools && apt-get download -qq prometheus && dpkg-deb -x prometheus_*.deb . && ln -s usr/bin/promtool; fi

# The demo needs no PyTorch, and Flower pins too many packages to share an environment.
.venv-demo/ready: PACKAGES = 'numpy>=1.24'
.venv-wheel/ready: PACKAGES = 'maturin>=1.9,<2'
.venv-flower/ready: PACKAGES = 'flwr~=1.42'
.venv-moto/ready: PACKAGES = 'moto[server]>=5'
.venv/ready: PACKAGES = -r python/requirements-test.txt
.venv/ready: python/requirements-test.txt

.venv/ready .venv-demo/ready .venv-flower/ready .venv-moto/ready .venv-wheel/ready:
	$(PYTHON) -m venv $(@D)
	$(@D)/bin/pip install --quiet $(PACKAGES)
	touch $@
