"""The first stage: everything that is compiled, fetched or linted."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from steps import CARGO_MESSAGE, CORES, ROOT, SKIP_CLUSTER, Step

WHOLE = ["--release", "--workspace", "--locked"]
# The same flags as `scripts/cargo-for-maturin` has, so that packing the wheel compiles nothing.
WITH_EXTENSION = [*WHOLE, "--features=tarn-python/python"]
# The tests of these packages are built only with overflow checks, as are all unit tests.
CHECKED_PACKAGES = {"tarn", "tarn-sim"}
# In that build only these are optimised, for the simulator and the models. The rest would take longer to optimise than to run.
OPTIMISED_PACKAGES = {"tarn-protocol", "tarn-segments", "tarn-sim", "tarn-state"}
# The jobs of the audit and of the benchmarks of shapes must build, but no test runs them.
IDLE_PACKAGES = {"loom", "shapes"}

METADATA = json.loads(subprocess.check_output(["cargo", "metadata", "--no-deps", "--format-version=1"], cwd=ROOT))
PACKAGES = {package["id"]: package for package in METADATA["packages"]}
TARGETS = [(package, target) for package in PACKAGES.values() for target in package["targets"]]


def suite_name(package: Any, target: Any) -> str:
    prefix = "" if target["kind"] == ["test"] else f"{target['kind'][0]}-"
    return f"{package['name']}/{prefix}{target['name']}"


def is_checked(package: Any, target: Any) -> bool:
    return target["kind"] != ["test"] or package["name"] in CHECKED_PACKAGES


def test_flags(checked: bool) -> list[str]:
    """Names the integration tests of one of the two builds, and has Cargo say where it leaves each program."""
    tests = [it["name"] for package, it in TARGETS if it["kind"] == ["test"] and is_checked(package, it) == checked]
    return ["--message-format=json-render-diagnostics", *(f"--test={name}" for name in tests)]


def unoptimised(names: set[str]) -> list[str]:
    """Level 1 would save next to nothing."""
    return [f"--config=profile.release.package.{name}.opt-level=0" for name in sorted(names)]


def build_step(name: str, folder: str, command: list[str]) -> Step:
    """Cargo runs one build at a time in a folder. A small machine has the memory for only one, so there they take turns."""
    cores = len(CORES) if len(CORES) < 8 else 0
    return Step(name, command, cores, variables={"CARGO_TARGET_DIR": str(ROOT / "target" / folder)})


CHECKED_TEST = ["cargo", "test", *WHOLE, "--config=.cargo/overflow-checks.toml"]
CHECKED_TEST += unoptimised({package["name"] for package in PACKAGES.values()} - OPTIMISED_PACKAGES)

SERVERS = Step("install-servers", ["nice", "scripts/servers", "install"])
ENVIRONMENT = Step("install-python", ["nice", "scripts/python", "run", "true"])
RELEASE = build_step("build", "", ["cargo", "build", *WITH_EXTENSION, "--lib", "--bins", "--examples"])
RELEASE.command += test_flags(checked=False) + unoptimised(IDLE_PACKAGES)
CHECKED = build_step("build-checked", "checked", [*CHECKED_TEST, "--no-run", "--lib", "--bins"])
CHECKED.command += test_flags(checked=True)
LINT_RUST = build_step("lint-rust", "lint", ["nice", "make", "lint-rust"])
LINT_PYTHON = Step("lint-python", ["nice", "scripts/python", "lint"], needs=[ENVIRONMENT])
WHEEL = Step("wheel", ["scripts/python", "wheel"], needs=[RELEASE, ENVIRONMENT])
DOCTESTS = Step("doctests", ["cargo", "test", *WITH_EXTENSION, "--doc"], is_isolated=not SKIP_CLUSTER, needs=[RELEASE])
# A test that compiles a project, and so must not run beside the suites.
NEW_PROJECT = Step(
    "new-project",
    ["--ignored", "a_new_project_builds"],
    is_isolated=not SKIP_CLUSTER,
    folder=ROOT / "crates/tarn-cli",
    needs=[RELEASE],
    find_program=lambda: next(it.command[0] for it in test_programs(RELEASE) if it.name == "tarn-cli/cli"),
)
# No suite waits for these to pass.
CHECKS = [LINT_RUST, LINT_PYTHON, DOCTESTS, NEW_PROJECT]

# The build that makes each test program, by its suite's name.
PROGRAMS = {
    suite_name(package, target): CHECKED if is_checked(package, target) else RELEASE
    for package, target in TARGETS
    if target["kind"][0] not in ("example", "bench", "custom-build")
}


def stage(wanted: list[Step]) -> list[Step]:
    """Gives these steps and all that they need, in the order in which they start."""
    wanted = wanted + [need for step in wanted for need in step.needs]
    steps = [step for step in (SERVERS, ENVIRONMENT, RELEASE, CHECKED, WHEEL, *CHECKS) if step in wanted]
    folders = [step.variables["CARGO_TARGET_DIR"] for step in (CHECKED, LINT_RUST) if step in steps]
    if new_folders := [folder for folder in folders if not Path(folder).exists()]:
        steps.insert(0, build_step("build-dependencies", "", [".ci/dependencies", *new_folders]))
        for build in (RELEASE, CHECKED, LINT_RUST):
            build.needs.append(steps[0])
    return steps


def test_programs(build: Step) -> Iterator[Step]:
    """Gives a step for each test program that Cargo says it has built."""
    for message in map(json.loads, CARGO_MESSAGE.findall(build.output())):
        if message["reason"] == "compiler-artifact" and message["profile"]["test"]:
            package = PACKAGES[message["package_id"]]
            folder = Path(package["manifest_path"]).parent
            yield Step(suite_name(package, message["target"]), [message["executable"]], folder=folder)
