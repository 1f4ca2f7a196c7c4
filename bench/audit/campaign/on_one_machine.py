#!/usr/bin/env python3
"""Checks, against `tarn run`, the promises about stages that misbehave, security and schema registries. Needs the example `unruly`."""

import http.client
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

sys.dont_write_bytecode = True
import world
from world import AWAY, BINARIES, HUB, ROOT, SERVERS, background, call, sh, wait_for

world.enter_sandbox()
ADDRESS, UNRULY = "127.0.0.1:7070", BINARIES / "examples/unruly"
status = lambda headers={}: call(ADDRESS, "GET", "/status", timeout=5, headers=headers)[1]


@contextmanager
def launched(program, *flags, headers={}, environment={}):
    with tempfile.TemporaryDirectory() as folder, open(f"{folder}/launcher.log", "w") as log:
        command = [BINARIES / "tarn", "run", "--dir", f"{folder}/run", "--workers", "3", *["--partitions", "1"] * ("--kafka" not in flags), *flags, "--", program]
        launcher = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | environment)
        assert wait_for(lambda: status(headers).get("protected"), 90), Path(log.name).read_text()
        yield Path(folder)
        launcher.kill()
        time.sleep(3)


def fetch(method, path, body=None, headers={}):
    connection = http.client.HTTPConnection(ADDRESS, timeout=20)
    try:
        connection.request(method, path, body, {"Content-Type": "application/x-ndjson", **headers})
        answer = connection.getresponse()
        return answer.status, answer.read().decode()
    except AWAY:
        return 0, ""


def send(stream, values, headers={}):
    return fetch("POST", f"/streams/{stream}/messages", "".join(json.dumps({"key": "1", "value": it}) + "\n" for it in values), headers)[0]


def read(stream):
    values = [json.loads(line)["value"] for line in fetch("GET", f"/streams/{stream}/messages")[1].splitlines()]
    return [json.loads(it) if isinstance(it, str) else it for it in values]


def p11_hidden_clock():
    with launched(BINARIES / "hidden-clock", "--parallelism", "1", "--cut-interval", "5s", "--silence", "2s"):
        def count_up(count=1):
            while send("counts", [{"counter": it, "count": count} for it in range(8)]) == 200:
                count += 1
        background(count_up)
        wait_for(lambda: len(read("stamps")) > 500, 60, 0.5)
        before = read("stamps")
        os.kill(next(it["pid"] for it in status()["workers"] for task in it["tasks"] if task["role"] == "primary" and "peek-at-clock" in task["stages"]), signal.SIGKILL)
        error = wait_for(lambda: status().get("error"), 60)
        time.sleep(3)
        stamps, latest = read("stamps"), {}
        print(f"    {len(stamps)} stamps; {error!r:.200}")
        if "peek-at-clock" not in (error or "") or not before or stamps[: len(before)] != before:
            yield f"the error is {error}, and the output went from {len(before)} stamps to {len(stamps)}"
        for stamp in stamps:
            if (stamp["count"] - 1, stamp["previous_ns"]) != latest.get(stamp["counter"], (0, 0)):
                yield f"wrong output: {stamp}"
            latest[stamp["counter"]] = stamp["count"], stamp["read_ns"]


def p36_unruly():
    for order in "recurse", "abort", "stray", "stray in a pool", "loop":
        with launched(UNRULY, "--silence", "300ms" if order == "loop" else "1s"):
            send("in", [[1, "", it] for it in range(10)])
            wait_for(lambda: len(read("out")) == 10, 30, 0.2)
            send("in", [[1, order, 10], [1, "", 11]])
            error = wait_for(lambda: status().get("error"), 200, 0.2)
            print(f"    {order}: {error!r:.200}")
            if "obey" not in (error or "") or [it[0] for it in read("out")] != list(range(10)):
                yield f"{order}: the error is {error}, and the output {read('out')}"


def p30_registry():
    """The example `fraud` reads Avro, and a batch query judges its rows. The registry is paused through a takeover and a rollback."""
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        servers = lambda words: sh(f"{ROOT}/scripts/servers {words} --dir {folder}")
        [servers(f"start {it}") for it in ("kafka", "registry", "postgres")]
        kafka, registry = "127.0.0.1:19092", "http://127.0.0.1:18081/apis/ccompat/v6"
        script = lambda name, words: f"PYTHONPATH={SERVERS}/confluent {sys.executable} -B {ROOT}/examples/fraud/{name}.py {kafka} {registry} {words}"
        compare = lambda: json.loads(sh(script("compare", "postgres://tarn:tarn-secret@127.0.0.1:15432/tarn"), check=False))
        sh(script("generate", "setup") + "; " + script("generate", "pay 30 31"))
        with launched(BINARIES / "fraud", "--kafka", kafka, "--silence", "2s", environment={"SCHEMA_REGISTRY_URL": registry}):
            wait_for(lambda: sh(f"kcat -b {kafka} -t features -C -e -c 1", check=False), 120, 1)
            paying = background(sh, script("generate", "pay 31 36 200"))
            time.sleep(15)
            servers("pause registry")
            for victims in slice(1), slice(None):
                [os.kill(it["pid"], signal.SIGKILL) for it in status()["workers"][victims]]
                time.sleep(3)
                wait_for(lambda: status().get("protected"), 90)
            paying.join()
            count = lambda: len(sh(f"kcat -b {kafka} -t features -C -e -f '%o\\n'").splitlines())
            if not wait_for(lambda: count() > 11_900, 90, 2):
                yield f"only {count()} of 12,000 rows came while the registry was away"
            servers("resume registry")
            print(f"    {(report := compare())}; takeovers and rollbacks: {status()['takeovers']}, {status()['rollbacks']}")
            if report["missing"] or report["wrong"]:
                yield f"the rows differ: {report}"
        [servers(f"kill {it}") for it in ("kafka", "registry", "postgres")]


