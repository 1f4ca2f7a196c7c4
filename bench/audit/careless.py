"""What a careless user does. Tarn must refuse with a clear error, or else give the right output."""

import json
import shutil
import subprocess
import time
from collections import Counter

import check
from clients import OUTPUTS, PACKED, STREAMS, Embedded, Kafka, request
from rig import LOOM, TARN, Launcher, Stuck, until

BAD_FLAGS = [
    "--workers 0", "--workers -1", "--workers 1 --tolerate 1", "--workers 99999999999", "--parallelism 0",
    "--parallelism 4000000000", "--tolerate 4", "--checkpoint-interval 30", "--checkpoint-interval 0s",
    "--tick-interval 0ms", "--silence 0s", "--memory 1", "--memory 0B", "--partitions 0", "--carry some",
    "--http nowhere", "--dir /dev/null/x", "--config /missing", "--checkpoints ftp://x", "--kafka-option x",
    "--rebuild-rate 0B/s", "--worker 3",
]
BAD_JOBS = [["/missing"], ["/bin/true"], ["/bin/false"], ["/etc/hostname"], [LOOM, "--nonsense"]]
LINES, LEFT = {"Content-Type": "application/x-ndjson"}, "/streams/left/messages"
BAD_REQUESTS = [
    (400, "POST", LEFT, b'{"value": 1}\n{"value": ', LINES),
    (400, "POST", LEFT, b'{"value": "\xff"}', LINES),
    (400, "POST", LEFT, b'{"value": 1, "value_words": [1]}', LINES),
    (400, "POST", LEFT, b'{"value_words": [-1]}', LINES),
    (400, "POST", LEFT, b'{"value_base64": "!"}', LINES),
    (400, "POST", LEFT, b"[" * 100_000, LINES),
    (400, "POST", LEFT, b'{"value": 1}', {**LINES, "Tarn-Client": "a"}),
    (400, "POST", LEFT, b'{"value": 1}', {**LINES, "Tarn-Client": "a", "Tarn-Sequence": "-1"}),
    (400, "POST", LEFT, b"\xfe\xff\xff\xff" * 2, {"Content-Type": PACKED}),
    (400, "POST", LEFT, b"\0\0\0", {"Content-Type": PACKED}),
    (403, "POST", "/streams/cloth/messages", b'{"value": 1}', LINES),
    (404, "POST", "/streams/..%2Fx/messages", b'{"value": 1}', LINES),
    (415, "POST", LEFT, b'{"value": 1}', {"Content-Type": "text/plain"}),
    (416, "GET", LEFT + "?partition=0&from=18446744073709551615", None, {}),
    (400, "GET", LEFT + "?from=-1", None, {}),
    (400, "GET", LEFT, None, {"Accept": PACKED}),
]


def tarn(*arguments, text=None):
    return subprocess.run([TARN, *map(str, arguments)], input=text, capture_output=True, text=True, timeout=10)


def refused(*arguments, text=None):
    try:
        result = tarn(*arguments, text=text)
    except subprocess.TimeoutExpired:
        yield f"{arguments} is not refused"
        return
    if result.returncode not in (1, 2) or "panicked" in result.stderr or not result.stderr:
        yield f"{arguments} exits with {result.returncode}: {result.stderr[-300:]}"


class User:
    """Sends a little to one job after another, and remembers all of it."""

    def __init__(self, log, port, settings=(), arguments=()):
        self.log, self.port, self.settings, self.arguments = log, port, settings, arguments
        self.sent, self.counts, self.sequence = [], Counter(), 0

    def send(self, pad=""):
        for side in ("left", "right"):
            threads = [{"key": f"key-{index}", "side": side, "pad": pad * (index == 0)} for index in range(40)]
            for thread in threads:
                self.counts[thread["key"], side] += 1
                thread["seq"] = self.counts[thread["key"], side]
            self.sequence += 1
            self.log.append(side, self.sequence, [(one["key"].encode(), json.dumps(one).encode()) for one in threads])
            self.sent += threads

    def read(self, stream):
        return [value for values in self.log.read(stream).values() for value in values]

    def tries(self, what, folder, settings="", may_refuse=False, pad=""):
        """Starts the job, sends, forces a rollback, sends again, and judges everything since the first try."""
        settings = ["--workers", "2"] * ("--workers" not in settings) + [*self.settings, *settings.split()]
        job = Launcher(folder, self.port, settings, self.arguments)
        try:
            job.settle(seconds=25)
            self.send(pad)
            time.sleep(1)
            job.kill(job.workers(9))
            self.send()
            until(lambda: job.status() and len(self.read("cloth")) >= len(self.sent), "the output", 25)
            time.sleep(3)
            breaches = check.judge(self.sent, [], [], {stream: self.read(stream) for stream in OUTPUTS})
            yield from (f"{what}: {breach}" for breach in list(breaches)[:2])
        except Stuck as stuck:
            print(f"{what}: {stuck}", flush=True)
            if not may_refuse or str(stuck).startswith("waited") or "panicked" in str(stuck):
                yield f"{what}: {stuck}"
        finally:
            job.stop()


