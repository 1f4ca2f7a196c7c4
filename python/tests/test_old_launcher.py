"""Commands do not rely on a `tarn run` from before stored format 24, which stays through an upgrade."""

import json
import os
import subprocess
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
from known_issues import launch
from support import PROGRAMS


@pytest.fixture(scope="module")
def url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    """It has a real job's status, lacks the later routes, and says that any order is done."""

    class OldLauncher(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.answer(200, job.status())

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"] or 0))
            if self.path == "/admin/launcher":
                return self.answer(404, {"error": "nothing is at /admin/launcher; there are /metrics and /streams"})
            self.answer(200, {"done": True, "message": "done"})

        def answer(self, code: int, document: object) -> None:
            self.send_response(code)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(document).encode())

    code = 'job = tarn.Job("old")\njob.source("in", int).sink("out")'
    with launch(tmp_path_factory.mktemp("old"), code) as job, HTTPServer(("127.0.0.1", 0), OldLauncher) as server:
        job.await_protection()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def tarn(url: str, folder: Path, words: str) -> subprocess.CompletedProcess[str]:
    variables = os.environ | {"TARN_URL": url, "PYTHONPATH": ""}
    return subprocess.run(
        [PROGRAMS / "tarn", *words.split()], cwd=folder, env=variables, capture_output=True, text=True
    )


def test_an_upgrade_that_could_run_the_old_script_is_refused(url: str, tmp_path: Path) -> None:
    (tmp_path / "job.py").touch()
    done = tarn(url, tmp_path, "upgrade --dir . -- python ./job.py")
    assert done.returncode == 1 and "run `tarn stop`" in done.stderr
    assert not list(tmp_path.glob("upgrade-*.json"))


def test_an_erasure_does_not_vouch_for_retired_workers(url: str, tmp_path: Path) -> None:
    done = tarn(url, tmp_path, "erase --all-stages --key a")
    assert done.returncode == 1 and "retired workers may still have the keys" in done.stderr
