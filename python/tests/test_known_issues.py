"""Open bugs; see docs/known-issues.md."""

from pathlib import Path

import pytest
from support import EXAMPLES, Launcher


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an erasure counts the keys that it was given")
def test_an_erasure_does_not_claim_keys_that_it_did_not_find(tmp_path: Path) -> None:
    keys = tmp_path / "keys.csv"
    keys.write_text("ann\nSmith Bob\n")
    with Launcher(tmp_path, EXAMPLES / "cards.py", flags=["--disk-reserve", "1MiB", "--silence", "10s"]) as launcher:
        launcher.await_protection()
        launcher.send("payments", {"card": "ann", "cents": 1}, {"card": "Smith, Bob", "cents": 1})
        launcher.values("verdicts", 2)
        assert "erased 2 keys" not in launcher.tarn("erase", "--keys-from", str(keys), "--all-stages", "--state-only")
