"""Heavy rounds of Loom in which savepoints are taken under faults, and the job starts again from some of them."""

import json
import random
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import faults
from heavy import HeavyRound, Settings
from rounds import Round
from world import BINARIES, PYTHON_LOOM, wait_for

PRINT_ROWS = "import json, sys, pyarrow.parquet as it; print(json.dumps(it.read_table(sys.argv[1]).to_pylist()))"


def save(run: Round, draw: random.Random, *flags: str) -> Path | None:
    """One attempt, which a fault may spoil."""
    folder = Path(run.folder) / f"savepoint-{draw.randrange(10**9)}"
    run.tell(f"tarn savepoint {folder.name} {flags}")
    is_done, said = run.job.command("savepoint", folder, *flags, seconds=40)
    run.tell(f"{folder.name}: {is_done}, {said}")
    return folder if is_done else None


def take_savepoint(run: Round, draw: random.Random) -> None:
    if draw.random() < 0.6:
        run.strike(draw.choice(run.QUICK), random.Random(draw.random()))
    save(run, draw)


def start_from_savepoint(run: Round, draw: random.Random) -> None:
    """Stops the job with a savepoint, and starts it from that at any parallelism. No output may be repeated."""
    with faults.free(run.operator) as is_free:
        folder = None
        while is_free and not folder and not run.is_out_of_patience():
            run.aim(draw, "stopping")
            folder = save(run, draw, "--stop")
        if not folder:
            return
        job, parallelism, settings = run.job, draw.randint(1, 7), list(run.job.settings)
        # If all its workers have been restarted, the job has begun again by itself, and has later output.
        with job.down(job.workers()):
            time.sleep(2)
            if not wait_for(lambda: job.status().get("state") == "stopped", 5):
                return
            run.tell(f"starting from {folder.name} at parallelism {parallelism}")
            job.consent_id = None
            job.settings[:0] = ["--from", str(folder), "--tarn-command", str(BINARIES / "tarn")]
            faults.replace_all(run, parallelism)
        if consent_id := run.wait_out(lambda: job.consent_id, "the job to ask for consent"):
            job.settings[:0] = ["--go-back", consent_id]
            faults.replace_all(run, parallelism)
            run.aim(draw, "reshaping")
            has_started = run.wait_out(lambda: job.status().get("state") == "running", "a start from a savepoint")
            run.tally["starts from savepoints"] += bool(has_started)
        job.settings[:] = settings


class SavepointRound(HeavyRound):
    MODE, keeps_every_step = "savepoints", False
    FAULTS = HeavyRound.FAULTS | {it.__name__: (it, 25, "operations") for it in (take_savepoint, start_from_savepoint)}

    def adjust(self, it: Settings, flags: Settings) -> None:
        super().adjust(it, flags)
        it |= {"job": "loom", "rate": 1_000}
        flags["memory"] = "32MiB" if it["ballast"] else "256MiB"

    def judge(self, inputs: list[bytes]) -> Iterator[str]:
        yield from super().judge(inputs)
        links = [json.loads(value) for value in self.load.output()["links"]]
        places = {
            (thread["key"], side, thread["seq"]): (f"read-{side}", str(partition), offset)
            for side in self.load.INPUTS
            for partition, messages in self.load.read(side).items()
            for offset, value in messages
            if not value.startswith(b"not") and (thread := json.loads(value))
        }
        for manifest in self.folder.glob("savepoint-*/manifest.json"):
            self.tally["savepoints"] += 1
            yield from (f"savepoint: {manifest.parent.name} {it}" for it in compare(manifest, links, places))


def compare(manifest: Path, links: list[Any], places: dict[Any, tuple[str, str, int]]) -> Iterator[str]:
    """Each saved chain is a point on the committed one, and has exactly the inputs before the saved offsets."""
    sources, table = json.loads(manifest.read_text())["job"]["inputs"], manifest.parent / "spin/values"
    rows = json.loads(subprocess.check_output([PYTHON_LOOM[0], "-c", PRINT_ROWS, table])) if table.exists() else []
    sums = {(it["knot"]["lane"], it["knot"]["n"]): it["knot"]["sum"] for it in links}
    if strays := [row for row in rows if sums.get((row["key"], row["length"])) != row["sum"]]:
        yield f"has {len(strays)} chains that the output never had, such as {strays[0]}"
    lengths = {row["key"]: row["length"] for row in rows}
    for link in links:
        if thread := link["thread"]:
            source, partition, offset = places[thread["key"], thread["side"], thread["seq"]]
            was_read = offset < sources.get(source, {}).get("partitions", {}).get(partition, {}).get("offset", 0)
            if was_read != (link["knot"]["n"] <= lengths.get(thread["key"], 0)):
                yield f"has state and offsets that disagree about offset {offset} of {source}, partition {partition}"
                return
