"""Callers of the job Till, who retry through two gateways that are killed and paused, and the check of their record."""

import http.client
import itertools
import json
import random
import signal
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from load import KafkaLoad
from world import AWAY, BINARIES, background, sh

CALLERS, PORTS, MODULUS = 48, (7201, 7202), 1 << 50
Record = dict[str, Any]
# An id, whether the body was changed, what became of the call, and the response's body.
Call = tuple[int, bool, str, bytes]
Connections = list[http.client.HTTPConnection]


def judge_card(card: int, receipts: list[Record]) -> Iterator[str]:
    """A card's receipts are one chain, which skips those that failed. No round lasts as long as the features' range."""
    chain, spent, top, prices = 0, 0, 0, set()
    for n, it in enumerate(receipts, 1):
        chain, spent, top = (chain * 31 + it["word"] + it["id"]) % MODULUS, spent + it["cents"], max(top, it["cents"])
        prices.add(it["cents"])
        # Five standard errors of the sketch, and two collisions.
        is_near = abs(it["features"][3] - len(prices)) <= 2 + 0.115 * len(prices)
        if (it["n"], it["chain"], it["features"][:3]) != (n, chain, [n, spent, top]) or not is_near:
            yield f"state: card {card} has {it} in place {n}"
            return


def compare(sales: dict[int, Record], calls: list[Call], scored: list[bytes], failed: list[bytes]) -> Iterator[str]:
    receipts, cards = [json.loads(it) for it in scored], defaultdict(list)
    for receipt in receipts:
        cards[receipt["card"]].append(receipt)
    for card, own in cards.items():
        yield from judge_card(card, own)
    effects = receipts + [json.loads(it)["record"] for it in failed]
    counts = Counter(it["id"] for it in effects)
    yield from (f"serving: {identity} was scored {count} times" for identity, count in counts.items() if count > 1)
    yield from (f"serving: nobody sent {it}" for it in effects if not sales[it["id"]].items() <= it.items())
    committed = {receipt["id"]: text for receipt, text in zip(receipts, scored, strict=True)}
    for identity, is_changed, outcome, body in calls:
        if outcome not in ("409" if is_changed else "answered", "stored", "unconfirmed", "429", "broken"):
            yield f"serving: {identity}, {'changed' if is_changed else 'unchanged'}, got {outcome}: {body!r}"
        elif outcome == "answered" and committed.setdefault(identity, body) != body:
            yield f"serving: {identity} got {body!r}, and also has {committed[identity]!r}"
        elif outcome in ("answered", "stored") and identity not in counts:
            yield f"missing request: {identity} was {outcome}, but never scored"


def cut_and_kill(gateway: subprocess.Popen[bytes], group: int, seconds: float) -> None:
    """A gateway dies with requests that Kafka lacks only if its last packets were lost. Its `group` marks them."""
    rule = f"type filter hook output priority 0; meta skgid {group} ip daddr != 127.0.0.1 drop;"
    sh(f"nft 'add table ip gateway{group} {{ chain it {{ {rule} }}; }}'")
    time.sleep(seconds)
    gateway.kill()
    sh(f"nft delete table ip gateway{group}")


