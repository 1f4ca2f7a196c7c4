# Each target first installs whatever a fresh Debian machine lacks.
#
# Every cargo command names the same profile and the whole workspace. Cargo picks features by what it is asked to
# build, and any difference would compile much of it again, which takes minutes.
WHOLE := --release --workspace --locked
CARGO := scripts/with-tools cargo
# The same, but Tarn's own crates panic when arithmetic overflows.
CHECKED := $(CARGO) --config .cargo/overflow-checks.toml
SCENARIO ?= steady
SINKS ?= idempotent transactional
FINALITY ?= global
# The cluster cases need root, and fail without it unless SKIP_CLUSTER=1 is given.
FAULTS := target/release/tarn-bench faults $(if $(filter 1,$(SKIP_CLUSTER)),--skip-cluster)

.PHONY: test-kubernetes wheel test-python build test quick lint lint-rust demo bench perf faults audit audit-all fuzz pin sim known-issues
.NOTPARALLEL:

# Leaves tarn, kestrel and tarn-bench in target/release.
build:
	$(CARGO) build $(WHOLE)

# Everything that a change must pass. ONLY='python tarn-cli/cli' builds and runs only those suites.
test:
	@SKIP_CLUSTER=$(SKIP_CLUSTER) scripts/with-tools scripts/python plain .ci/everything.py $(ONLY)

# Takes a change in the protocol to its unit tests, its scenarios and a few seeds. It compiles incrementally.
quick:
	$(CARGO) test --locked -p tarn-protocol -p tarn-sim --lib --bins --test scenarios -- --quiet $(ARGS)
	$(CARGO) run --locked -p tarn-sim -- run --seeds 100

# Expects each bug that is still open to show, with its own symptom. `make test` runs these among the other tests.
known-issues:
	$(CARGO) test $(WHOLE) --no-fail-fast known_issues:: -- $(ARGS)

# Leaves in dist/ one wheel for Python 3.11 and later, which has the tarn command in it.
wheel: build
	scripts/python wheel

# Tests the wheel as a user would have it: installed, and away from the sources.
test-python: wheel
	$(CARGO) build $(WHOLE) --example velocity --example customers --example rehearse
	scripts/servers install kafka kcat postgres registry debezium
	scripts/python lint
	scripts/python test

# Takes a job through faults and upgrades on four real nodes, which needs root, cgroup v1 and micromamba. FAMILY=ipv6 gives
# pods IPv6 addresses.
test-kubernetes: wheel
	scripts/servers install kubernetes etcd kafka s3
	scripts/check-chart
	scripts/python run deploy/tests/with-cluster python deploy/tests/survive.py

lint: lint-rust
	scripts/python lint

lint-rust:
	$(CARGO) fmt --all --check
	$(CARGO) clippy $(WHOLE) --features tarn-python/python --all-targets -- -D warnings
	RUSTDOCFLAGS='-D warnings' $(CARGO) doc $(WHOLE) --no-deps

# Kills a worker under load, and checks that nothing was lost or doubled.
demo: build
	@target/release/tarn-bench demo $(ARGS)

# Checks every answer of one scenario, and prints its figures last, as a line of JSON.
bench: build
	@target/release/tarn-bench $(SCENARIO) $(ARGS)

# The same, seconds after an edit, since it compiles incrementally. Take final figures from `make bench`.
perf:
	$(CARGO) build --profile perf --workspace --locked --bin kestrel --bin tarn --bin tarn-bench
	@target/perf/tarn-bench $(SCENARIO) $(ARGS)

# Runs the suite once with each Kafka sink. FINALITY=local runs it under the other rule.
faults: build
	@for sink in $(SINKS); do echo "sink=$$sink" >&2; TARN_FINALITY=$(FINALITY) $(FAULTS) --sink $$sink $(ARGS) || exit; done

# Strikes real processes with overlapping faults, and checks bench/audit/promises.md from outside. Needs root.
audit: build
	bench/audit/campaign/run $(or $(ARGS),1 --rounds 10 --test-the-checker)

# The whole check of the promises, which is repeated after the last fix before a release.
audit-all: build
	bench/audit/campaign/everything $(ARGS)

# Gives each decoder ten million inputs, and prints a line for it. Some make files, which is far quicker in memory.
fuzz:
	TMPDIR=/dev/shm FUZZ_INPUTS=$${FUZZ_INPUTS:-10000000} $(CHECKED) test $(WHOLE) --lib --test fuzz fuzz:: -- --nocapture

# Rewrites the pinned layouts of stored and sent types. First read "Stored bytes" in CONTRIBUTING.md.
pin:
	TARN_PIN=1 $(CARGO) test $(WHOLE) --lib golden_

# Runs the simulator with overflow checks.
sim:
	$(CHECKED) build $(WHOLE) --bin tarn-sim
	@target/release/tarn-sim $(or $(ARGS),run --seeds 100000)
