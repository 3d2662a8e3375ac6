# `make demo` and `make test` need only Rust and make on a Debian machine, and install the rest.

DEMO_DIR ?= /tmp/shoal-demo
TARGET := $(abspath $(or $(CARGO_TARGET_DIR),target))
SHOAL := $(TARGET)/release/shoal
CORES := $(shell nproc)

BUILD_PACKAGES := g++ libclang-dev fuse3
TEST_PACKAGES := nftables iproute2 strace libfaketime git rsync sqlite3 attr acl gfortran pkg-config \
	openmpi-bin libopenmpi-dev libnetcdf-dev netcdf-bin libhdf5-openmpi-dev libpnetcdf-dev \
	prometheus curl systemd e2fsprogs
LINT_PACKAGES := mypy pyflakes3 shellcheck
EMULATOR_PACKAGES := qemu-system-x86 busybox-static cpio kmod
SCRIPT_DIRS := .ci benchmarks crates examples packaging testing
SHELL_SCRIPTS = $$(grep -rlE --exclude-dir=target '^.!/.*(bash|/sh)\b' $(SCRIPT_DIRS))
PYTHON_SCRIPTS = $$(find $(SCRIPT_DIRS) -name target -prune -o -name '*.py' -print)
TEST_CRATES := pjdfstest@0.2.2 fsx@0.3.2 cargo-nextest@0.9.128

# RocksDB's C++ takes half an hour of one core, and cargo would compile it again for the tests and
# for clippy. They link the release build's instead, unless you point them at your own.
ROCKSDB_ONCE := ROCKSDB_STATIC=1 ROCKSDB_LIB_DIR=$(or $(ROCKSDB_LIB_DIR),$(TARGET)/rocksdb)
ROCKSDB := $(if $(ROCKSDB_LIB_DIR),,rocksdb)
EACH_TEST := $(ROCKSDB_ONCE) $(TARGET)/tools/bin/cargo-nextest nextest run --workspace --locked

# Installs those of the Debian packages $(1) that are missing.
define install-packages
	@missing=$$(for package in $(1); do \
		dpkg-query -Wf '$${Status}' $$package 2>/dev/null | grep -q 'ok installed' || echo $$package; \
	done); \
	[ -z "$$missing" ] || { \
		apt="$$([ $$(id -u) = 0 ] || echo sudo) env DEBIAN_FRONTEND=noninteractive apt-get -q"; \
		$$apt update && $$apt -o DPkg::Lock::Timeout=300 install -y --no-install-recommends $$missing; \
	}
endef

.PHONY: build deb rpm demo test test-programs test-processes test-simulator test-kernel quick lint lint-scripts rocksdb test-tools previous

build: $(ROCKSDB)
	$(call install-packages,$(BUILD_PACKAGES))
	cargo build --release --locked

deb: build
	packaging/build-deb $(TARGET)/release $(TARGET)/shoal.deb

# For Enterprise Linux 8 and later. Zig links against the symbols of its glibc, and brings its own libc++.
PORTABLE := $(shell uname -m)-unknown-linux-gnu
rpm:
	$(call install-packages,$(BUILD_PACKAGES) python3-venv rpm)
	python3 -m venv $(TARGET)/zig && $(TARGET)/zig/bin/pip install -q ziglang==0.17.1 cargo-zigbuild==0.24.1
	PATH=$(TARGET)/zig/bin:$$PATH cargo zigbuild --release --locked --target $(PORTABLE).2.28
	packaging/build-rpm $(TARGET)/$(PORTABLE)/release $(TARGET)/shoal.rpm

# A writable mount takes root. Where none can be made, as in an unprivileged container, `local up` says why.
demo: build
	@set -e; \
	sudo=$$([ $$(id -u) = 0 ] || ! sudo true || echo 'sudo '); \
	shoal() { echo "$$sudo$(SHOAL) $$*"; $$sudo $(SHOAL) "$$@"; }; \
	up() { shoal local up --dir $(DEMO_DIR) --meta 4 --object 6 --mounts $$1; }; \
	if up 1; then \
		$$sudo chown $$(id -u):$$(id -g) $(DEMO_DIR)/mnt/0; \
		outcome="The file system is mounted at $(DEMO_DIR)/mnt/0."; \
	else \
		outcome="No mount can be made here, for the reason above. The checkpoint needs none."; \
		up 0; \
	fi; \
	shoal bench checkpoint --config $(DEMO_DIR)/client.toml \
		--clients $$((25 * $(CORES))) --ranks $$((2500 * $(CORES))) --bytes 4096; \
	echo; \
	echo "$$outcome"; \
	echo "Stop it with: $$sudo$(SHOAL) local down --dir $(DEMO_DIR)"