class KafkaTill(KafkaLoad):
    """One request in five is never retried, so a fallback that says `stored` is all that vouches for it."""

    INPUTS, OUTPUTS, BUSY_OUTPUTS = (), ("scored", "failed"), ("scored",)  # type: ignore[assignment]
    TOPICS = {"till-requests": dict[str, str]()}

    def prepare(self) -> None:
        self.sales: dict[int, Record] = {}
        self.calls: list[Call] = []
        self.retriable: list[int] = []
        self.answered: set[int] = set()
        self.ids = itertools.count()
        self.gateways = [background(self.run_gateway, port) for port in PORTS]
        self.callers = [background(self.keep_calling, index) for index in range(CALLERS)]

    def batches(self, side: str) -> Iterator[list[tuple[int, str, bytes]]]:
        return iter(())

    def run_gateway(self, port: int) -> None:
        draw = random.Random(f"{self.seed} {port}")
        command = [str(BINARIES / "till"), "--prefix", self.prefix, "gateway", "--http", f"127.0.0.1:{port}"]
        command += ["--kafka", str(self.common["bootstrap.servers"]), "--insecure"]
        while self.reading:
            with subprocess.Popen(command, stderr=subprocess.DEVNULL, group=port) as gateway:
                while self.reading and (not self.sending or draw.random() > 0.05):
                    time.sleep(1)
                    if self.sending and draw.random() < 0.05:
                        gateway.send_signal(signal.SIGSTOP)
                        time.sleep(draw.uniform(0, 3))
                        gateway.send_signal(signal.SIGCONT)
                if gateway.poll() is not None:
                    self.calls.append((-1, False, f"a gateway that exited with {gateway.returncode}", b""))
                cut_and_kill(gateway, port, draw.choice([0, 1]))

    def call(self, connections: Connections, draw: random.Random, identity: int, is_changed: bool = False) -> None:
        fields = list((self.sales[identity] | ({"more": 1} if is_changed else {})).items())
        connection, text = draw.choice(connections), json.dumps(dict(draw.sample(fields, len(fields))))
        headers = {"Tarn-Deadline": "3s"} if not self.sending or draw.random() < 0.01 else {}
        try:
            connection.request("POST", f"/serve/{self.prefix}till", text.encode(), headers)
            response = connection.getresponse()
            body = response.read()
            outcome = response.getheader(
                "Tarn-Fallback", "answered" if response.status == 200 else str(response.status)
            )
        except AWAY:
            connection.close()
            outcome, body = "broken", b""
        self.calls.append((identity, is_changed, outcome, body))
        if outcome == "answered":
            self.answered.add(identity)

    def keep_calling(self, index: int) -> None:
        draw, own = random.Random(f"{self.seed} caller {index}"), []
        connections = [http.client.HTTPConnection("127.0.0.1", port, timeout=5) for port in PORTS]
        while self.sending:
            time.sleep(draw.expovariate(self.rate * max(1, self.factor) / CALLERS))
            if self.is_idle:
                continue
            if self.retriable and draw.random() < 0.45:
                reach = min(len(self.retriable), draw.choice([5, 500, 10**9]))
                identity = self.retriable[-draw.randint(1, reach)]
                self.call(connections, draw, identity, identity in self.answered and draw.random() < 0.1)
                continue
            identity, cents = next(self.ids), draw.randrange(1, 10**5) * (draw.random() > 0.01)
            self.sales[identity] = {"id": identity, "card": draw.randrange(draw.choice([3, 3000])), "cents": cents}
            if identity % 5:
                self.retriable.append(identity)
                own += [identity] * bool(cents)
            self.call(connections, draw, identity)
        for identity in own:
            while self.reading and identity not in self.answered:
                self.call(connections, draw, identity)
                time.sleep(0.005)

    def finish_sending(self) -> list[Record]:
        self.sending, deadline = False, time.time() + 150
        for caller in self.callers:
            caller.join(max(0, deadline - time.time()))
        self.remarks.append(f"calls: {dict(Counter(outcome for _, _, outcome, _ in self.calls))}")
        return list(self.sales.values())

    def is_complete(self, _inputs: list[Record]) -> bool:
        output = self.output()
        done = {json.loads(it)["id"] for it in output["scored"]}
        done |= {json.loads(it)["record"]["id"] for it in output["failed"]}
        due = {identity for identity, _, outcome, _ in self.calls if outcome in ("answered", "stored")}
        return done >= due and not any(caller.is_alive() for caller in self.callers)

    def judge_output(self, _inputs: list[Record], _calls: Any, test_the_checker: bool) -> Iterator[str]:
        output, calls = self.output(), list(self.calls)
        scored, failed = output["scored"], output["failed"]
        breaches = list(compare(self.sales, calls, scored, failed))
        yield from breaches
        if test_the_checker and not breaches:
            identity, _, _, body = next(it for it in calls if it[2] == "answered")
            spoiled = {
                "another answer": ([*calls, (identity, False, "answered", body + b" ")], scored, failed),
                "an answer to another body": ([*calls, (identity, True, "answered", body)], scored, failed),
                "a refused retry": ([*calls, (identity, False, "409", b"")], scored, failed),
                "a lost request": ([*calls, (-1, False, "stored", b"")], scored, failed),
                "a repeated receipt": (calls, scored + scored[-1:], failed),
                "a repeated letter": (calls, scored, failed + failed[-1:]),
            }
            self.spoiled = len(spoiled)
            yield from (
                f"checker: it misses {name}" for name, it in spoiled.items() if not any(compare(self.sales, *it))
            )

    def close(self) -> None:
        super().close()
        for gateway in self.gateways:
            gateway.join(10)
