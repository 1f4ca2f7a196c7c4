#!/usr/bin/env python3
"""Checks promises that a storm cannot, one after another, on one job under load. Then it judges all the output."""

import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from statistics import median

sys.dont_write_bytecode = True
from scene import Scene, tell
from world import BINARIES, background, call, sh, wait_for

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import NewPartitions

# A long silence keeps a busy machine from causing takeovers of its own.
scene = Scene(hosts=4, ballast=500, settings=["--silence", "2s"])
job, load, stores = scene.job, scene.load, scene.stores
failures = lambda: [wait_for(job.status, 20).get(name) for name in ("takeovers", "rollbacks")]
counters = lambda name: {it["name"]: it["counters"].get(name, 0) for it in wait_for(job.status, 20)["workers"]}


def settle():
    def is_settled():
        epoch = job.status().get("epoch")
        time.sleep(3)
        return scene.is_well() and job.status()["epoch"] == epoch and len(job.status()["workers"]) == 4
    assert wait_for(is_settled, 120) and scene.flows(120), f"the job did not settle: {job.failure or job.status().get('warnings')}"


def restart(processes):
    with job.down(processes):
        time.sleep(1.1)
    settle()


def of_process(process, name):
    return int(re.search(rf"{name}:\s+(\d+)", Path(f"/proc/{process.popen.pid}/status").read_text())[1])


def kinds_of_files(process):
    names = sh(f"readlink /proc/{process.popen.pid}/fd/*", check=False).splitlines()
    return dict(Counter(re.sub(r"[0-9a-f]{16}|\d+", "", Path(it).name) for it in names).most_common(6))


def p12_leaving():
    for worker, is_drained in zip(job.workers(), (False, True, False, True)):
        before, seen = failures(), len(job.states)
        if is_drained and not job.command("drain", worker.alias)[0]:
            yield f"{worker} could not be drained"
        with job.down([worker], signal.SIGTERM, 90):
            time.sleep(2)
            if failures() != before or not all(it["protected"] for it in job.states[seen:]):
                yield f"{worker} left: {job.states[seen:]}"
        settle()


def p12_a_death_while_leaving():
    """Whatever the status says, no task may lack a standby."""
    for leaver, victim in itertools.permutations(job.workers(), 2):
        rollbacks = failures()[1]
        with job.lock:
            leaver.signal(signal.SIGTERM)
            is_aimed = wait_for(lambda: call(job.status().get("url") or job.urls[0], "GET", "/status")[1].get("protected") is False, 15, 0.002)
            victim.signal(signal.SIGKILL)
        time.sleep(2)
        settle()
        tell(f"{victim} died while {leaver} left; the status said unprotected: {is_aimed}")
        if failures()[1] > rollbacks:
            yield f"a rollback, when {victim} died while {leaver} left"


def p14_strangers():
    model, before = job.workers()[0], failures()
    changes = [("--oracle", "127.0.0.1:9"), ("--parallelism", "3"), ("--checkpoints", stores.bucket + "/other"), ("--name", model.alias)]
    for role in "worker", "coordinator":
        for flag, value in changes[: 4 if role == "worker" else 3]:
            command = [role if it == "worker" else str(it) for it in model.command] + ["--name", "stranger"]
            own = {"--listen": f"{model.node.address}:7300", "--http": f"{model.node.address}:7301", "--dir": f"{scene.folder}/{role}{flag}"}
            for name, word in (own | {flag: value}).items():
                command[command.index(name) + 1] = word
            stranger, roles = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True), set()
            watch = lambda: roles.update(task["role"] for it in job.status().get("workers", []) if it["pid"] == stranger.pid for task in it["tasks"])
            wait_for(lambda: watch() or stranger.poll() is not None, 45)
            stranger.kill()
            said = stranger.communicate()[0].strip().splitlines()[-1]
            tell(f"a {role} with another {flag}: {stranger.returncode} {said[:200]}")
            if stranger.returncode != 78 or roles:
                yield f"a {role} with another {flag} ended with {stranger.returncode}, and had {roles}"
    if failures() != before:
        yield "a stranger disturbed the job"


