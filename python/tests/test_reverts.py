"""`tarn upgrade --revert-if` on a Python job, and an upgrade that is called off."""

from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from support import JOBS, PATIENCE_S, Launcher, wait_for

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


def test_a_trial_is_refused_if_the_old_models_file_has_been_overwritten(tmp_path: Path) -> None:
    (model := tmp_path / "model.json").write_text('{"weight": 1}')
    with Launcher(tmp_path, JOBS / "weighed.py", model, flags=["--disk-reserve", "1MiB"]) as launcher:
        logic = launcher.await_protection()["logic"]
        model.write_text('{"weight": 2}')
        flags = ["--dir", str(tmp_path / "tarn-data"), "--revert-if", "dead-letters > 0%", "--watch", "1s"]
        with pytest.raises(AssertionError, match="model's file has been overwritten"):
            launcher.tarn("upgrade", *flags, "--", "python", str(JOBS / "weighed.py"), str(model))
        assert launcher.await_protection()["logic"] == logic


def test_a_job_that_is_stopped_while_an_upgrade_is_checked_stays_stopped(tmp_path: Path) -> None:
    script, gate = tmp_path / "scores.py", tmp_path / "gate"
    script.write_text(SCRIPT.format(version=1, divisor=10))
    slow = f"import os, time\nopen('{gate}-reached', 'w')\nwhile not os.path.exists('{gate}'): time.sleep(0.01)"
    with Launcher(tmp_path, script, flags=["--disk-reserve", "1MiB"]) as launcher, ThreadPoolExecutor() as threads:
        launcher.await_protection()
        script.write_text(slow + SCRIPT.format(version=2, divisor=5))
        threads.submit(launcher.tarn, "upgrade", "--dir", str(tmp_path / "tarn-data"), "--", "python", str(script))
        wait_for(Path(f"{gate}-reached").exists)
        launcher.tarn("stop")
        gate.touch()
        assert launcher.process.wait(PATIENCE_S) == 0
        assert "the job has been stopped meanwhile" in launcher.log.read_text()