def commands(folder, port):
    url = ["--url", f"http://127.0.0.1:{port}"]
    yield from refused("status", *url)
    job = Launcher(folder / "commands", port, ["--workers", "2"], [])
    try:
        job.settle()
        yield from refused("run", "--dir", job.folder, "--http", "127.0.0.1:0", "--", LOOM)
        yield from refused("run", "--dir", folder / "other", "--http", f"127.0.0.1:{port}", "--", LOOM)
        yield from refused("tail", "nothing", *url)
        yield from refused("tail", "left", "--partition", 9, *url)
        yield from refused("send", "cloth", *url, text='{"value": 1}')
        yield from refused("send", "left", *url, text="{")
        for wanted, *asked in BAD_REQUESTS:
            answer = request(port, *asked)
            if answer.status != wanted or b'"error"' not in answer.read():
                yield f"{asked!r:.150} gets {answer.status}, not {wanted} and an error"
        if tarn("tail", "left", "--no-follow", *url).stdout:
            yield "a refused request appended something"
        values = ['"é\\n"', '""', '{"a":  1.0}', '"7"', "7", '"null"']
        lines = [f'{{"key": "k", "value": {value}}}' for value in values] + ['{"key": "k", "value_base64": "/wA="}']
        tarn("send", "left", *url, text="\n".join(lines))
        tarn("send", "right", *url, text=tarn("tail", "left", "--no-follow", *url).stdout)
        left, right = (Embedded(port, 2).read(side) for side in ("left", "right"))
        if left != right or sum(map(len, left.values())) != len(lines):
            yield f"tail and send turn {left} into {right}"
    finally:
        job.stop()


def stale_backlog(folder, port):
    """A source dies soon after it has read a whole backlog. Input must be taken again."""
    job = Launcher(folder / "backlog", port, ["--workers", "2", "--parallelism", "1", "--backlog-limit", "50"], [])
    is_taken = lambda: request(port, "POST", LEFT, b'{"value": 1}\n' * 100, LINES).status == 200
    reads_left = lambda task: "read-left" in task["stages"] and task["role"] == "primary"
    try:
        job.settle()
        for _ in range(6):
            until(is_taken, "input to be taken by a job that has read everything", 15)
            time.sleep(0.45)
            job.kill([worker for worker in job.settle()["workers"] if any(map(reads_left, worker["tasks"]))])
            time.sleep(0.5)
            job.settle()
    except Stuck as stuck:
        yield f"a small --backlog-limit: {stuck}"
    finally:
        job.stop()


def embedded(folder, port):
    for flags in BAD_FLAGS:
        place = ["--dir", folder / "flags"] * ("--dir" not in flags) + ["--http", "127.0.0.1:0"] * ("--http" not in flags)
        yield from refused("run", *place, *flags.split(), "--", LOOM)
    for binary in BAD_JOBS:
        yield from refused("run", "--dir", folder / "flags", "--http", "127.0.0.1:0", "--", *binary)
    yield from commands(folder, port)
    yield from stale_backlog(folder, port)

    user, used = User(Embedded(port, 2), port, ["--checkpoint-interval", "1s"]), folder / "used"
    yield from user.tries("a message of 15 MB", used, pad="x" * 15_000_000)
    yield from user.tries("another parallelism", used, "--parallelism 3", may_refuse=True)
    yield from user.tries("more workers and standbys", used, "--workers 4 --tolerate 2")
    yield from user.tries("one worker", used, "--workers 1 --tolerate 0 --carry classic")
    yield from user.tries("more partitions", used, "--partitions 5", may_refuse=True)
    used = used.rename(folder / "moved")
    yield from user.tries("a folder that has moved", used)
    (used / "job.json").unlink()
    yield from user.tries("no job.json and another parallelism", used, "--parallelism 3", may_refuse=True)
    shutil.rmtree(used / "checkpoints")
    (used / "job.json").unlink(missing_ok=True)
    yield from user.tries("no checkpoints", used, "--parallelism 2", may_refuse=True)


def missing_topics(folder, port, servers, user, topics):
    """Whoever mistypes a topic must be told, and the job must carry on once it exists."""
    job = Launcher(folder / "late", port, ["--workers", "2", *user.settings], user.arguments)
    try:
        time.sleep(8)
        if topics[0] not in f"{job.status().get('error')} {(folder / 'late.log').read_text()}":
            yield "missing input topics: neither the launcher nor the status says so"
        servers.make_topics(topics[:2])
        user.send()
        until(lambda: len(user.read("cloth")) >= len(user.sent), "output from topics that were made late", 30)
    except Stuck as stuck:
        yield f"missing input topics: {stuck}"
    finally:
        job.stop()


def on_kafka(folder, port, servers):
    def user(prefix, *settings):
        return User(Kafka(servers.brokers, prefix), port, ["--kafka", servers.brokers, *settings], ["--prefix", prefix])

    def topics(prefix):
        return [prefix + stream for stream in STREAMS]

    servers.make_topics(topics("narrow."), partitions=1)
    narrow = user("narrow.")
    narrow.send()
    yield from narrow.tries("fewer partitions than tasks, and input before the start", folder / "narrow", "--parallelism 4")
    servers.delete_topics(topics("narrow."))
    servers.make_topics(topics("narrow."), partitions=7)
    again = user("narrow.")
    yield from again.tries("a fresh folder and fresh topics under old names", folder / "again")
    yield from again.tries("the same folder again, and a message of 990 kB", folder / "again", pad="x" * 990_000)
    yield from again.tries("a fresh folder on used topics", folder / "fresh", may_refuse=True)

    servers.make_topics(topics("etcd-"))
    kept = user("etcd-", "--etcd", servers.etcd, "--checkpoint-interval", "1s")
    yield from kept.tries("another prefix, with etcd", folder / "etcd")
    yield from kept.tries("a fresh folder and a used etcd", folder / "etcd-fresh", may_refuse=True)

    servers.make_topics(topics("remade-"))
    remade = user("remade-")
    yield from remade.tries("before the topics are made again", folder / "remade")
    servers.delete_topics(topics("remade-"))
    servers.make_topics(topics("remade-"))
    yield from user("remade-").tries("a used folder on fresh topics", folder / "remade", may_refuse=True)

    yield from missing_topics(folder, port, servers, user("late-"), topics("late-"))
