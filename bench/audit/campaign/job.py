"""Loom on a cluster, with each process started by hand and restarted as systemd would."""

import os
import re
import signal
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from world import BINARIES, background, call, wait_for

REFUSED, FAKETIME = 78, f"/usr/lib/{os.uname().machine}-linux-gnu/faketime/libfaketimeMT.so.1"


class Process:
    def __init__(self, job, node, role, index, parallelism, more=()):
        self.job, self.node, self.role, self.index, self.parallelism = job, node, role, index, parallelism
        self.name = self.alias = f"{role}-{node.name}-{index}"
        self.dir, self.log = job.folder / node.name / self.name, job.folder / f"{self.name}.log"
        self.http = f"{node.address}:{7070 + index + 5 * (role == 'worker')}"
        port = 7100 + index + 5 * (role == "worker") if job.fixed_ports else 0
        own = ["--host", node.name, "--listen", f"{node.address}:{port}", "--dir", self.dir, "--http", self.http]
        own += ["--zone", job.zones[node]] if node in job.zones else []
        self.command = [*node.enter, *job.program(job.level), role, *job.settings, "--parallelism", str(parallelism), "--insecure", *own, *more]
        self.popen, self.holds, self.due, self.may_retire, self.retired, self.was_killed = None, 0, 0, False, False, False
        self.was_terminated = False

    def __repr__(self):
        return self.name

    def environment(self):
        if not self.job.clocks:
            return None
        clock = self.job.folder / f"{self.node.name}.clock"
        clock.exists() or clock.write_text("+0")
        # With its "fix", libfaketime ends timed waits at once, and a Python thread that waits for the GIL spins.
        monotonic = dict(FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
        return os.environ | monotonic | dict(LD_PRELOAD=FAKETIME, FAKETIME_TIMESTAMP_FILE=str(clock), FAKETIME_CACHE_DURATION="1")

    def is_alive(self):
        return self.popen and self.popen.poll() is None

    def signal(self, number):
        if self.is_alive():
            self.was_killed |= number == signal.SIGKILL
            self.was_terminated |= number == signal.SIGTERM
            self.popen.send_signal(number)

    def spoil_loans(self):
        """Overwrites the files without names in which it keeps what it lends, and gives their number."""
        count = 0
        with suppress(OSError, AttributeError):  # It may have ended.
            for file in list(Path(f"/proc/{self.popen.pid}/fd").iterdir()):
                with suppress(OSError):
                    if os.readlink(file).endswith(".partial (deleted)"):
                        with open(file, "r+b") as opened:
                            count += opened.write(b"Z" * file.stat().st_size) > 0
        return count

    def last_words(self):
        with open(self.log, "rb") as log:
            log.seek(max(0, self.log.stat().st_size - 6000))
            lines = log.read().decode(errors="replace").split("started at parallelism")[-1].strip().splitlines() or [""]
            return next((line for line in lines if "exiting: " in line or line.startswith("error: ")), lines[-1])

    def supervise(self):
        if self.popen and self.popen.poll() is not None:
            code, self.popen, self.due = self.popen.returncode, None, time.time() + 0.2
            code = 1 if code == -signal.SIGKILL and "ERROR" in self.last_words() and not self.was_killed else code  # It does that to itself.
            # One that a fault has asked to leave has not been replaced, and the upgrade may still need it.
            self.retired |= self.may_retire and (code == REFUSED or code == 0 and not self.was_terminated)
            self.was_terminated = False
            if code != 0 and not (code == -signal.SIGKILL and self.was_killed) and code != -signal.SIGTERM:
                self.job.exits.append((time.time(), self, code, self.last_words(), self.may_retire))
                self.job.tell(f"  {self.name} (p{self.parallelism}) exited with {code}: {self.last_words()[:300]}")
                self.due += 0.8
        if not self.popen and not self.holds and not self.retired and time.time() > self.due:
            self.alias = self.name + f"-{time.time() * 10 % 10000:.0f}" * self.job.renames
            with open(self.log, "a") as log:
                print(f"--- {time.strftime('%T')} started at parallelism {self.parallelism}", file=log, flush=True)
                self.popen, self.was_killed = subprocess.Popen(
                    [*self.command, "--name", self.alias], stdout=log, stderr=log, start_new_session=True, env=self.environment()), False


class Cluster:
    """`layout` lists (node, role, index). `program` gives the command for a version of the job."""

    binaries, consent_id = BINARIES, None

    def __init__(self, folder, layout, program, settings, parallelism, fixed_ports, tell, renames=False, clocks=False, zones={}):
        self.folder, self.layout, self.program, self.settings, self.parallelism = folder, layout, program, settings, parallelism
        self.fixed_ports, self.tell, self.lock, self.is_over = fixed_ports, tell, threading.RLock(), False
        self.exits, self.answers, self.failure, self.states, self.level = [], {}, None, [], 1
        self.renames, self.clocks, self.zones = renames, clocks, zones
        self.processes = self.make(parallelism)
        self.urls = [it.http for it in self.coordinators()]
        background(self.supervise)
        [background(self.watch, url) for url in self.urls]

    def make(self, parallelism, *more):
        return [Process(self, node, role, index, parallelism, more) for node, role, index in self.layout]

    def supervise(self):
        while not self.is_over:
            with self.lock:
                [process.supervise() for process in self.processes]
                self.processes = [it for it in self.processes if it.popen or not it.retired]
            time.sleep(0.02)

    def watch(self, url):
        while not self.is_over:
            code, status = call(url, "GET", "/status", timeout=0.7)
            self.answers[url] = (time.time(), status if code == 200 else {})
            if any(map(self.is_right_about_clocks, status.get("warnings", []))):
                self.set_the_clocks()
            if question := re.search(r"To consent, start the job with --go-back (\w+)", status.get("error") or ""):
                self.consent_id = question[1]
            elif status.get("state") == "failed" or "error" in status and code not in (200, 503):
                self.failure = self.failure or status["error"]
            if code == 200 and (best := self.status()):
                summary = {name: best.get(name) for name in ("state", "protected", "rollbacks", "takeovers", "epoch")}
                if not self.states or self.states[-1] != summary:
                    self.states.append(summary)
                    self.tell("    " + " ".join(f"{name}={value}" for name, value in summary.items()))
            time.sleep(0.06)

    def is_right_about_clocks(self, warning):
        """A job whose processes all start afresh may wait for hosts whose clocks are over five seconds apart."""
        named = re.search(r'the clock of host "(\w+)" is \d+ s ahead of that of "(\w+)"', warning)
        offset = lambda host: int((self.folder / f"{host}.clock").read_text())
        return named and offset(named[1]) - offset(named[2]) >= 5

    def set_the_clocks(self):
        """What the warning asks for."""
        self.tell("the clocks are set")
        for clock in self.folder.glob("*.clock"):
            clock.with_suffix(".draft").write_text("+0")
            clock.with_suffix(".draft").replace(clock)

    def status(self):
        """A leader that has been cut off may still answer, but with an older epoch."""
        fresh = [{**status, "url": url} for url, (at, status) in list(self.answers.items()) if status and time.time() - at < 1]
        return max(fresh, key=lambda status: status.get("epoch", -1), default={})

    def workers(self):
        return [it for it in self.processes if it.role == "worker"]

    def coordinators(self):
        return [it for it in self.processes if it.role == "coordinator"]

    def leader(self):
        return [it for it in self.coordinators() if it.http == self.status().get("url")]

    def on(self, nodes):
        return [it for it in self.processes if it.node in nodes]

    @contextmanager
    def down(self, processes, number=signal.SIGKILL, patience=30):
        """Ends them, and keeps them from being restarted meanwhile."""
        with self.lock:
            for process in processes:
                process.holds += 1
                process.signal(number)
        try:
            if not wait_for(lambda: not any(it.is_alive() for it in processes), patience, 0.005):
                [it.signal(signal.SIGKILL) for it in processes]
                wait_for(lambda: not any(it.is_alive() for it in processes), 30)
            yield
        finally:
            with self.lock:
                for process in processes:
                    process.holds -= 1

    def retire(self, processes):
        with self.down(processes):
            for process in processes:
                process.retired = True

    def add(self, processes):
        with self.lock:
            self.processes = self.processes + processes

    def command(self, *words, seconds=60):
        """Runs `tarn`, again if need be at another coordinator. Gives whether it succeeded, and its last words."""
        deadline, said = time.time() + seconds, ""
        while time.time() < deadline and not self.failure and not self.is_over:
            if url := self.status().get("url"):
                try:
                    done = subprocess.run([self.binaries / "tarn", *words, "--url", f"http://{url}"], capture_output=True, text=True,
                                          timeout=max(1, deadline - time.time()))
                except subprocess.TimeoutExpired as late:
                    return False, f"no end after {seconds} s: {(late.stdout or b'')[-200:]} {(late.stderr or b'')[-200:]}"
                said = ((done.stdout + done.stderr).strip().splitlines() or [""])[-1]
                if done.returncode == 0 or words[0] == "drain":
                    return done.returncode == 0, said
                self.tell(f"  tarn {words[0]}: {said[:300]}")
                time.sleep(1)
            time.sleep(0.1)
        return False, said

    def stop(self):
        self.retire(self.processes)
        self.is_over = True
