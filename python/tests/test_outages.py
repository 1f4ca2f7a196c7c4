"""What goes on while a store is away."""

import subprocess
from pathlib import Path

from known_issues import launch
from support import SERVERS, server

LOOKUPS = """
async def charge(number: int, key: str) -> bool:
    return True
job = tarn.Job("charges")
numbers = job.source("in", int).flat_map(lambda it: [it]).key_by(lambda it: it)
numbers.lookup(charge, ask=lambda it: it, finish=lambda it, _: it, id=int).sink("charged")
"""


def test_a_call_that_may_write_is_made_while_etcd_is_away(tmp_path: Path) -> None:
    with server("etcd", tmp_path / "etcd", 29860) as etcd, launch(tmp_path, LOOKUPS, f"--etcd={etcd}") as job:
        job.await_protection()
        job.send("in", 1)
        assert job.values("charged", 1) == [1]
        subprocess.run([SERVERS, "kill", "etcd", "--dir", tmp_path / "etcd"], check=True)
        job.send("in", 2)
        # No other output has the sink commit anything.
        assert job.values("charged", 2) == [1, 2]
