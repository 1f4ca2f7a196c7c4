import asyncio
import enum
import gc
import json
import sys
import threading
import time
import weakref
from decimal import Decimal
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import tarn
from support import Start, wait_for

attempts: list[tuple[int, str]] = []
cancelled: list[int] = []


async def square(number: int, id: str) -> int:
    attempts.append((number, id))
    if number == 2 and len([it for it in attempts if it[0] == 2]) < 3:
        raise ConnectionError
    try:
        await asyncio.sleep(60 if number == 3 else 0.05 / number)
    except asyncio.CancelledError:
        cancelled.append(number)
        raise
    return number * number


def squares() -> tarn.Job:
    job = tarn.Job("squares")
    numbers = job.source("in", int).key_by(lambda _: "all")
    numbers.lookup(square, ask=lambda it: it or None, finish=lambda _, outcome: str(outcome), timeout=3).sink("out")
    return job


def test_async_calls_are_retried_under_one_id_and_leave_in_order(tarn_run: Start) -> None:
    run = tarn_run(squares, faults=False)
    run.send("in", 1, 0, 2, 3, 4)
    run.step()
    run.crash()
    run.step_until("out", 5)
    assert run.take("out") == ["1", str(tarn.NOT_ASKED), "4", str(tarn.TIMED_OUT), "16"]
    assert len(set(attempts)) == 4 < len(attempts)
    wait_for(lambda: 3 in cancelled)
    count = len(attempts)
    run.crash()
    run.step()
    assert len(attempts) == count, "a replay made a call"


async def hang(_: int) -> None:
    await asyncio.sleep(600)


def hanging() -> tarn.Job:
    job = tarn.Job("hanging")
    job.source("in", int).key_by(str).lookup(hang, ask=int, finish=lambda _, it: str(it), timeout=0.3).sink("out")
    return job


def test_faults_do_not_keep_lookups_from_timing_out(tarn_run: Start) -> None:
    run = tarn_run(hanging)
    run.send("in", *range(8))
    run.step_until("out", 8)
    assert run.take("out") == [str(tarn.TIMED_OUT)] * 8


class Names(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        body = json.dumps(7 if "odd" in self.path else f"{self.path} {self.headers['x-team']}").encode()
        self.send_response(404 if "gone" in self.path else 200)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def names(port: int) -> tarn.Job:
    job, api = tarn.Job("names"), tarn.Http(f"http://127.0.0.1:{port}/v1", str, headers={"x-team": "fraud"})
    job.source("in", str).key_by(lambda _: 0).lookup(
        api,
        ask=lambda user: tarn.Request.get("users", user, query={"n": 1}),
        finish=lambda _, outcome: outcome.status if isinstance(outcome, tarn.Refusal) else outcome,
        name="name",
    ).sink("out")
    return job


def test_an_http_api_answers_or_refuses(tarn_run: Start) -> None:
    with ThreadingHTTPServer(("127.0.0.1", 0), Names) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        run = tarn_run(partial(names, server.server_port))
        run.send("in", "a/b", "gone", "odd")
        run.step_until("out", 3)
        assert run.take("out") == ["/v1/users/a%2Fb?n=1 fraud", 404, 200]
        run.send("in", "..", ".\t.", "40\n00")
        run.step_until("out", 3)
        assert run.take("out") == [0, 0, 0], "a record led to another path"
        server.shutdown()


def test_a_url_has_no_value_as_python_would_show_it() -> None:
    class Currency(enum.Enum):
        EURO = "EUR"

    request = tarn.Request.get(b"4000", Decimal("1.50"), query={"currency": Currency.EURO, "shop": None, "n": 1})
    assert request == (["4000", "1.50"], [("currency", "EUR"), ("n", "1")], None)
    for value in None, [1, 2]:
        with pytest.raises(TypeError, match="cannot be part of a URL"):
            tarn.Request.get("cards", value)


def blocklist(port: int, posts: bool) -> tarn.Job:
    job, api = tarn.Job("blocklist"), tarn.Http(f"http://127.0.0.1:{port}", object)
    cards = job.source("in", int).key_by(lambda _: 0)
    request = tarn.Request.post("cards", json=7) if posts else tarn.Request.get(7)
    cards.lookup(api, ask=lambda _: request, finish=lambda _, it: [it], name="ask").sink("out")
    return job


def answers_of_a_closing_server(tarn_run: Start, bodies: list[bytes], count: int, posts: bool = False) -> list[object]:
    """Only the connection's end ends each body."""

    class Closing(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200 if self.headers["accept-encoding"] == "identity" else 406)
            self.send_header("content-type", "application/json")
            self.end_headers()
            self.wfile.write(bodies.pop(0))

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["content-length"]))
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Closing) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        run = tarn_run(partial(blocklist, server.server_port, posts), faults=False)
        for number in range(count):
            run.send("in", 7)
            run.step_until("out", number + 1)
        server.shutdown()
    return [answer for [answer] in run.take("out")]


def test_an_answer_that_seems_cut_off_is_asked_for_again(tarn_run: Start) -> None:
    assert answers_of_a_closing_server(tarn_run, [b"", b"[1]", b"[2", b"[2]", b"", b""], 3) == [[1], [2], None]


