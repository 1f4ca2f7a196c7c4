"""Starts `tarn run`, and strikes it."""

import json
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from clients import AWAY, request

ROOT = Path(__file__).resolve().parents[2]
BINARIES = Path(os.environ.get("AUDIT_BINARIES", ROOT / "target/release"))
TARN, LOOM = str(BINARIES / "tarn"), str(BINARIES / "loom")


class Stuck(Exception):
    """Something that was promised did not come."""


def until(condition, what, seconds=60):
    deadline = time.time() + seconds
    while not (result := condition()):
        if time.time() > deadline:
            raise Stuck(f"waited {seconds} s for {what}")
        time.sleep(0.05)
    return result


def send_signal(pid, number):
    try:
        os.kill(pid, number)
    except ProcessLookupError:
        pass


def panics(logs):
    return (f"{name}: {line}" for name, log in logs.items() for line in log.splitlines() if "panicked" in line)


class Job:
    """A running job, however it was started. Its methods named for faults return once the fault is over."""

    def status(self):
        status = self.read_status()
        if status.get("state") == "failed":
            raise Stuck(f"the job failed: {status['error']}")
        return status

    def settle(self, tolerate=1, seconds=60):
        def settled():
            status = self.status()
            return status.get("state") == "running" and (status["protected"] or not tolerate) and status

        return until(settled, "the job to be running and protected", seconds)

    def workers(self, count):
        workers = until(lambda: self.status().get("workers"), "workers")
        busy = [worker for worker in workers if worker["tasks"]] or workers
        return random.sample(busy, min(count, len(busy)))

    def leaders(self):
        return [coordinator for coordinator in self.status().get("coordinators", []) if coordinator["leader"]]

    def pause(self, victims, seconds):
        self.kill(victims, number=signal.SIGSTOP)
        try:
            time.sleep(seconds)
        finally:
            self.kill(victims, number=signal.SIGCONT)


class Launcher(Job):
    """One `tarn run`."""

    def __init__(self, folder, port, settings, arguments, job="loom"):
        self.folder, self.port = folder, port
        self.command = [TARN, "run", "--dir", folder, "--http", f"127.0.0.1:{port}", *settings, "--", BINARIES / job, *arguments]
        self.start()

    def start(self):
        with open(f"{self.folder}.log", "a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, start_new_session=True)

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def logs(self):
        return {log.name: log.read_text() for log in self.folder.glob("*.log")}

    def read_status(self):
        if self.process.poll() is not None:
            raise Stuck("the launcher exited: " + Path(f"{self.folder}.log").read_text()[-1500:])
        try:
            return json.load(request(self.port, "GET", "/status"))
        except AWAY:
            return {}

    def kill(self, victims, wipe=False, number=signal.SIGKILL):
        for victim in victims:
            send_signal(victim["pid"], number)
        for victim in victims if wipe else []:
            shutil.rmtree(self.folder / victim["name"], ignore_errors=True)

    def kill_and_age(self, victims, seconds):
        """Copies the victims' folders, and puts the copies back as they die, `seconds` later."""
        folders = [self.folder / victim["name"] for victim in victims]
        for folder in folders:
            # Files come and go meanwhile, so this may miss some, as a copy of a live disk does.
            subprocess.run(["cp", "-a", folder, folder.with_suffix(".old")], stderr=subprocess.DEVNULL)
        time.sleep(seconds)
        # The launcher would restart a dead worker before its folder had been swapped.
        self.kill(victims, number=signal.SIGSTOP)
        for folder in folders:
            folder.rename(folder.with_suffix(".new"))
            folder.with_suffix(".old").rename(folder)
        self.kill(victims)
        for folder in folders:
            shutil.rmtree(folder.with_suffix(".new"), ignore_errors=True)

    def stop_gracefully(self):
        subprocess.run([TARN, "stop", "--url", f"http://127.0.0.1:{self.port}"], capture_output=True, timeout=60)

        def has_stopped():
            try:
                self.status()  # It raises if the job has failed instead, and once the launcher has exited.
            except Stuck:
                if self.process.poll() != 0:
                    raise
            return self.process.poll() == 0

        until(has_stopped, "the job to stop")

    def stop_and_start_at(self, parallelism):
        self.stop_gracefully()
        if "--parallelism" not in self.command:
            self.command[2:2] = ["--parallelism", None]
        self.command[self.command.index("--parallelism") + 1] = str(parallelism)
        self.start()

    def restart(self, number, everything=False):
        status = self.status()
        self.process.send_signal(number)
        if everything:
            self.kill(status["workers"] + status["coordinators"], wipe=True)
        self.process.wait()
        self.start()

    def lose_power(self, disk):
        status = self.status()
        processes = [{"pid": self.process.pid}, *status["workers"], *status["coordinators"]]
        self.kill(processes, number=signal.SIGSTOP)
        disk.lose_power()
        self.kill(processes)
        self.process.wait()
        disk.unmount()
        disk.mount()
        self.start()
