"""`tarn upgrade --revert-if` on a Python job."""

from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from support import Launcher, wait_for

SCRIPT = """
import tarn
job = tarn.Job("scores", version={version}, dead_letters="dead")
job.source("in", int).map(lambda cents: cents // {divisor}, name="score").sink("out")
job.main()
"""


def test_the_old_code_comes_back_though_its_script_has_been_overwritten(tmp_path: Path) -> None:
    script = tmp_path / "scores.py"
    script.write_text(SCRIPT.format(version=1, divisor=10))
    with Launcher(tmp_path, script, flags=["--disk-reserve", "1MiB"]) as launcher, ThreadPoolExecutor() as threads:
        launcher.await_protection()
        script.write_text(SCRIPT.format(version=2, divisor=0))
        flags = ["--dir", str(tmp_path / "tarn-data"), "--revert-if", "dead-letters > 0%"]
        upgrade = threads.submit(launcher.tarn, "upgrade", *flags, "--", "python", str(script))
        while not wait([upgrade], timeout=0.1).done:
            launcher.send("in", 0)
        with pytest.raises(AssertionError, match="the old version is running again"):
            upgrade.result()
        launcher.send("in", 70)
        assert wait_for(lambda: 7 in launcher.values("out", 1))
