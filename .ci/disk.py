"""Checks that a run has room on the disk, and watches how much it takes."""

import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from steps import ROOT

GB = 10**9
# What a run in a fresh clone may take, and the part of it that the tests' own files take.
WHOLE_RUN_BYTES = 16 * GB
SCRATCH_BYTES = 4 * GB
SCRATCH = Path(tempfile.gettempdir())


def check_room() -> None:
    """A full disk would otherwise show much later, as failures that look like Tarn's."""
    sizes = subprocess.run(["du", "--summarize", "--block-size=1", ROOT / "target"], capture_output=True).stdout
    built_bytes = int(sizes.split()[0]) if sizes else 0
    for folder, needed in [(ROOT, max(WHOLE_RUN_BYTES - built_bytes, SCRATCH_BYTES)), (SCRATCH, SCRATCH_BYTES)]:
        if (free := shutil.disk_usage(folder).free) < needed:
            sys.exit(f"the disk of {folder} has {free / GB:.1f} GB free, and the tests need {needed / GB:.1f} GB")


class Watch:
    """Measures whole file systems, so that downloads, packages and caches count too."""

    def __init__(self) -> None:
        folders = [folder for folder in (ROOT, SCRATCH, Path.home(), Path("/usr")) if folder.exists()]
        self.folders = list({folder.stat().st_dev: folder for folder in folders}.values())
        self.first_bytes = self.most_bytes = self.used_bytes()
        threading.Thread(target=self.watch, daemon=True).start()

    def used_bytes(self) -> int:
        return sum(shutil.disk_usage(folder).used for folder in self.folders)

    def watch(self) -> None:
        while True:
            self.most_bytes = max(self.most_bytes, self.used_bytes())
            time.sleep(0.5)

    def peak_gb(self) -> float:
        return (self.most_bytes - self.first_bytes) / GB
