"""Callers of the `authorise` example, who record every answer, and the check of that record."""

import http.client
import itertools
import json
import random
import ssl
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

CALLERS = 16
# Each caller begins a payment this often, unless its last is still unanswered.
INTERVAL_SECONDS = 0.05
PATIENCE_SECONDS = 300


@dataclass
class Payment:
    request: bytes
    answer: bytes
    began: float
    ended: float


class Connection:
    """Stays with one gateway until that fails, and then picks another, as it would behind a service."""

    def __init__(self, gateways: Callable[[], list[str]], token: str, tls: ssl.SSLContext) -> None:
        self.gateways, self.tls, self.headers = gateways, tls, {"Authorization": f"Bearer {token}"}
        self.open: http.client.HTTPSConnection | None = None

    def ask(self, request: bytes) -> bytes:
        """Retries until the job itself has answered."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while time.monotonic() < deadline:
            try:
                if self.open is None:
                    address = random.choice(self.gateways())
                    self.open = http.client.HTTPSConnection(address, 7070, timeout=1, context=self.tls)
                self.open.request("POST", "/serve/authorise", request, self.headers)
                response = self.open.getresponse()
                body = response.read()
            except (OSError, http.client.HTTPException):
                self.open = None
            else:
                assert response.status in (200, 429), (response.status, body)
                if response.status == 200 and not response.getheader("Tarn-Fallback"):
                    return body
            time.sleep(0.02)
        raise TimeoutError(f"no answer to {request!r}")


class Callers:
    def __init__(self, connect: Callable[[], Connection]) -> None:
        self.connect, self.has_ended = connect, threading.Event()
        self.payments: list[Payment] = []
        self.threads = ThreadPoolExecutor(CALLERS)
        self.running = [self.threads.submit(self.keep_paying, caller) for caller in range(CALLERS)]

    def keep_paying(self, caller: int) -> None:
        connection, draw = self.connect(), random.Random(caller)
        for number in itertools.count():
            # A few cards are far busier than the rest.
            card, cents, began = int(1000 ** draw.random()), draw.randrange(1, 10_000), time.monotonic()
            request = json.dumps({"id": f"{caller}-{number}", "card": card, "terminal": 1, "cents": cents}).encode()
            self.payments.append(Payment(request, connection.ask(request), began, time.monotonic()))
            if self.has_ended.wait(began + INTERVAL_SECONDS - time.monotonic()):
                return

    def await_answers(self, count: int) -> None:
        wanted = len(self.payments) + count
        while len(self.payments) < wanted:
            for caller in self.running:
                if caller.done():
                    caller.result()
            time.sleep(0.1)

    def check_retries(self, payments: list[Payment]) -> None:
        connection = self.connect()
        for payment in payments:
            assert connection.ask(payment.request) == payment.answer, payment

    def finish(self) -> None:
        """Checks that each card's answers are those of its payments, taken once each in one order."""
        self.has_ended.set()
        for caller in self.running:
            caller.result()
        cards = defaultdict(list)
        for payment in self.payments:
            request = json.loads(payment.request)
            cards[request["card"]].append((request, json.loads(payment.answer), payment))
        for history in cards.values():
            spent, model, latest_start = 0, 0, 0.0
            for count, (request, answer, payment) in enumerate(sorted(history, key=lambda it: it[1]["count_1h"]), 1):
                spent += request["cents"]
                is_declined = count > 20 or request["cents"] > 5 * (spent / count)
                expected = {"id": request["id"], "count_1h": count, "count_30d": count, "spent_30d": spent}
                assert expected.items() <= answer.items(), (expected, answer)
                assert (answer["decision"] == "decline") == is_declined, (request, answer)
                assert answer["model"] >= model, f"older code has answered after newer: {answer}"
                assert payment.ended > latest_start, f"it was counted after a payment that began later: {answer}"
                model, latest_start = answer["model"], max(latest_start, payment.began)
