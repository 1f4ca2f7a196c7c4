#!/usr/bin/env python3
"""A broker is cut off from the others, while clients still reach it. Takeovers beside it must not wait for it.

That broker leads Kafka's controllers, unless the argument is `follower`. With `hidden`, workers cannot reach the
controllers' own ports, which is expected to fail, for what is left of kafka-45."""

import subprocess
import sys
import time

sys.dont_write_bytecode = True
from scene import Scene, tell  # noqa: E402
from singly import LONGEST_STALL  # noqa: E402
from world import wait_for  # noqa: E402

# A takeover that waits for that broker takes a request's timeout at least.
REQUEST_TIMEOUT_S = 10

scene = Scene(brokers=3, parallelism=3)
brokers = scene.stores.brokers
broker = brokers[(brokers.index(scene.stores.active_controller()) + (sys.argv[1:] == ["follower"])) % 3]
for host in scene.hosts * (sys.argv[1:] == ["hidden"]):
    rules = "add table ip hidden { chain out { type filter hook output priority 0; tcp dport 19095-19097 drop; }; }"
    subprocess.run([*host.enter, "nft", rules], check=True)


def wait_after(what: str, began: float) -> float:
    scene.flows(90)
    tell(f"output waited {time.time() - began:.1f} s for {what}")
    return time.time() - began


with scene.job.down(scene.job.workers()[:1]):
    wait_after("a takeover in a sound cluster", time.time())
wait_for(scene.is_well, 60)

waits_s = []
with scene.network.cut([broker], [it for it in brokers if it is not broker]):
    if wait_after(f"the loss of {broker}", time.time()) > LONGEST_STALL:
        scene.end(f"stall: no output for {LONGEST_STALL} s")
    for worker in 2 * scene.job.workers():
        wait_for(scene.is_well, 60)
        time.sleep(3)
        with scene.job.down([worker]):
            waits_s.append(wait_after("a takeover", time.time()))
    scene.end(max(waits_s) >= REQUEST_TIMEOUT_S and f"a takeover took {max(waits_s):.1f} s")
