"""Open bugs of the PostgreSQL sink, the formats and the gateways; see docs/known-issues.md."""

import json
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import tarn
import test_postgres
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, text_format
from known_issues import expect, known_issue, launch
from support import PATIENCE_S, reserve_port, wait_for
from test_formats import read, registry
from test_postgres import create

address = test_postgres.address

HEADER = b"\0\0\0\0\1"


def pay(url: str, body: object, deadline: str) -> str:
    request = urllib.request.Request(f"{url}/serve/pay", json.dumps(body).encode(), {"Tarn-Deadline": deadline})
    try:
        with urllib.request.urlopen(request, timeout=PATIENCE_S) as answer:
            return "fallback" if answer.headers.get("Tarn-Fallback") else "answer"
    except ConnectionError:
        return "cut"


AUDITED = """
job = tarn.Job("audited")
requests = job.serve("pay", dict)
requests.reply("pay")
requests.sink_to_table("t")
"""


@known_issue("clients-602")
def test_a_request_with_a_field_that_is_no_column_does_not_stop_the_job(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (id int, it int)")
    with launch(tmp_path, AUDITED, "--postgres", database.url) as job:
        job.await_protection()
        pay(job.variables["TARN_URL"], {"id": 1, "xmin": 1}, "100ms")
        pay(job.variables["TARN_URL"], {"id": 2, "it": 2}, "100ms")
        outcome = wait_for(lambda: job.status().get("error") or ("2" in database.values() and "written"))
    expect(str(outcome).partition(";")[0], "written", symptom='table t has no column "xmin"')


@known_issue("clients-603")
def test_a_message_whose_avro_schema_is_just_bytes_has_no_length() -> None:
    with registry('"bytes"') as schemas:
        records, _ = read(tarn.Avro(schemas, '"bytes"'), HEADER + b"hello", HEADER + b"\4ab")
    expect(sorted(records), sorted([repr(b"hello"), repr(b"\4ab")]), symptom=[repr(b"ab")])


PAYMENT = """name: "payment.proto" syntax: "proto3"
message_type { name: "Payment" field { name: "cents" number: 1 type: TYPE_INT32 } }"""


@known_issue("clients-604")
def test_a_number_that_its_writer_has_widened_is_not_cut_to_32_bits() -> None:
    pool = descriptor_pool.DescriptorPool()
    pool.Add(text_format.Parse(PAYMENT, descriptor_pb2.FileDescriptorProto()))
    payment: Any = message_factory.GetMessageClass(pool.FindMessageTypeByName("Payment"))
    # After the index comes field 1, with 2 ** 32 + 5.
    message = HEADER + b"\0" + b"\x08\x85\x80\x80\x80\x10"
    with registry('syntax = "proto3"; message Payment { int64 cents = 1; }') as schemas:
        records, reasons = read(tarn.Protobuf(payment, schemas), message)
    expect((records, len(reasons)), ([], 1), symptom=([repr(payment(cents=5))], 0))


SILENT = """
job = tarn.Job("silent")
job.serve("pay", dict, deadline=0.1).filter(lambda _: False).reply("pay")
"""


def metrics(url: str) -> list[str]:
    try:
        with urllib.request.urlopen(f"{url}/metrics") as answer:
            return list(answer.read().decode().splitlines())
    except OSError:
        return []


@known_issue("clients-606")
def test_a_gateway_that_leaves_answers_the_calls_that_it_has_taken(tmp_path: Path) -> None:
    with launch(tmp_path, SILENT) as job, reserve_port() as reservation, ThreadPoolExecutor() as threads:
        job.await_protection()
        port, local = reservation.getsockname()[1], (tmp_path / "tarn-data/local").read_text().strip()
        url = f"http://127.0.0.1:{port}"
        command = ["python", "job.py", "gateway", "--local", local, "--http", f"127.0.0.1:{port}"]
        with subprocess.Popen(command, cwd=tmp_path, env=job.variables) as gateway:
            try:
                wait_for(lambda: metrics(url))
                call = threads.submit(pay, url, {"id": 1}, "15s")
                wait_for(lambda: any(it.startswith("tarn_serve_waiting") and it.endswith(" 1") for it in metrics(url)))
                gateway.terminate()
                expect(call.result(), "fallback", symptom="cut")
            finally:
                gateway.kill()