def p16_junk():
    before, pids, draw = failures(), [it.popen.pid for it in job.processes], random.Random(16)
    openings = [b"", b"\xff" * 64, b"\0" * 64, b"GET / HTTP/1.1\r\n", b"POST /state HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n", b"\x16\x03\x01"]
    for process in job.processes:
        for port in [int(process.command[process.command.index(it) + 1].split(":")[1]) for it in ("--listen", "--http")] * 60:
            with socket.create_connection((process.node.address, port), 10) as connection:
                try:
                    connection.sendall(draw.choice(openings) + draw.randbytes(draw.choice([0, 3, 40, 70_000])))
                except OSError:
                    pass
    settle()
    if failures() != before or pids != [it.popen.pid for it in job.processes]:
        yield "junk disturbed the job"


def p18_p21_p24_only_the_failed_move():
    primaries = lambda: {(task["vertex"], task["index"]): (it["name"], task["incarnation"])
                         for it in wait_for(job.status, 20)["workers"] for task in it["tasks"] if task["role"] == "primary"}
    def stays_put():
        before = primaries()
        time.sleep(10)
        return primaries() == before
    for is_leader in True, False, True, False:
        wait_for(stays_put, 120)
        before, counts, victim = primaries(), failures(), job.leader()[0] if is_leader else random.choice(job.workers())
        with job.down([victim]):
            time.sleep(2)
            wait_for(lambda: job.status().get("state") == "running", 60)
            after = primaries()
            moved = [task for task, place in before.items() if place[0] != victim.alias and after.get(task) != place]
            if moved or failures()[1] != counts[1] or is_leader and failures() != counts:
                yield f"when {victim} died, {moved} moved too, and takeovers and rollbacks went from {counts} to {failures()}"
        settle()
    wait_for(stays_put, 120)
    shares = lambda: [[name for name, _ in primaries().values()].count(it.alias) for it in job.workers()]
    if not wait_for(lambda: max(shares()) - min(shares()) <= 2, 120, 1):
        yield f"the workers have {shares()} primaries"
    tell(f"the workers have {shares()} primaries")


def p34_true_time():
    """A reading lies between the sending of its input and the reading of its output."""
    links = [(json.loads(value), at) for seen in list(load.seen["links"].values()) for _, value, at in list(seen)]
    spans = [(load.sent_at[it["thread"]["key"], it["thread"]["side"], it["thread"]["seq"]], it["knot"]["at_us"] / 1e6, at) for it, at in links if it["thread"]]
    off = max(max(sent - reading, reading - at) for sent, reading, at in spans)
    tell(f"{len(spans)} readings were at most {off:.3f} s outside their spans")
    if off > 1:
        yield f"a reading was {off:.1f} s off"


def p41_silence():
    if not job.command("stop")[0]:
        yield "the job did not stop"
    ends = lambda: {stream: load.read(stream) for stream in load.OUTPUTS}
    before, pids = ends(), [it.popen.pid for it in job.processes]
    time.sleep(5)
    if pids != [it.popen.pid for it in job.processes]:
        yield "processes that were started by hand did not stay up"
    for victims in job.leader(), job.workers()[1:]:
        with job.down(victims):
            time.sleep(1)
        time.sleep(8)
    if ends() != before or wait_for(job.status, 20)["state"] != "stopped":
        yield "the job went on after a stop, while one of its old workers was left"
    restart(job.processes)


def p49_partitions():
    """librdkafka's `murmur2` is Java's partitioner."""
    (consumer, _), places = load.consumer("links", "read_committed"), {}
    wait_for(lambda: places.update((it.key(), it.partition()) for it in consumer.consume(5000, 1) if not it.error()) or len(places) > 200, 30)
    consumer.close()
    stores.make_topics(["probe"], 2)
    producer, chosen = load.producer("probe", partitioner="murmur2"), {}
    [producer.produce("probe", b"", key, on_delivery=lambda _, it, key=key: chosen.update({key: it.partition()})) for key in places]
    producer.flush(30)
    tell(f"{len(places)} keys were compared")
    if places != chosen or len(places) < 100:
        yield f"keys went to other partitions than a producer chose: {list(places.items() - chosen.items())[:3]!r:.200}"


