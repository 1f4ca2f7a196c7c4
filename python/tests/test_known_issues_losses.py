"""Open ways to lose data, and open holes; see docs/known-issues.md."""

import shutil
import subprocess
from pathlib import Path

import pytest
from known_issues import expect, known_issue, launch, settled, stop

COUNTS = """
class Total(tarn.State):
    count: int = 0

def count(_: int, total: Total) -> int:
    total.count += 1
    return total.count

job = tarn.Job("payments")
job.source("cards", int).key_by(lambda it: it).process(count, name="card").sink("of-cards")
job.source("terminals", int).key_by(lambda it: it).process(count, name="terminal").sink("of-terminals")
"""


@known_issue("erase-all")
def test_erasing_a_card_that_has_no_state_from_all_stages_spares_a_terminal_with_its_number(tmp_path: Path) -> None:
    with launch(tmp_path, COUNTS) as job:
        job.await_protection()
        job.send("terminals", 4000)
        job.values("of-terminals", 1)
        subprocess.run(["tarn", "erase", "--key=4000", "--all-stages", "--state-only"], env=job.variables)
        job.send("terminals", 4000)
        expect(job.values("of-terminals", 2), [1, 2], symptom=[1, 1])


@pytest.mark.parametrize(
    "stores",
    [pytest.param(1, marks=known_issue("damage-unseen")), pytest.param(2, marks=known_issue("one-store-lost"))],
)
def test_a_job_outlasts_the_loss_of_its_disks_after_harm_to_one_store(tmp_path: Path, stores: int) -> None:
    folders = [tmp_path / f"store-{number}" for number in range(stores)]
    flag = "--checkpoints=" + ",".join(map(str, folders))
    with launch(tmp_path, COUNTS, flag) as job:
        job.await_protection()
        job.send("cards", *(it * 7919**3 for it in range(5000)))
        job.values("of-cards", 5000)
        stop(job)
    for path in folders[-1].glob("*/*/parts/*" if stores > 1 else "*/*/files/*/*"):
        path.write_bytes(path.read_bytes()[::-1])
    for disk in tmp_path.glob("tarn-data/worker-?"):
        shutil.rmtree(disk)
    with launch(tmp_path, COUNTS, flag) as job:
        why = settled(job)
        expect("lost" if "cannot restore" in why else why, "", symptom="lost")