# The tests mount file systems and act as other users, so they need root. All is built side by side,
# and then all is run side by side.
test:
	$(call install-packages,$(BUILD_PACKAGES) $(TEST_PACKAGES) $(LINT_PACKAGES))
	for bug in testing/sim/bugs/*.patch; do git apply --check $$bug || exit; done
	$(MAKE) -j build lint test-programs previous
	$(MAKE) -j --keep-going test-processes test-simulator

test-programs: test-tools $(ROCKSDB)
	$(EACH_TEST) --no-run

# Clusters mostly wait, so even two cores run two.
test-processes:
	$(EACH_TEST) -E 'not package(shoal-sim)' --test-threads $$(($(CORES) + 4))
	$(ROCKSDB_ONCE) cargo test --workspace --locked --doc

# The simulator has a clock of its own, so it can do with the cores that the clusters leave idle.
test-simulator:
	chrt --idle 0 env $(EACH_TEST) -E 'package(shoal-sim)' --profile simulator

# The release before this one, for the test of upgrades.
previous: $(ROCKSDB)
	$(call install-packages,git rsync)
	$(ROCKSDB_ONCE) testing/encodings/build-previous $(TARGET)/previous

# For work in progress: all but the clusters of real processes and the long searches.
quick: $(ROCKSDB)
	cargo fmt --all --check
	$(ROCKSDB_ONCE) cargo test --workspace --exclude shoal-sim --locked --lib --bins \
		--test layers --test stories --test routing --test data
	$(ROCKSDB_ONCE) cargo test --workspace --locked --test groups -- stories:: moves::
	$(ROCKSDB_ONCE) cargo test --workspace --locked --test seeds -- replays once_failed

# The tests that depend on the kernel, under one of Debian's in an emulator. Debian 12's own is 6.1.
KERNEL ?= linux-image-amd64
# The longest come first.
KERNEL_TESTS ?= that_share_a_file however_slowly in_a_short_run four_round_trips posix::page_cache mapping posix::readers posix::holes \
	posix::programs::ranks_on appends_from_two_mounts a_reader_follows_a_file fallocate_extends held_without_being_opened cannot_remount gives_way_to_a_mode \
	posix::crowds::a_ posix::crowds::no_ posix::stopping posix::powers held_by_its empty_chown names::outsiders hidden_ring a_long_read_through a_32_bit_program_gets
# The loads of promises::remapped_files write more than the emulated memory holds, which is also their disk.
test-kernel: test-tools $(ROCKSDB)
	$(call install-packages,$(EMULATOR_PACKAGES))
	$(ROCKSDB_ONCE) cargo test --locked --test cluster --no-fail-fast \
		--config 'target."cfg(unix)".runner = ["$(CURDIR)/testing/kernel/test-each", "$(TARGET)/kernels", "$(KERNEL)"]' \
		-- --skip=promises::remapped_files $(KERNEL_TESTS)

lint-scripts:
	$(call install-packages,$(LINT_PACKAGES))
	shellcheck --external-sources --source-path=SCRIPTDIR --severity=warning $(SHELL_SCRIPTS)
	pyflakes3 $(PYTHON_SCRIPTS)
	/usr/bin/mypy $(PYTHON_SCRIPTS)

lint: lint-scripts $(ROCKSDB)
	@cargo fmt --version >/dev/null 2>&1 && cargo clippy --version >/dev/null 2>&1 \
		|| rustup component add rustfmt clippy
	cargo fmt --all --check
	$(ROCKSDB_ONCE) cargo clippy --workspace --all-targets --locked -- -D warnings

rocksdb:
	$(call install-packages,$(BUILD_PACKAGES))
	cargo build --release --locked --package librocksdb-sys
	@mkdir -p $(TARGET)/rocksdb
	@cp -u $$(ls -t $(TARGET)/release/build/librocksdb-sys-*/out/librocksdb.a | head -n 1) $(TARGET)/rocksdb

test-tools:
	$(call install-packages,$(TEST_PACKAGES))
	cargo install --quiet --locked --root $(TARGET)/tools $(TEST_CRATES)