def p31_backlog():
    with job.down(job.workers()):
        load.factor = 20
        time.sleep(20)
        load.factor = 1
    settle()
    peaks = [of_process(it, "VmHWM") >> 10 for it in job.workers()]
    tell(f"workers with a budget of 16 MiB peaked at {peaks} MiB")
    if max(peaks) > 16 + 128:
        yield f"workers with a budget of 16 MiB peaked at {peaks} MiB"


def p23_returns():
    worker, held = job.workers()[0], counters("primary_bytes")
    copied = counters("copied_bytes")
    restart([worker])
    sent = sum(count - copied[name] for name, count in counters("copied_bytes").items() if name != worker.alias)
    tell(f"of {sum(held.values())} bytes of state, {sent} were copied; standbys that returned: {counters('returned_standbys')}")
    if sent > sum(held.values()) / 10:
        yield f"{sent} bytes were copied when {worker} returned"
    job.command("checkpoint")
    restart(job.workers())
    tell(f"a rollback downloaded {counters('downloaded_bytes')}, and restored locally {counters('restored_locally')}")
    if any(counters("downloaded_bytes").values()):
        yield f"a rollback with every disk kept downloaded {counters('downloaded_bytes')}"


def p32_growth():
    """Loom's state stops growing once every lane has a row. Pools of threads, and the allocator, fill during the first faults.
    The two spans that are compared lie 24 faults apart, so a thread or a file that is leaked at every fourth fault shows."""
    plain_lanes, warm_up, span, between = 4999, 12, 6, 18
    rises = {"threads": 3, "open files": 3, "MiB": 12}
    lanes = lambda: {found[0] for value in load.output()["branches"] if (found := re.search(rb"plain-\d+", value))}
    large_share, load.large_share, load.factor = load.large_share, 0, 15
    assert wait_for(lambda: len(lanes()) > 0.995 * plain_lanes, 120, 2), "the state did not fill"
    load.factor = 1
    settle()
    survivors, sizes = job.workers()[:1] + job.leader(), []
    pids = [it.popen.pid for it in survivors]
    measure = lambda it: (of_process(it, "Threads"), len(os.listdir(f"/proc/{it.popen.pid}/fd")), of_process(it, "RssAnon") >> 10)
    for turn in range(warm_up + span + between + span):
        restart([job.workers()[1 + turn % 3]])
        sizes.append([measure(it) for it in survivors])
        tell(f"{survivors[0]} has open: {kinds_of_files(survivors[0])}")
    load.large_share = large_share
    if pids != [it.popen.pid for it in survivors]:
        yield f"one of {survivors} was restarted, so nothing is shown"
    for process, own in zip(survivors, zip(*sizes)):
        for (name, rise), series in zip(rises.items(), zip(*own)):
            tell(f"{name} of {process}: {series}")
            early, late = median(series[warm_up : warm_up + span]), median(series[-span:])
            if late > early + rise:
                yield f"{process} grew from {early} to {late} {name}"


def p33_partitions():
    stores.admin.create_partitions([NewPartitions("left", 3)])["left"].result()
    time.sleep(6)
    load.partitions["left"] = 3
    time.sleep(5)
    if not scene.flows(90):
        yield "a new partition was not read"
    def offsets():
        groups = [it.group_id for it in stores.admin.list_consumer_groups().result().valid if "loom" in it.group_id]
        found = [Consumer({**load.common, "group.id": it}).committed([TopicPartition("left", index) for index in range(3)], 10) for it in groups]
        return any(all(it.offset > 0 for it in partitions) for partitions in found)
    if not wait_for(offsets, 60, 2):
        yield "no consumer group shows the job's offsets"


