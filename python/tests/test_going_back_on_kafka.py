"""Going back to a savepoint on Kafka reads nothing that was skipped, and is refused on other brokers."""

import json
import subprocess
from pathlib import Path

from known_issues import launch, settled, stop
from support import SERVERS, server, wait_for
from test_imports import create_input, produce
from test_sources_read_again import CHARGES, COUNTS, save_and_stop

ORDERS = CHARGES.replace('"in"', '"orders"')
REFUNDS = f"""{ORDERS}
refunds = job.source("in", tarn.Text()).key_by(lambda _: 0)
refunds.lookup(bank, ask=lambda it: it, finish=lambda _, it: it, name="pay").sink("refunded")"""


def paid_until(folder: Path, last: str) -> set[str]:
    def read() -> set[str] | None:
        lines = (folder / "bank").read_text().split("\n")[:-1]
        return paid if last in (paid := {json.loads(line)[0] for line in lines}) else None

    return wait_for(read)


def test_going_back_reads_nothing_from_before_the_start_that_an_import_gave_a_source(tmp_path: Path) -> None:
    (tmp_path / "bank").touch()
    with server("kafka", tmp_path / "kafka", 29670, "--heap", "256m") as kafka:
        store = f"--kafka={kafka}"
        create_input(kafka)
        subprocess.run(
            [SERVERS, "tool", "TopicCommand", "--bootstrap-server", kafka, "--create", "--topic=orders"], check=True
        )
        produce(kafka, "skipped")
        with launch(tmp_path, ORDERS, store) as job:
            job.await_protection()
            job.tarn("savepoint", str(tmp_path / "sunday"))
            save_and_stop(job, "monday")
        with launch(tmp_path, REFUNDS, store, "--from=monday", "--start-at=in=latest", "--yes") as job:
            job.await_protection()
            produce(kafka, "first")
            assert paid_until(tmp_path, "first") == {"first"}
            stop(job)
        with launch(tmp_path, REFUNDS, store, "--from=sunday", "--yes") as job:
            assert settled(job) == ""
            # All three are in one partition and have one key, so they are paid in order.
            produce(kafka, "last")
            assert paid_until(tmp_path, "last") == {"first", "last"}


def test_a_move_to_another_kafka_with_the_same_control_store_is_refused(tmp_path: Path) -> None:
    with (
        server("kafka", tmp_path / "old", 29680, "--heap", "256m") as old,
        server("kafka", tmp_path / "new", 29690, "--heap", "256m") as new,
    ):
        create_input(old)
        create_input(new)
        with launch(tmp_path, COUNTS, f"--kafka={old}") as job:
            job.await_protection()
            produce(old, "a")
            wait_for(lambda: '"count":1' in job.tarn("state", "count", "a"))
            save_and_stop(job, "monday")
        with launch(tmp_path, COUNTS, f"--kafka={new}", "--from=monday", "--start-at=earliest", "--yes") as job:
            why = settled(job)
            assert "Nothing has been changed" in why and "new control store" in why
        with launch(tmp_path, COUNTS, f"--kafka={old}") as job:
            assert settled(job) == ""
            assert '"count":1' in job.tarn("state", "count", "a")