def p50_security():
    with tempfile.TemporaryDirectory() as folder:
        for flag in "--http", "--listen":
            command = [UNRULY, "coordinator", "--dir", folder, "--kafka", "127.0.0.1:1", "--etcd", "127.0.0.1:1", "--checkpoints", folder, "--workers", "2"]
            ended = subprocess.run(["timeout", "20", *command, flag, f"{HUB}:7400"], capture_output=True, text=True)
            if ended.returncode in (0, 124) or "--insecure" not in ended.stderr:
                yield f"{flag} off loopback was not refused: {ended.stderr[-200:]}"
        for flag, url in ("--etcd", "http://me:hunter2@127.0.0.1:1"), ("--postgres", "postgres://me:hunter2@127.0.0.1:1/x"), ("--checkpoints", "http://me:hunter2@127.0.0.1:1/x"):
            ended = subprocess.run(["timeout", "5", BINARIES / "tarn", "run", "--dir", f"{folder}/{flag}", flag, url, "--", UNRULY], capture_output=True, text=True)
            if "hunter2" in ended.stdout + ended.stderr + sh(f"cat {folder}/{flag}/*.log", check=False):
                yield f"the password in {flag} is shown"
        sh(f"{BINARIES}/tarn certs {folder}/ours; {BINARIES}/tarn certs {folder}/theirs")
        tokens = {name: Path(f"{folder}/ours/{name}-token").read_text().strip() for name in ("admin", "read")}
        admin, reader = ({"Authorization": f"Bearer {it}"} for it in tokens.values())
        environment = {"TARN_TLS": f"{folder}/ours", "TARN_ADMIN_TOKEN": tokens["admin"], "TARN_READ_TOKEN": tokens["read"]}
        with launched(UNRULY, "--silence", "2s", headers=admin, environment=environment) as run:
            yield from check_tokens(admin, reader)
            yield from check_certificates(f"{folder}/theirs")
            shown = "".join(fetch("GET", it, headers=admin)[1] for it in ("/status", "/metrics", "/history", "/")) + sh(f"cat {run}/*.log {run}/run/*.log")
            yield from (f"the {name} token is shown" for name, token in tokens.items() if token in shown)
            if status(admin)["takeovers"] or status(admin)["state"] != "running" or len(fetch("GET", "/streams/in/messages", headers=reader)[1].splitlines()) != 1:
                yield "a stranger changed the job"


def check_tokens(admin, reader):
    changes = ["/streams/in/messages", "/state", *(f"/admin/{it}" for it in ("stop", "cancel", "checkpoint", "recover", "scale/1", "drain/worker-1"))]
    for headers in {}, {"Authorization": "Bearer wrong"}, reader:
        requests = [("POST", it) for it in changes] + [("GET", it) for it in ("/status", "/metrics", "/history", "/streams/out/messages")] * (headers is not reader)
        yield from (f"{method} {path} was let in" for method, path in requests if fetch(method, path, '{"value": 1}', headers)[0] not in (401, 403))
    idle = [socket.create_connection(("127.0.0.1", 7070)) for _ in range(900)]
    if send("in", [[1, "", 0]], admin) != 200:
        yield f"{len(idle)} idle connections keep the admin out"


def check_certificates(foreign):
    """Each port that speaks TLS must end a connection that has no certificate, or another job's."""
    refusals = 0
    for port in re.findall(r"127\.0\.0\.1:(\d+)\s", sh("ss -Hltn")):
        for has_certificate in False, True:
            context = ssl._create_unverified_context()
            has_certificate and context.load_cert_chain(f"{foreign}/tls.crt", f"{foreign}/tls.key")
            try:
                with context.wrap_socket(socket.create_connection(("127.0.0.1", int(port)), 5)) as connection:
                    if connection.recv(1):
                        yield f"port {port} spoke to a stranger"
            except OSError as error:
                refusals += "ALERT" in str(error)
    print(f"    {refusals} connections were ended with a TLS alert")
    if refusals < 6:
        yield "the workers' ports did not refuse strangers' certificates"


breaches = []
for check in p11_hidden_clock, p50_security, p36_unruly, p30_registry:
    if re.search("|".join(sys.argv[1:]), check.__name__):
        breaches += (found := list(check()))
        print(f"{check.__name__}: {found[:5] or 'held'}")
sys.exit(bool(breaches))
