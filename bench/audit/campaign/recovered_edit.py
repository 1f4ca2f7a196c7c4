#!/usr/bin/env python3
"""An edit that says "done" must outlast the loss of every worker's disk and of the ledger.

A rollback repeats an edit from the ledger, so only `tarn recover` shows whether a checkpoint had it."""

import json
import shutil
import sys
import tempfile
import time
from pathlib import Path

from job import Cluster
from world import BINARIES, Node, Stores, enter_sandbox, sh, wait_for

ERA = 918273645


def start(folder: Path, stores: Stores) -> Cluster:
    """Abacus, with no checkpoints but those that an edit asks for."""
    stores.make_topics(["left", "right", "moves", "failed"], 2)
    layout = [(Node("na"), "worker", 0), (Node("nb"), "worker", 0), (Node("nx"), "coordinator", 0)]
    settings = ["--workers", "2", "--kafka", stores.kafka, "--etcd", stores.etcd]
    settings += ["--checkpoints", f"{stores.bucket}/job", "--checkpoint-interval", "1h"]
    return Cluster(folder, layout, lambda _: [BINARIES / "abacus"], settings, 2, True, print)


def state_after_the_loss(job: Cluster, stores: Stores) -> str:
    def runs() -> bool:
        return bool(job.status().get("state") == "running")

    assert wait_for(runs, 90), "the job did not start"
    assert job.command("state", "set", "chain", "1", json.dumps({"era": ERA, "n": 0, "sum": 0}))[0]
    with job.down(job.processes):
        [ledger] = [name for name in stores.admin.list_topics(timeout=10).topics if name.endswith("-ledger")]
        stores.admin.delete_topics([ledger])[ledger].result()
        for worker in job.workers():
            shutil.rmtree(worker.dir)
        time.sleep(1.1)  # Until the last status is stale.
    assert wait_for(lambda: runs() or job.failure, 90), "the job did not come back"
    url = f"--url http://{job.urls[0]}"
    if job.failure:
        print(job.failure, sh(f"{BINARIES}/tarn recover --yes {url}"))
        assert wait_for(runs, 90), "the job did not recover"
    return str(sh(f"{BINARIES}/tarn state chain 1 {url} 2>&1", check=False))


def main() -> None:
    enter_sandbox()
    with tempfile.TemporaryDirectory(prefix="tarn-case-", ignore_cleanup_errors=True) as scratch:
        folder = Path(scratch)
        folder.chmod(0o755)
        stores = Stores(folder / "stores", 1, postgres=False)
        job = start(folder, stores)
        shown = state_after_the_loss(job, stores)
        job.stop()
    print("held" if str(ERA) in shown else f"BROKEN: the edit was done, but now the key has {shown}")
    sys.exit(str(ERA) not in shown)


if __name__ == "__main__":
    main()
