"""Heavy rounds of Abacus. It starts from a backfill, has keys set and erased under faults, and must count exactly."""

import json
import random
import subprocess
import time
from collections.abc import Iterator
from typing import Any

import faults
from abacus import HISTORY_ROWS, KEYS, NEW_ROD, Edit, KafkaAbacus, Record
from heavy import HeavyRound, Settings
from world import BINARIES, wait_for


def edit_key(run: "EditRound", draw: random.Random) -> None:
    """Runs the command once, since a second run would be another edit. A rollback may follow "done" at once."""
    url = wait_for(run.job.status, 10).get("url")
    if not url or not run.unedited:
        return
    key, erases = run.unedited.pop(0), draw.random() < 0.4
    rod = NEW_ROD if erases else {"era": draw.randrange(1, 10**9), "n": 0, "sum": draw.randrange(10**9)}
    words = ["state", "set", "chain", str(key), json.dumps(rod)]
    if erases:
        words = ["erase", "--key", str(key), "--stages", "chain"]
    if draw.random() < 0.3:
        run.strike(draw.choice(run.QUICK), random.Random(draw.random()))
    edit = run.load.edits[key] = Edit(rod, time.time())
    run.tell(f"tarn {words}")
    command: list[Any] = ["timeout", "150", BINARIES / "tarn", *words, "--url", f"http://{url}"]
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    run.tell(f"tarn {words}: {ended.returncode}, {(ended.stdout + ended.stderr)[-300:]!r}")
    if ended.returncode == 124:
        run.breaches.append(f"STUCK: tarn {words} did not end")
    if ended.returncode:
        run.tally["edits that were not done"] += 1
        return
    edit.done = time.time()
    run.tally["erasures" if erases else "sets"] += 1
    if draw.random() < 0.25:
        run.note_fault("kill all after an edit")
        faults.kill(run, draw, run.job.workers(), 1, ("kept", "empty", "old"))


def roll_back_to_a_backlog(run: "EditRound", draw: random.Random) -> None:
    """A checkpoint is taken while frames wait for a slow stage, and then it is all that the job has."""
    run.tell("a backlog")
    run.load.slow_beads = dict.fromkeys(run.load.INPUTS, 3000)
    time.sleep(draw.uniform(0.3, 0.8))
    if run.job.command("checkpoint", seconds=30)[0]:
        run.tally["rollbacks after a backlog"] += 1
        faults.kill(run, draw, run.job.workers() + run.job.leader() * draw.randrange(2), 1, ("kept", "empty"))


class EditRound(HeavyRound):
    """Only odd seeds stop and upgrade the job, which starts its counts again."""

    load: KafkaAbacus
    MODE = "edits"
    FAULTS = HeavyRound.FAULTS | {
        it.__name__: (it, weight, "wide") for it, weight in ((edit_key, 150), (roll_back_to_a_backlog, 20))
    }

    def adjust(self, it: Settings, flags: Settings) -> None:
        super().adjust(it, flags)
        it |= {"job": "abacus", "rate": 2_000, "gap": 1}
        if self.seed % 2 == 0:
            it["groups"].remove("operations")

    def begin(self, it: Settings, flags: Settings, program: Any, *surroundings: Any) -> None:
        began_us, self.unedited = int(time.time() - 60) * 10**6, list(range(KEYS))
        history = [
            {"id": row, "key": row % KEYS, "at_us": began_us + row // 7 * 1000, "fails": False, "pad": ""}
            for row in range(HISTORY_ROWS)
        ]
        backfilled = self.backfill(program(1), self.draw.sample(history, HISTORY_ROWS * 9 // 10))
        start = {"from": self.folder / "warm", "tarn-command": BINARIES / "tarn"}
        super().begin(it, start | flags, program, *surroundings)
        del self.job.settings[: 2 * len(start)]  # Later versions go on from the job itself.
        self.load.backfilled, self.load.repeats = backfilled, {"left": history[::2], "right": history[1::2]}

    def backfill(self, program: list[Any], rows: list[Record]) -> list[Record]:
        command: list[Any] = [BINARIES / "tarn", "backfill", "--format", "jsonl", "--save", self.folder / "warm"]
        command += ["--output", f"{self.prefix}moves={self.folder}/moves"]
        command += ["--parallelism", str(self.draw.randint(1, 3))]
        for parity, side in enumerate(("left", "right")):
            file = self.folder / f"{side}.jsonl"
            file.write_text("".join(json.dumps(it) + "\n" for it in rows if it["id"] % 2 == parity))
            command += ["--input", f"{self.prefix}{side}={file}"]
        subprocess.run([*command, "--", *program], check=True)
        moves = [json.loads(line) for it in self.folder.glob("moves/*.jsonl") for line in it.read_text().splitlines()]
        in_order = [it["id"] for it in sorted(moves, key=lambda it: (it["key"], it["rod"]["n"]))]
        if in_order != [it["id"] for it in sorted(rows, key=lambda it: (it["key"], it["at_us"]))]:
            self.breaches.append(f"backfill: its {len(moves)} rows are not the {len(rows)} given, in order of time")
        return moves

    def judge(self, inputs: list[bytes]) -> Iterator[str]:
        yield from super().judge(inputs)
        if self.breaches or self.job.failure or self.tally["stops"] or self.tally["upgrades"]:
            return
        beads = [json.loads(it) for it in inputs]
        due = {"beads": len(beads), "ids": sum(it["id"] for it in beads)}
        due |= {"words": sum(it["word"] for it in self.load.moves()), "letters": sum(it["fails"] for it in beads)}
        self.tally["rounds whose counts were checked"] += 1
        if not wait_for(lambda: self.counts() == due, 20):
            yield f"counts: the status has {self.counts()}, and the clients have {due}"

    def counts(self) -> Record:
        total = next((it["total"] for it in self.job.status().get("stages", []) if it["stage"] == "chain"), None)
        return {**total["counters"], "letters": total["dead_letters"]} if total else {}
