"""What goes on while a store is away."""

import subprocess
import time
from pathlib import Path

from known_issues import expect, known_issue, launch
from support import SERVERS, server

LOOKUPS = """
async def price(number: int) -> bool:
    return True
async def charge(number: int, key: str) -> bool:
    open(f"charged-{number}", "w").close()
    return True
job = tarn.Job("charges")
numbers = job.source("in", int).flat_map(lambda it: [it]).key_by(lambda it: it)
numbers.lookup(price, ask=lambda it: it, finish=lambda it, _: it).sink("priced")
numbers.lookup(charge, ask=lambda it: it, finish=lambda it, _: it).sink("charged")
"""


@known_issue("record-401")
def test_a_call_that_may_write_is_made_while_etcd_is_away(tmp_path: Path) -> None:
    with server("etcd", tmp_path / "etcd", 29860) as etcd, launch(tmp_path, LOOKUPS, f"--etcd={etcd}") as job:
        job.await_protection()
        job.send("in", 1)
        assert job.values("charged", 1) == [1]
        subprocess.run([SERVERS, "kill", "etcd", "--dir", tmp_path / "etcd"], check=True)
        job.send("in", 2)
        assert job.values("priced", 2) == [1, 2]
        # That is ten times what a call waits for its cut.
        time.sleep(2)
        expect((tmp_path / "charged-2").exists(), True, symptom=False)
