"""Runs commands side by side, each on cores of its own, and reports how they went."""

import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
LOGS = ROOT / "target/ci"
# The next run overwrites the other logs, and a rare failure may not come again.
FAILURES = LOGS / "failed"
CORES = sorted(os.sched_getaffinity(0))
# Without root there are no namespaces either, and the suites take turns.
SKIP_CLUSTER = os.environ.get("SKIP_CLUSTER") == "1"
# Far more than any step takes. A step that hangs then fails, and its log is shown.
TIMEOUT = ["timeout", "--verbose", "--foreground", "--kill-after=10s", f"{max(60, 360 // len(CORES))}m"]
# The shell stands in for init: it reaps orphans, from another session. When it ends, so does every process of the step.
NAMESPACES = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
NAMESPACES += ["bash", "-c", 'ip link set lo up && setsid --wait "$@"; exit', "init"]
IN_MEMORY = ["sh", "-c", 'mount -t tmpfs -o mode=755 scratch "$TMPDIR" && exec "$@"', "mount"]
# How the logs of Rust's tests, pytest and the fault suite end.
CLOSING_LINE = re.compile(r'^(?:test result: |\d+ (?:passed|skipped|xfailed)|\{"passed":).*', re.MULTILINE)
# Cargo's account of each file that it has built, which is not for people.
CARGO_MESSAGE = re.compile(r'^\{"reason":.*\n', re.MULTILINE)
# Pytest's list of times, which would bury a failure.
DURATION = re.compile(r"^[\d.]+s (?:setup|call|teardown) .*\n", re.MULTILINE)


@dataclass
class Step:
    name: str
    command: list[str]
    # How many cores it has to itself. A step with none runs on all of them.
    cores: int = 0
    # Whether it has network and process namespaces of its own, which takes root.
    is_isolated: bool = False
    # Whether its temporary files stay in memory, which takes those namespaces.
    is_in_memory: bool = False
    folder: Path = ROOT
    variables: dict[str, str] = field(default_factory=dict)
    # It starts once these have passed, and never if one has failed.
    needs: list["Step"] = field(default_factory=list)
    # If its program is known only once those have passed, this finds it, and `command` is the arguments.
    find_program: Callable[[], str] | None = None
    has_passed: bool = False
    seconds: float = 0

    @property
    def log(self) -> Path:
        return LOGS / f"{self.name.replace('/', '.')}.log"

    def output(self) -> str:
        return self.log.read_text(errors="replace")


class Run:
    """A step that has been started."""

    def __init__(self, step: Step, cores: list[int]) -> None:
        self.step, self.cores, self.began = step, cores, time.monotonic()
        self.scratch = Path(tempfile.mkdtemp(prefix="tarn-"))
        # PostgreSQL runs as a user of its own.
        self.scratch.chmod(0o755)
        variables = {**os.environ, **step.variables, "TMPDIR": str(self.scratch)}
        command = ["taskset", "--cpu-list", ",".join(map(str, cores or CORES))]
        if step.is_isolated:
            command += NAMESPACES + (IN_MEMORY if step.is_in_memory else [])
            variables = {name: value for name, value in variables.items() if not name.lower().endswith("_proxy")}
        command += TIMEOUT + ([step.find_program()] if step.find_program else []) + step.command
        with step.log.open("w") as log:
            self.process = subprocess.Popen(
                command, cwd=step.folder, env=variables, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def finish(self, exit_code: int, processor_s: float) -> str:
        """Prints the step's closing lines, or its whole log if it has failed. Gives its row for the table."""
        step, self.process.returncode = self.step, exit_code
        step.has_passed, step.seconds = not exit_code, time.monotonic() - self.began
        row = f"{'FAILED' if exit_code else 'ok':7}{step.name:38}{step.seconds:4.0f} s"
        row += f" on {len(self.cores or CORES):2} cores, {processor_s:4.0f} s of processor time"
        log = DURATION.sub("", CARGO_MESSAGE.sub("", step.output()))
        print(row, *([log, f"exit code {exit_code}"] if exit_code else CLOSING_LINE.findall(log)), sep="\n", flush=True)
        if exit_code:
            self.keep_logs(log)
        shutil.rmtree(self.scratch, ignore_errors=True)
        return row

    def keep_logs(self, log: str) -> None:
        """Keeps the step's own, and those that its processes have left, such as the workers of a fault case."""
        folder = FAILURES / f"{time.strftime('%Y%m%d-%H%M%S')}-{self.step.log.stem}"
        folder.mkdir(parents=True, exist_ok=True)
        (folder / self.step.log.name).write_text(log)
        # Stores name their data so too, with a number.
        find = ["find", ".", "-type", "f", "-name", "*log", "!", "-name", "0*", "-size", "-16M"]
        subprocess.run([*find, "-exec", "cp", "--parents", "--target-directory", folder, "{}", "+"], cwd=self.scratch)


@dataclass
class Runner:
    rows: list[str] = field(default_factory=list)
    failed: list[str] = field(default_factory=list)

    def run(self, steps: list[Step]) -> None:
        """Starts the steps in order, each as soon as it has what it needs and enough cores, and waits for them all."""
        LOGS.mkdir(parents=True, exist_ok=True)
        waiting, free = list(steps), list(CORES)
        running: dict[int, Run] = {}
        try:
            while True:
                for step in [step for step in waiting if all(need.has_passed for need in step.needs)]:
                    if (count := min(step.cores, len(CORES))) > len(free):
                        break
                    waiting.remove(step)
                    run, free = Run(step, free[:count]), free[count:]
                    running[run.process.pid] = run
                if not running:
                    break
                pid, status, usage = os.wait4(-1, 0)
                run = running.pop(pid)
                free = sorted(free + run.cores)
                self.rows.append(run.finish(os.waitstatus_to_exitcode(status), usage.ru_utime + usage.ru_stime))
                if status:
                    self.failed.append(run.step.name)
        finally:
            # Ctrl-C does not reach a step in another session.
            for run in running.values():
                run.process.kill()
        self.rows += [f"{'-':7}{step.name:38}not started" for step in waiting]
        assert self.failed or not waiting, "a step needs one that was never run"
