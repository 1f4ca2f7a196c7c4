"""Open bugs of `tarn recover` and certificates; see docs/known-issues.md."""

import shutil
import subprocess
from pathlib import Path

from known_issues import expect, known_issue, launch, settled, stop
from support import PROGRAMS, wait_for
from test_sources_read_again import COUNTS, RARELY, lose_part


@known_issue("tools-604")
def test_a_reorder_that_recover_has_emptied_goes_on(tmp_path: Path) -> None:
    code = """
job = tarn.Job("order")
numbers = job.source("in", int).key_by(lambda _: 0)
numbers.sink("arrived")
numbers.reorder(lambda it: it, first=1, name="turns").sink("out")"""
    with launch(tmp_path, code, RARELY) as job:
        job.await_protection()
        job.send("in", 1)
        job.values("out", 1)
        # A record that was still in flight could be repeated, and would give the reorder its first number.
        stop(job)
    lose_part(tmp_path, 1)
    with launch(tmp_path, code, RARELY) as job:
        assert "cannot restore the state of task 1" in settled(job)
        assert "next number" in job.tarn("recover", "--yes")
        job.send("in", 2)
        wait_for(lambda: 2 in job.values("arrived", 2))
        # It is complete only once all earlier output has been committed.
        job.tarn("savepoint", str(tmp_path / "after"))
        expect(job.values("out", 1), [1, 2], symptom=[1])


@known_issue("tools-606")
def test_a_renewed_certificate_that_the_jobs_own_authority_refuses_is_not_taken(tmp_path: Path) -> None:
    for folder in "certs", "other":
        subprocess.run([PROGRAMS / "tarn", "certs", tmp_path / folder], check=True)
    (tmp_path / "link").symlink_to("certs")
    with launch(tmp_path, COUNTS, "--tls=link") as job:
        job.await_protection()
        log = tmp_path / "tarn-data/worker-1.log"
        # One link is moved, as Kubernetes does, so no process sees half of the change.
        shutil.copy(tmp_path / "certs/ca.crt", tmp_path / "other")
        (tmp_path / "next").symlink_to("other")
        (tmp_path / "next").replace(tmp_path / "link")
        words = wait_for(lambda: [it for it in ("keep to the old", "use the renewed") if it in log.read_text()])
        expect(words, ["keep to the old"], symptom=["use the renewed"])
