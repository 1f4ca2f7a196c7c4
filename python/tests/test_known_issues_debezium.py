"""Open bugs of Debezium's format; see docs/known-issues.md."""

from pathlib import Path

from known_issues import expect, known_issue
from support import wait_for
from test_debezium_erasure import IN_PYTHON, change, launch


@known_issue("an erased row's update")
def test_a_job_outlasts_an_erased_rows_update_that_leaves_out_a_large_column(tmp_path: Path) -> None:
    (tmp_path / "job.py").write_text(IN_PYTHON)
    with launch(tmp_path, "job.py", program="python") as job:
        job.await_protection()
        job.tarn("send", "c", input=change("c", 7, 1))
        job.values("names", 1)
        job.tarn("erase", "--all-stages", "--key=7")
        job.tarn("send", "c", input=change("u", 7, 2, "__debezium_unavailable_value"))

        def outcome() -> str | None:
            if "has left out the large column" in (job.status().get("error") or ""):
                return "failed"
            return "running" if len(job.values("names", 1)) > 1 else None

        expect(wait_for(outcome), "running", symptom="failed")