def p39_a_lost_checkpoint():
    job.command("checkpoint")
    with job.down(job.workers()):
        time.sleep(3)
        objects = {name: stores.object("GET", name) for name in stores.state_objects()}
        [stores.object("DELETE", name) for name in objects]
        [shutil.rmtree(it.dir) for it in job.workers()]
    error, counts = wait_for(lambda: job.failure, 120), load.counts()
    asked = subprocess.run([BINARIES / "tarn", "recover", "--url", f"http://{wait_for(job.status, 20)['url']}"], input="no\n", capture_output=True, text=True)
    tell(f"the error: {error}; tarn recover: {asked.returncode} {asked.stdout} {asked.stderr}")
    time.sleep(5)
    if "checkpoint" not in (error or "") or load.counts() != counts or job.status()["state"] != "failed" or job.status()["waivers"]:
        yield f"the job did not stay failed, and as it was: {error}"
    [stores.object("PUT", name, data) for name, data in objects.items() if data]
    restart(job.workers())
    job.failure = None


def p43_refusal():
    stored = lambda: {it["key"]: it.get("value") for it in call(stores.endpoint(stores.members[0]), "POST", "/v3/kv/range", {"key": "AA==", "range_end": "AA=="})[1]["kvs"]}
    job.retire(job.processes)
    time.sleep(2)
    before, counts, began, others = stored(), load.counts(), time.time(), job.make(3)
    job.add(others)
    is_refused = wait_for(lambda: any(at > began and code == 78 for at, _, code, _, _ in job.exits), 60)
    time.sleep(5)
    job.retire(others)
    if not is_refused or load.counts() != counts or not before.items() <= stored().items():
        yield f"another parallelism: refused {is_refused}; output {counts}, then {load.counts()}; record kept {before.items() <= stored().items()}"
    fixed = job.make(2)
    for process in fixed:  # Other arguments are other code.
        process.command[process.command.index("--oracle") + 1] = "198.18.0.1:07000"
    job.add(fixed)
    settle()


def p44_status():
    if unready := [it for it in job.processes if call(it.http, "GET", "/readyz", timeout=5)[0] not in (0, 200)]:
        yield f"{unready} are not ready in a sound job"
    with job.down(job.workers()[1:]):
        time.sleep(10)
        if job.status().get("protected"):
            yield "one host alone is said to be protected"
        with job.down(job.workers()[:1]):
            time.sleep(10)
            if job.status().get("state") == "running":
                yield "a job with no workers is said to be running"
    settle()
    tell(f"{len(statuses)} statuses were held against their own lists of tasks")
    yield from {it for it in statuses if it}


def untruth(status):
    copies = {}
    for worker in status["workers"]:
        [copies.setdefault((it["vertex"], it["index"]), []).append((it["role"], worker["host"])) for it in worker["tasks"]]
    tasks = [copies.get((place, index), []) for place, it in enumerate(status["vertices"]) for index in range(it["parallelism"])]
    if status["state"] == "running" and any([role for role, _ in it].count("primary") != 1 for it in tasks):
        return "running, with a task that has no single primary"
    if status["protected"] and any(len({host for role, host in it if role != "joining"}) <= status["tolerate"] for it in tasks):
        return "protected, with a task on too few hosts"


def watch_statuses():
    while True:
        statuses.extend(untruth(it) for it in [job.status()] if it)
        time.sleep(0.1)


statuses, breaches = [], []
background(watch_statuses)
settle()
checks = [p12_leaving, p12_a_death_while_leaving, p14_strangers, p16_junk, p18_p21_p24_only_the_failed_move, p31_backlog, p23_returns,
          p32_growth, p33_partitions, p39_a_lost_checkpoint, p41_silence, p43_refusal, p44_status, p34_true_time, p49_partitions]
for check in checks:
    if re.search("|".join(sys.argv[1:]), check.__name__):
        found = [f"{check.__name__}: {it}" for it in check()]
        tell(f"{check.__name__}: {found or 'held'}")
        breaches += found
breaches += scene.judge(90)
tell(f"{len(load.inputs)} inputs; {load.counts()}")
scene.end(breaches)
