"""What `make test` does: it compiles everything, and then runs every suite.

The two stages never overlap, and no two suites share a core, because Tarn rightly replaces a worker that is starved.
`journal/continuous-integration.md` has the figures.
"""

import json
import os
import sys
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

from steps import CORES, ROOT, Runner, Step

# Without root there are no namespaces either, and the suites take turns.
SKIP_CLUSTER = os.environ.get("SKIP_CLUSTER") == "1"
WHOLE = ["--release", "--workspace", "--locked"]
JSON = ["--message-format=json-render-diagnostics"]
# These run only with overflow checks, as do all unit tests.
SIMULATOR = "tarn-sim"
# The suites that take longest, in the order in which they start, with their cores. Any other follows, on the default.
LONG_SUITES = {
    "tarn-cli/cli": 12,
    "faults": 12,
    "tarn-connectors/kafka": 8,
    "new-project": 8,
    "python": 8,
    "tarn-cli/slow": 8,
    "tarn-sim/seeds": 8,
    "tarn-bench/watching": 4,
}
DEFAULT_CORES = 4


def target_folder(name: str) -> dict[str, str]:
    """Cargo runs one build at a time in a folder. A small machine does better to share one, and its dependencies."""
    return {"CARGO_TARGET_DIR": str(ROOT / "target" / (name if len(CORES) >= 8 else ""))}


# The release build has the longest chain of crates, so the others yield to it.
RELEASE = Step("build", ["cargo", "build", *WHOLE, *JSON, "--bins", "--examples", "--test=*"])
CHECKED = Step(
    "build-checked",
    ["nice", "cargo", "--config=.cargo/overflow-checks.toml", "test", "--no-run", *WHOLE, *JSON, "--lib", "--bins"]
    + [f"--test={path.stem}" for path in (ROOT / "crates" / SIMULATOR / "tests").iterdir()],
    variables=target_folder("checked"),
)
EXTENSION = Step("build-python", ["nice", "scripts/python", "extension"], variables=target_folder("wheel"))
SERVERS = Step("install-servers", ["scripts/servers", "install"])
LINT = Step("lint-rust", ["nice", "make", "lint-rust"], variables=target_folder("lint"))


def test_programs(build: Step) -> Iterator[Step]:
    """Gives a step for each test program that Cargo says it has built."""
    for line in build.log.read_text(errors="replace").splitlines():
        artifact = json.loads(line) if line.startswith('{"reason":"compiler-artifact"') else None
        if artifact and artifact["profile"]["test"]:
            folder, target = Path(artifact["manifest_path"]).parent, artifact["target"]
            package = tomllib.loads((folder / "Cargo.toml").read_text())["package"]["name"]
            name = target["name"] if target["kind"] == ["test"] else f"{target['kind'][0]}-{target['name']}"
            if build is CHECKED or package != SIMULATOR:
                yield Step(f"{package}/{name}", [artifact["executable"]], folder=folder)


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
        Step("python", ["scripts/python", "test"]),
        Step("lint-python", ["scripts/python", "lint"]),
        Step("known-issues", ["known-issues/run"]),
    ]
    for step in steps:
        step.cores = len(CORES) if SKIP_CLUSTER else LONG_SUITES.get(step.name, DEFAULT_CORES)
        step.is_isolated = not SKIP_CLUSTER
    order = list(LONG_SUITES)
    return sorted(steps, key=lambda step: order.index(step.name) if step.name in order else len(order))


def check(runner: Runner) -> None:
    runner.run([RELEASE, CHECKED, EXTENSION, SERVERS, LINT])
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
