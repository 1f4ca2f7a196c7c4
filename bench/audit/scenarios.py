"""The settings under which Loom runs, and the faults that strike it. Each fault on a list strikes once."""

from dataclasses import dataclass, field

import faults
import outages
from faults import RESCALES, SERVERS, TRADES

TIMED = faults.TOLERATED + TRADES + outages.TOLERATED
WITHOUT_ROLLBACK = TIMED + outages.WAITED_OUT + [faults.burst_and_kill]

USUAL = faults.TOLERATED + faults.BEYOND
ROLLBACKS = [faults.power_launcher] * 4 + [faults.wipe_too_many]
ROLLBACKS += [faults.kill_everything, faults.storm, faults.power_after_a_deletion]
OUTAGES = outages.TOLERATED + outages.WAITED_OUT + outages.BEYOND + [faults.kill_during_a_trade, faults.wipe_too_many]


@dataclass
class Scenario:
    settings: str
    faults: list = field(default_factory=USUAL.copy)
    arguments: str = ""
    tolerate: int = 1
    kafka: bool = False
    hosts: int = 0  # If any, the job is started by hand, and writes tables too.
    own_disk: bool = False
    large_share: float = 0.002
    rate: int = 600


SCENARIOS = {
    "default": Scenario("--workers 3 --checkpoint-interval 2s"),
    "classic": Scenario("--workers 3 --carry classic --cut-interval 30s"),
    "tolerate-0": Scenario("--workers 2 --checkpoint-interval 1s", tolerate=0),
    "tolerate-2": Scenario("--workers 5 --parallelism 2 --checkpoint-interval 3s", tolerate=2),
    "cramped": Scenario("--workers 3 --memory 32MiB --carry pessimistic --checkpoint-interval 3s", large_share=0.03),
    "jumpy": Scenario("--workers 4 --silence 120ms --cut-interval 20ms --checkpoint-interval 200ms"),
    "choked": Scenario("--workers 3 --memory 32MiB --backlog-limit 200 --sent-log-quota 8MiB --cut-interval 5s", large_share=0.03),
    "flood": Scenario("--workers 3 --memory 16MiB --checkpoint-interval 10s", large_share=0.005, rate=5000),
    "rescale": Scenario("--workers 3 --checkpoint-interval 2s", faults=RESCALES),
    "kafka": Scenario("--workers 3 --parallelism 2 --checkpoint-interval 5s", faults=USUAL + SERVERS, kafka=True),
    "kafka-wide": Scenario("--workers 4 --parallelism 4 --checkpoint-interval 5s", tolerate=2, kafka=True, faults=USUAL + SERVERS),
    "pair": Scenario("--workers 2 --parallelism 4 --checkpoint-interval 3s", faults.TOLERATED + TRADES * 2),
    "spilled": Scenario("--workers 3 --memory 16MiB --checkpoint-interval 5s", USUAL + TRADES, "--ballast-words 2000"),
    "retention": Scenario("--workers 3 --retention 8s --checkpoint-interval 20s", ROLLBACKS * 2, own_disk=True, large_share=0.03),
    "three-hosts": Scenario("--workers 3 --parallelism 3 --checkpoint-interval 5s", OUTAGES, hosts=3),
    "two-hosts": Scenario("--workers 2 --parallelism 2 --checkpoint-interval 5s", OUTAGES, hosts=2),
    "four-hosts": Scenario("--workers 4 --parallelism 2 --checkpoint-interval 5s", OUTAGES, hosts=4, tolerate=2),
}
