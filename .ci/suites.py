"""The second stage: every suite, with the cores that it gets and the builds that it needs."""

from dataclasses import replace

from builds import CHECKED, PROGRAMS, RELEASE, SERVERS, WHEEL, test_programs
from shards import Dealing, Suite
from steps import SKIP_CLUSTER, Step

# Rust runs one test for each core.
DEFAULT_CORES = 4
# Their tests start brokers and many workers, and wait for those with limited patience. A broker that starts takes several
# cores, so each test has two, and their bursts even out.
CORES = {"tarn-cli/cli": 8, "tarn-cli/slow": 8, "tarn-connectors/kafka": 8, "python": 8}
TESTS_AT_ONCE = 4
# A fault case fails if a sound worker is starved. So a cluster has all eight, and two local cases share them.
CORES |= {"faults": 8, "faults-cluster": 8, "faults-local": 8}
# Rust prints each test's time only if this variable is set. Cargo must not see it, or it would compile much again.
TIMING = ["env", "RUSTC_BOOTSTRAP=libtest"]
TIMING_FLAGS = ["-Zunstable-options", "--report-time"]

RUST = Dealing(
    ["--list"],
    r"^(\S+): test$",
    ["--exact", f"--test-threads={TESTS_AT_ONCE}"],
    r"test (?P<test>\S+) .*<(?P<seconds>[\d.]+)s>",
    cores_each=2,
)
# All cases of a function go together.
FUNCTION = r"[^\s:]+\.py::[^\[\s]+"
PYTHON = Dealing(
    ["--collect-only"],
    rf"^({FUNCTION})",
    ["--maxschedchunk=1", "--durations=0", f"--maxprocesses={TESTS_AT_ONCE}"],
    rf"^(?P<seconds>[\d.]+)s \w+ +(?P<test>{FUNCTION})",
    cores_each=2,
    loners=("python/tests/test_processes.py::test_python_kestrel_passes_the_checker_through_kills",),
)
CASES = Dealing(["--list"], r"^(\S+) +short +local ", [], r"^ok +(?P<test>\S+) +(?P<seconds>\d+) s", cores_each=4)
DEALINGS = {
    "python": PYTHON,
    "tarn-cli/cli": RUST,
    "tarn-connectors/kafka": RUST,
    "faults": CASES,
    "faults-cluster": replace(CASES, listed=r"^(\S+) +short +cluster ", cores_each=8),
}

FAULTS = ["target/release/tarn-bench", "faults", *(["--skip-cluster"] if SKIP_CLUSTER else [])]
OTHERS = [
    # On a disk, their many launchers and the other suites would wait for each other's syncs.
    Step("python", ["scripts/python", "test"], is_in_memory=True),
    Step("faults", [*FAULTS, "--short"]),
    *([] if SKIP_CLUSTER else [Step("faults-cluster", [*FAULTS, "--short"])]),
    Step("faults-transactional", [*FAULTS, "--sink=transactional", "kill-through-kafka"]),
    Step("faults-local", [*FAULTS, "lost-etcd", "kill-leader"], variables={"TARN_FINALITY": "local"}),
]
NAMES = [*PROGRAMS, *(step.name for step in OTHERS)]


def needs(name: str) -> list[Step]:
    return [SERVERS, PROGRAMS.get(name, RELEASE), *([WHEEL] if name == "python" else [])]


def stage(names: list[str]) -> list[Suite]:
    """Gives the named suites, once their builds have passed."""
    programs = {step.name: step for build in (RELEASE, CHECKED) if build.has_passed for step in test_programs(build)}
    assert programs.keys() <= PROGRAMS.keys(), f"no suite would run {programs.keys() - PROGRAMS.keys()}"
    steps = list(OTHERS)
    steps += [replace(step, command=[*TIMING, *step.command, *TIMING_FLAGS]) for step in programs.values()]
    steps = [step for step in steps if step.name in names]
    for step in steps:
        step.cores, step.is_isolated = CORES.get(step.name, DEFAULT_CORES), not SKIP_CLUSTER
    return [Suite(step, DEALINGS.get(step.name)) for step in steps]
