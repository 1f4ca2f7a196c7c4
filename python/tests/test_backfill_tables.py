"""A table's folder has old files too. A backfill refuses it wherever it lies, and whichever request the bucket fails."""

import contextlib
import random
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import pytest
from support import JOBS, PROGRAMS

MARKS = {
    "a Delta table": ["_delta_log/00000000000000000000.json"],
    "a Hudi table": [".hoodie/hoodie.properties"],
    "an Iceberg table": ["metadata/v1.metadata.json"],
    "a Paimon table": ["snapshot/snapshot-3", "schema/schema-0"],
    "the output of a Spark stream": ["_spark_metadata/0"],
}
ROWS = ["db/sales/part/1.csv", "db/sales/part/2.csv"]
SPELLINGS = ["db/**/*.csv", "db/sales/*/*.csv", "db/sales/part", "db/sales/part/*.csv", "db/sales/part/1.csv"]
CONTENTS = b"id\n1\n"


class Lake(ThreadingHTTPServer):
    """The bucket `lake`, and a folder of that name with the same files."""

    def __init__(self, keys: list[str]) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.keys, self.requests = sorted(keys), list[str]()
        # Gives an error's code, or nothing, for the prefix that is listed or the key that is read.
        self.refusal: Callable[[str], str] = lambda _: ""
        for key in keys:
            Path("lake", key).parent.mkdir(parents=True, exist_ok=True)
            Path("lake", key).write_bytes(CONTENTS)

    def backfill(self, url: str) -> str:
        """Gives its complaint, if it failed."""
        self.requests.clear()
        variables = {"AWS_ENDPOINT": f"http://127.0.0.1:{self.server_port}", "AWS_REGION": "us-east-1"}
        variables |= {"AWS_ACCESS_KEY_ID": "made-up", "AWS_SECRET_ACCESS_KEY": "made-up"}
        flags = [f"--input=in={url}", f"--output=out=out-{len(list(Path().iterdir()))}", "--parallelism=1"]
        command = [f"{PROGRAMS}/tarn", "backfill", *flags, "--", sys.executable, str(JOBS / "backfilled_cells.py")]
        done = subprocess.run(command, capture_output=True, text=True, env=variables)
        return done.stderr if done.returncode else ""


class Handler(BaseHTTPRequestHandler):
    server: Lake

    def do_GET(self) -> None:
        url, lake = urlsplit(self.path), self.server
        key, prefix = url.path.removeprefix("/lake").lstrip("/"), "".join(parse_qs(url.query).get("prefix", []))
        lake.requests.append(key or prefix)
        if code := lake.refusal(key or prefix):
            status, body = 403, f"<Error><Code>{code}</Code></Error>".encode()
        elif key:
            status, body = (200, CONTENTS) if key in lake.keys else (404, b"<Error><Code>NoSuchKey</Code></Error>")
        else:
            entry = "<Contents><Key>{}</Key><Size>5</Size><LastModified>2024-03-01T00:00:00Z</LastModified></Contents>"
            entries = "".join(entry.format(it) for it in lake.keys if it.startswith(prefix))
            status, body = 200, f"<ListBucketResult>{entries}</ListBucketResult>".encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Last-Modified", "Fri, 01 Mar 2024 00:00:00 GMT")
        self.send_header("ETag", '"1"')
        self.end_headers()
        self.wfile.write(body)


@contextlib.contextmanager
def lake_with(folder: Path, marks: list[str]) -> Iterator[Lake]:
    with contextlib.chdir(folder), Lake([*ROWS, *(f"db/sales/{it}" for it in marks)]) as lake:
        threading.Thread(target=lake.serve_forever, args=[0.01]).start()
        try:
            yield lake
        finally:
            lake.shutdown()


@pytest.mark.parametrize("kind", MARKS)
def test_a_table_is_refused_before_any_download_and_a_failed_look_is_an_error(tmp_path: Path, kind: str) -> None:
    draw = random.Random(kind)
    with lake_with(tmp_path, MARKS[kind]) as lake:
        for root, spelling in zip(["lake", "s3://lake", "s3://lake"], draw.sample(SPELLINGS, 3), strict=True):
            assert f"has files of {kind}" in lake.backfill(f"{root}/{spelling}")
            assert not set(lake.requests) & set(ROWS)
        mark = f"db/sales/{draw.choice(MARKS[kind]).split('/')[0]}/"
        lake.refusal = lambda it: "ExpiredToken" * (it == mark)
        assert "ExpiredToken" in lake.backfill("s3://lake/db/sales/part")


def test_a_folder_above_the_files_may_be_closed_and_one_mark_of_two_is_no_table(tmp_path: Path) -> None:
    with lake_with(tmp_path, ["snapshot/snapshot-3", "metadata/notes.json"]) as lake:
        assert [lake.backfill(f"{root}/db/sales/*/*.csv") for root in ("lake", "s3://lake")] == ["", ""]
        lake.refusal = lambda it: "AccessDenied" * (not it.startswith("db/sales/part"))
        assert lake.backfill("s3://lake/db/sales/part") == ""
        assert "AccessDenied" in lake.backfill("s3://lake/db/sales/*/*.csv")
