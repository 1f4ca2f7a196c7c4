"""What `make test` does: it compiles everything, and then runs every suite.

The two stages never overlap, and no two suites share a core, because Tarn rightly replaces a worker that is starved.
`journal/continuous-integration.md` has the figures.
"""

import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from steps import CARGO_MESSAGE, CORES, ROOT, Runner, Step

# Without root there are no namespaces either, and the suites take turns.
SKIP_CLUSTER = os.environ.get("SKIP_CLUSTER") == "1"
WHOLE = ["--release", "--workspace", "--locked"]
# The tests of these packages are built only with overflow checks, as are all unit tests.
CHECKED_PACKAGES = {"tarn", "tarn-sim"}
# The suites that take longest, in the order in which they start, with their cores. All others follow, on the default.
LONG_SUITES = {
    "tarn-cli/cli": 12,
    "faults": 12,
    "tarn-connectors/kafka": 8,
    "new-project": 4,
    "tarn-sim/seeds": 4,
    "python": 4,
    "tarn-bench/watching": 4,
    "tarn-state/state": 4,
    "tarn-cli/slow": 8,
}
DEFAULT_CORES = 4

METADATA = json.loads(subprocess.check_output(["cargo", "metadata", "--no-deps", "--format-version=1"], cwd=ROOT))
PACKAGES = {package["id"]: package for package in METADATA["packages"]}


def test_flags(is_checked: bool) -> list[str]:
    """Names the integration tests of one of the two builds, and has Cargo say where it leaves each program."""
    packages = [package for package in PACKAGES.values() if (package["name"] in CHECKED_PACKAGES) == is_checked]
    tests = [target["name"] for package in packages for target in package["targets"] if target["kind"] == ["test"]]
    return ["--message-format=json-render-diagnostics", *(f"--test={name}" for name in tests)]


def build_step(name: str, folder: str, command: list[str]) -> Step:
    """Cargo runs one build at a time in a folder. On a small machine builds take turns in one, and share dependencies."""
    if len(CORES) < 8:
        return Step(name, command, cores=len(CORES))
    return Step(name, command, variables={"CARGO_TARGET_DIR": str(ROOT / "target" / folder)})


# Every build waits for RocksDB, which this one reaches first and compiles for all. So the others yield to it.
RELEASE = build_step("build", "", ["cargo", "build", *WHOLE, "--bins", "--examples", *test_flags(is_checked=False)])
CHECKED = build_step(
    "build-checked",
    "checked",
    ["nice", "cargo", "--config=.cargo/overflow-checks.toml", "--config=.ci/unoptimised.toml", "test", "--no-run"]
    + [*WHOLE, "--lib", "--bins", *test_flags(is_checked=True)],
)
EXTENSION = build_step("build-python", "wheel", ["nice", "scripts/python", "extension"])
LINT = build_step("lint-rust", "lint", ["nice", "-n19", "make", "lint-rust"])
SERVERS = Step("install-servers", ["nice", "scripts/servers", "install"])


def test_programs(build: Step) -> Iterator[Step]:
    """Gives a step for each test program that Cargo says it has built."""
    for message in map(json.loads, CARGO_MESSAGE.findall(build.log.read_text(errors="replace"))):
        if message["reason"] == "compiler-artifact" and message["profile"]["test"]:
            package, target = PACKAGES[message["package_id"]], message["target"]
            name = target["name"] if target["kind"] == ["test"] else f"{target['kind'][0]}-{target['name']}"
            folder = Path(package["manifest_path"]).parent
            yield Step(f"{package['name']}/{name}", [message["executable"]], folder=folder)


def suites() -> list[Step]:
    programs = {step.name: step for build in (RELEASE, CHECKED) for step in test_programs(build)}
    cli = programs["tarn-cli/cli"]
    faults = ["target/release/tarn-bench", "faults", *(["--skip-cluster"] if SKIP_CLUSTER else [])]
    steps = [
        *programs.values(),
        Step("doctests", ["cargo", "test", *WHOLE, "--doc"]),
        Step("new-project", [*cli.command, "--ignored", "a_new_project_builds"], folder=cli.folder),
        Step("faults", [*faults, "--short"]),
        Step("faults-transactional", [*faults, "--sink=transactional", "kill-through-kafka"]),
        Step("faults-local", [*faults, "lost-etcd", "kill-leader"], variables={"TARN_FINALITY": "local"}),
        Step("python", ["scripts/python", "test"]),
        Step("lint-python", ["scripts/python", "lint"]),
    ]
    for step in steps:
        step.cores = len(CORES) if SKIP_CLUSTER else LONG_SUITES.get(step.name, DEFAULT_CORES)
        step.is_isolated = not SKIP_CLUSTER
    order = list(LONG_SUITES)
    return sorted(steps, key=lambda step: order.index(step.name) if step.name in order else len(order))


def check(runner: Runner) -> None:
    runner.run([SERVERS, RELEASE, CHECKED, EXTENSION, LINT])
    if set(runner.failed) <= {LINT.name}:
        runner.run([Step("wheel", ["scripts/python", "wheel"], variables=EXTENSION.variables)])
        # Otherwise the suites' first syncs would wait behind gigabytes from the compiler.
        runner.run([Step("sync", ["sync", "--file-system", "target"])])
        runner.run(suites())


def main() -> None:
    if os.geteuid() != 0 and not SKIP_CLUSTER:
        sys.exit("the cluster cases need root; `make test SKIP_CLUSTER=1` leaves them out")
    runner, began = Runner(), time.monotonic()
    check(runner)
    print("", *runner.rows, f"{time.monotonic() - began:.0f} s in all; the logs are in target/ci", sep="\n")
    if runner.failed:
        sys.exit(f"FAILED: {', '.join(runner.failed)}")


if __name__ == "__main__":
    main()
