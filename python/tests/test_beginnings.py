"""What an import or an upgrade decides holds for that act alone, and means what it meant where it was typed."""

import contextlib
import http.server
import json
import queue
import sys
import threading
from pathlib import Path

import pandas as pd
from support import JOBS, PATIENCE_S, Launcher

LIMIT = '{"key": "a", "value": 100}'
FEES = """
import tarn
from fees import FEE

job = tarn.Job("fees", version={0})
job.source("payments", int).map(lambda cents: cents * {0} + FEE).sink("out")
job.main()
"""
CHARGES = """
import tarn

job = tarn.Job("charges")
job.source("payments", int).key_by(lambda cents: cents).lookup(
    tarn.Http("http://127.0.0.1:{}", str),
    ask=lambda cents: tarn.Request.post("charge", json=cents),
    finish=lambda cents, _: cents,
    timeout=600,
    name="charge",
).sink("out")
job.main()
"""


def start(folder: Path, flags: str, *words: object) -> Launcher:
    return Launcher(folder, *words, flags=["--disk-reserve", "1MiB", *flags.split()])


def pay(launcher: Launcher, count: int) -> set[str]:
    launcher.await_protection()
    launcher.send("payments", "a")
    return set(map(json.loads, launcher.values("out", count)))


def test_a_start_for_all_streams_does_not_leave_a_table_empty(tmp_path: Path) -> None:
    with start(tmp_path, "", JOBS / "limited.py", "--limits") as launcher:
        launcher.await_protection()
        launcher.tarn("send", "limits", input=LIMIT)
        assert len(pay(launcher, 1)) == 1
        launcher.tarn("stop")
        launcher.process.wait()
    pd.DataFrame({"key": ["a"], "count": [10]}).to_parquet(tmp_path / "totals.parquet")
    flags = "--import totals=totals.parquet --start-at latest --yes"
    with start(tmp_path, flags, JOBS / "limited.py", "--limits") as launcher:
        assert "a 11 of 100" in pay(launcher, 2)


def test_nor_one_that_a_later_upgrade_adds(tmp_path: Path) -> None:
    pd.DataFrame({"key": ["a"], "count": [10]}).to_parquet(tmp_path / "totals.parquet")
    with start(tmp_path, "--import totals=totals.parquet --start-at latest", JOBS / "limited.py") as launcher:
        assert pay(launcher, 1) == {"a 11"}
        launcher.tarn("send", "limits", input=LIMIT)
        launcher.tarn("upgrade", f"--dir={tmp_path}/tarn-data", "--", "python", str(JOBS / "limited.py"), "--limits")
        assert pay(launcher, 2) == {"a 11", "a 12 of 100"}


def test_an_upgrade_runs_the_script_and_the_modules_that_its_own_shell_would(tmp_path: Path) -> None:
    release, library = tmp_path / "release", tmp_path / "library"
    for number, (scripts, modules) in enumerate([(tmp_path, tmp_path), (release, library)], 1):
        for file, text in (scripts / "job.py", FEES.format(number)), (modules / "fees.py", f"FEE = {number}"):
            file.parent.mkdir(exist_ok=True)
            file.write_text(text)
    (library / "new-python").write_text(f'#!/bin/sh\nexec {sys.executable} "$@"')
    (library / "new-python").chmod(0o755)
    with start(tmp_path, "", "job.py") as launcher, contextlib.chdir(release):
        launcher.await_protection()
        launcher.variables |= {"PYTHONPATH": "../library", "PATH": f"{library}:{launcher.variables['PATH']}"}
        launcher.tarn("upgrade", "--dir=../tarn-data", "--parallelism=2", "--", "new-python", "job.py")
        launcher.send("payments", 100)
        assert launcher.values("out", 1) == [202]


def test_a_call_keeps_its_id_through_a_move_but_not_in_a_shadow(tmp_path: Path) -> None:
    keys: queue.Queue[str] = queue.Queue()

    class Silent(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            keys.put(self.headers["idempotency-key"])
            self.rfile.read()

    def next_key(launcher: Launcher) -> str:
        launcher.await_protection()
        return keys.get(timeout=PATIENCE_S)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Silent) as service:
        threading.Thread(target=service.serve_forever, daemon=True).start()
        (tmp_path / "job.py").write_text(CHARGES.format(service.server_port))
        with start(tmp_path, "", "job.py") as launcher:
            launcher.await_protection()
            launcher.send("payments", 100)
            first = next_key(launcher)
            launcher.tarn("savepoint", str(tmp_path / "saved"))
        for flags, is_same in ("--dir moved", True), ("--dir shadow --job-name shadow --allow-writes charge", False):
            keys = queue.Queue()
            with start(tmp_path, f"--from saved {flags}", "job.py") as launcher:
                assert (next_key(launcher) == first) == is_same
        service.shutdown()
