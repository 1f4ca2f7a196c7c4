"""An erasure does not overflow a worker's disk."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from known_issues import script
from support import PATIENCE_S, Launcher, wait_for

ROWS = """
import hashlib

class Row(tarn.State):
    ballast: bytes = b""

def fill(key: int, row: Row) -> int:
    row.ballast = hashlib.shake_128(b"%d" % key).digest(50_000)
    return key

job = tarn.Job("rows")
job.source("in", int).key_by(lambda it: it).process(fill).sink("out")
"""
KEYS = 400


def mount(*words: object) -> None:
    subprocess.run(["mount", *map(str, words)], check=True)


@pytest.mark.skipif(os.geteuid() != 0 or os.environ.get("SKIP_CLUSTER") == "1", reason="it mounts a file system")
def test_an_erasure_waits_for_room_to_rewrite_the_files(tmp_path: Path) -> None:
    disk = tmp_path / "tarn-data/worker-1"
    disk.mkdir(parents=True)
    mount("-t", "tmpfs", "-o", "size=300M", "tmpfs", disk)
    flags = ["--disk-reserve=1MiB", "--silence=2s", "--parallelism=1", "--tolerate=0", "--checkpoint-interval=1h"]
    try:
        with Launcher(tmp_path, script(tmp_path, ROWS), flags=flags, workers=1) as job:
            job.await_protection()
            job.send("in", *range(KEYS))
            job.values("out", KEYS)
            job.tarn("checkpoint")
            # The reserve is 32 MiB and half of the 20 MB of rows. That leaves room for only two thirds of them.
            space = os.statvfs(disk)
            (disk / "filler").write_bytes(bytes(space.f_bavail * space.f_frsize - (55 << 20)))
            wait_for(lambda: "disk space" in str(job.status().get("warnings")))
            words = [
                shutil.which("timeout") or "timeout",
                str(2 * PATIENCE_S),
                "tarn",
                "erase",
                "--stages=fill",
                "--key=1",
            ]
            erasure = subprocess.Popen(words, env=job.variables, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
            assert erasure.stdout and any(b"waiting for room" in line for line in erasure.stdout)
            (disk / "filler").unlink()
            erasure.communicate(timeout=PATIENCE_S)
            assert (erasure.returncode, job.status()["rollbacks"]) == (0, 0)
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
