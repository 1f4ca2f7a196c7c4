"""What a job's files must not give away: erased keys, and the secret behind `os.urandom`."""

import shutil
from pathlib import Path

from support import EXAMPLES, JOBS, Launcher

FLAGS = ["--disk-reserve", "1MiB", "--silence", "10s"]


def files_with(text: bytes, folder: Path) -> list[Path]:
    """Among the checkpoints and the workers' files."""
    files = [*folder.glob("tarn-data/checkpoints/**/*"), *folder.glob("tarn-data/worker-*/**/*")]
    assert files
    return [it for it in files if it.is_file() and text in it.read_bytes()]


def stop(launcher: Launcher) -> None:
    launcher.tarn("stop")
    launcher.process.wait()


def test_an_erasure_does_not_claim_keys_that_it_did_not_find(tmp_path: Path) -> None:
    keys = tmp_path / "keys.csv"
    keys.write_text("ann\nSmith Bob\n")
    with Launcher(tmp_path, EXAMPLES / "cards.py", flags=FLAGS) as launcher:
        launcher.await_protection()
        launcher.send("payments", {"card": "ann", "cents": 1}, {"card": "Smith, Bob", "cents": 1})
        launcher.values("verdicts", 2)
        said = launcher.tarn("erase", "--keys-from", str(keys), "--all-stages", "--state-only")
        assert "erased 2 keys" not in said and 'erased "ann" from' in said and 'no stage had "Smith Bob"' in said


def test_an_erased_key_is_not_left_in_a_stage_that_was_discarded(tmp_path: Path) -> None:
    card = "Zq7Xw9Jk3Vb5Np1Ym8Rt"
    with Launcher(tmp_path, JOBS / "addresses.py", flags=FLAGS) as launcher:
        launcher.await_protection()
        launcher.send("in", f'"{card}"', '"another"')
        launcher.values("out", 4)
        second = shutil.copy(JOBS / "addresses.py", tmp_path / "second.py")
        launcher.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--", "python", str(second))
        assert launcher.tarn("erase", "--key", card, "--all-stages").startswith("done")
        launcher.send("in", '"another"')
        assert 2 in launcher.values("out", 5)
        stop(launcher)
    assert files_with(b"another", tmp_path) and not files_with(card.encode(), tmp_path)


def test_a_checkpoint_has_no_secret_that_was_or_will_be_used(tmp_path: Path) -> None:
    with Launcher(tmp_path, JOBS / "nonces.py", flags=[*FLAGS, "--parallelism", "1"]) as launcher:
        launcher.await_protection()
        for count in (1, 2):
            launcher.send("in", count)
            secrets = {bytes.fromhex(secret) for _, secret in launcher.values("out", count)}
            launcher.tarn("checkpoint")
        stop(launcher)
    assert len(secrets) == 2 and bytes(32) not in secrets
    assert not any(files_with(secret, tmp_path) for secret in secrets)
