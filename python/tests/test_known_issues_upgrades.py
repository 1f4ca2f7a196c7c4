"""Open bugs in upgrades, imports, recovery and the console; see docs/known-issues.md."""

import json
import urllib.request
from pathlib import Path

from known_issues import expect, known_issue, launch
from support import wait_for

SHARES = """
def share(it):
    return 100 // it
job = tarn.Job("shares", dead_letters="failed")
job.source("in", int).key_by(lambda it: it).map(share).sink("out")
"""


@known_issue("console-2")
def test_the_console_shows_a_numeric_key_as_it_is(tmp_path: Path) -> None:
    with launch(tmp_path, SHARES) as job:

        def shown() -> set[str]:
            job.send("in", 7)
            with urllib.request.urlopen(f"{job.variables['TARN_URL']}/history") as answer:
                return {it["key"] for it in json.load(answer)["output"]}

        job.await_protection()
        expect(wait_for(shown), {"7"}, symptom={str(7 << 56)})