@pytest.mark.parametrize("nothing", [b"", b"\n"])
def test_a_post_that_is_answered_with_nothing_is_sent_once(tarn_run: Start, nothing: bytes) -> None:
    assert answers_of_a_closing_server(tarn_run, [nothing, b'"again"'], 1, posts=True) == [None]


def test_a_number_with_no_length_is_whole_where_the_connection_ends(tarn_run: Start) -> None:
    """It has the same bytes as a longer one that was cut off, and to ask again would double every such call."""
    assert answers_of_a_closing_server(tarn_run, [b"12", b"123"], 2) == [12, 123]


@pytest.mark.parametrize(
    "headers", [b"x: y\r\n" * 120, b"x: y,\r\n z\r\n", b"x : y\r\n"], ids=["many", "folded", "gap"]
)
def test_an_answer_with_unusual_headers_is_read(tarn_run: Start, headers: bytes) -> None:
    class Unusual(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.wfile.write(b"HTTP/1.0 200 OK\r\n" + headers + b"content-length: 1\r\n\r\n5")

    with ThreadingHTTPServer(("127.0.0.1", 0), Unusual) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        run = tarn_run(partial(blocklist, server.server_port, False), faults=False)
        run.send("in", 7)
        run.step_until("out", 1)
        server.shutdown()
    assert run.take("out") == [[5]]


class Rates(tarn.Record):
    exact: list[Decimal]
    floats: list[float]


EXACT = ["1234567890.123456789012", "123456789012345678901234"]
FLOATS = [0.1 + number / 7919 for number in range(1000)]


class Numbers(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        body = f'{{"exact": [{", ".join(EXACT)}], "floats": {FLOATS}}}'.encode()
        self.send_response(200)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def rates(port: int) -> tarn.Job:
    job, api = tarn.Job("rates"), tarn.Http(f"http://127.0.0.1:{port}", Rates)
    asking = job.source("in", int).key_by(str)
    asking.lookup(api, ask=lambda _: tarn.Request.get("all"), finish=lambda _, it: it, name="rates").sink("out")
    return job


def test_an_http_answers_numbers_are_not_rounded(tarn_run: Start) -> None:
    with ThreadingHTTPServer(("127.0.0.1", 0), Numbers) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        run = tarn_run(partial(rates, server.server_port))
        run.send("in", 1)
        run.step_until("out", 1)
        server.shutdown()
    assert run.take("out") == [{"exact": EXACT, "floats": FLOATS}]


GATE = threading.Event()


async def held(at: float) -> float:
    while not GATE.is_set():
        await asyncio.sleep(0.01)
    return at


def recent() -> tarn.Job:
    job = tarn.Job("recent")
    job.source("in", float).key_by(str).lookup(
        held, ask=lambda at: at if abs(time.time() - at) < 3 else None, finish=lambda _, it: str(it), timeout=600
    ).sink("out")
    return job


def test_after_a_takeover_ask_reads_the_clock_of_its_first_call(tarn_run: Start) -> None:
    run = tarn_run(recent, faults=False)
    at = run.now.timestamp()
    run.send("in", at)
    run.advance(10)
    run.step()
    run.crash()
    GATE.set()
    run.step_until("out", 1)
    assert run.take("out") == [str(at)]


async def quitting(how: str) -> str:
    if how == "exit":
        sys.exit("bad configuration")
    if how == "exit later":
        asyncio.get_running_loop().call_soon(sys.exit)
    if how == "stop":
        asyncio.get_running_loop().stop()
    return how


def quitters() -> tarn.Job:
    job = tarn.Job("quitters")
    asking = job.source("in", str).key_by(str)
    asking.lookup(quitting, ask=str, finish=lambda _, it: str(it), attempts_max=1, timeout=25).sink("out")
    return job


def test_a_service_that_exits_fails_only_its_own_call(tarn_run: Start) -> None:
    run = tarn_run(quitters, faults=False)
    for how in ("exit", "exit later", "stop", "stay"):
        run.send("in", how)
        run.step_until("out", 1)
        assert run.take("out") == [str(tarn.TIMED_OUT) if how == "exit" else how]


class Held:
    """Stands for what a service's frame holds."""


buffers: "weakref.WeakSet[Held]" = weakref.WeakSet()


async def hang_with_buffer(_: int) -> None:
    buffers.add(buffer := Held())
    await asyncio.sleep(600, buffer)


def buffering() -> tarn.Job:
    job = tarn.Job("buffering")
    numbers = job.source("in", int).key_by(str)
    numbers.lookup(hang_with_buffer, ask=int, finish=lambda n, _: n, timeout=0.3, read_only=True).sink("out")
    return job


def test_a_call_that_has_timed_out_is_freed_without_the_collector(tarn_run: Start) -> None:
    gc.disable()
    try:
        run = tarn_run(buffering, faults=False)
        run.send("in", 1, 2, 3)
        run.step_until("out", 3)
        wait_for(lambda: not buffers)
    finally:
        gc.enable()
