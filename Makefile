# Each target first installs whatever a fresh Debian machine lacks.
#
# Every cargo command names the same profile and the whole workspace. Cargo picks features by what it is asked to
# build, and any difference would compile RocksDB again, which takes minutes.
WHOLE := --release --workspace --locked
CARGO := scripts/with-tools cargo
SCENARIO ?= steady

.PHONY: build test lint demo bench faults fuzz
.NOTPARALLEL:

# Leaves tarn, kestrel and tarn-bench in target/release.
build:
	$(CARGO) build $(WHOLE)

test: lint build
	scripts/servers install
	$(CARGO) test $(WHOLE)
	$(CARGO) test $(WHOLE) --test cli a_new_project_builds -- --ignored
	target/release/tarn-bench faults --short

lint:
	$(CARGO) fmt --all --check
	$(CARGO) clippy $(WHOLE) --all-targets -- -D warnings
	RUSTDOCFLAGS='-D warnings' $(CARGO) doc $(WHOLE) --no-deps

# Kills a worker under load, and checks that nothing was lost or doubled.
demo: build
	@target/release/tarn-bench demo $(ARGS)

# Checks every answer of one scenario, and prints its figures last, as a line of JSON.
bench: build
	@target/release/tarn-bench $(SCENARIO) $(ARGS)

faults: build
	@target/release/tarn-bench faults $(ARGS)

# Gives each decoder ten million inputs, and prints a line for it. Some make files, which is far quicker in memory.
fuzz:
	TMPDIR=/dev/shm FUZZ_INPUTS=$${FUZZ_INPUTS:-10000000} $(CARGO) test $(WHOLE) --lib --bins fuzz:: -- --nocapture
