"""Starts `tarn run` and the servers, and strikes them."""

import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path

from clients import AWAY, request

ROOT = Path(__file__).resolve().parents[2]
BINARIES = Path(os.environ.get("AUDIT_BINARIES", ROOT / "target/release"))
TARN, LOOM = str(BINARIES / "tarn"), str(BINARIES / "loom")
CREATE_TOPICS, DELETE_TOPICS = 19, 20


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


def counted(text):
    return struct.pack(">h", len(text)) + text.encode()


class Topics:
    """Makes and deletes topics at `brokers`, with `count` replicas."""

    def administer(self, api, entries, ending=b""):
        """Sends version 2 of a request about topics, since kcat cannot and Kafka's own tool takes seconds."""
        body = struct.pack(">hhihi", api, 2, 0, -1, len(entries)) + b"".join(entries) + struct.pack(">i", 20_000) + ending
        with socket.create_connection(self.brokers.split(",")[0].split(":")) as broker:
            broker.sendall(struct.pack(">i", len(body)) + body)
            broker.recv(65536)
        time.sleep(1)

    def make_topics(self, topics, partitions=3):
        shape = struct.pack(">ihii", partitions, self.count, 0, 0)
        self.administer(CREATE_TOPICS, [counted(topic) + shape for topic in topics], ending=b"\0")

    def delete_topics(self, topics):
        self.administer(DELETE_TOPICS, [counted(topic) for topic in topics])


class Servers(Topics):
    """Kafka, etcd and S3, on thirty ports from `port`."""

    def __init__(self, folder, port, count):
        self.folder, self.count, self.bucket = folder, count, "s3://audit"
        self.brokers = self.do("start", "kafka", "--port", port, "--count", count, "--heap", "512m")
        self.etcd = self.do("start", "etcd", "--port", port + 10, "--count", count)
        os.environ.update(AWS_ENDPOINT=f"http://{self.do('start', 's3', '--port', port + 20)}", AWS_REGION="us-east-1")
        os.environ.update(AWS_ACCESS_KEY_ID="audit", AWS_SECRET_ACCESS_KEY="audit")
        request(port + 20, "PUT", "/audit").read()

    def do(self, verb, server, *options):
        command = [ROOT / "scripts/servers", verb, server, "--dir", self.folder, *map(str, options)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def stop(self):
        for server in ("kafka", "etcd", "s3"):
            self.do("kill", server)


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

    def __init__(self, folder, port, settings, arguments):
        self.folder, self.port, self.environment = folder, port, dict(os.environ)
        self.command = [TARN, "run", "--dir", folder, "--http", f"127.0.0.1:{port}", *settings, "--", LOOM, *arguments]
        self.start()

    def start(self):
        with open(f"{self.folder}.log", "a") as log:
            self.process = subprocess.Popen(self.command, env=self.environment, stdout=log, stderr=log, start_new_session=True)

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def logs(self):
        return {log.name: log.read_text() for log in self.folder.glob("*.log")}

    def read_status(self):
        if self.process.poll() is not None:
            raise Stuck("the launcher exited: " + Path(f"{self.folder}.log").read_text()[-400:])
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

    def stop_and_start_at(self, parallelism):
        subprocess.run([TARN, "stop", "--url", f"http://127.0.0.1:{self.port}"], stdout=subprocess.DEVNULL, timeout=60)
        until(lambda: self.process.poll() is not None, "the job to stop")
        self.environment["TARN_PARALLELISM"] = str(parallelism)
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
