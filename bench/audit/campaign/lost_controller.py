#!/usr/bin/env python3
"""The broker that leads Kafka's controllers loses power. Output must resume while it is away, without a stall.

Its arguments are further settings of the brokers, as NAME=VALUE."""

import signal
import sys
import time

sys.dont_write_bytecode = True
from scene import Scene, tell  # noqa: E402
from singly import LONGEST_STALL  # noqa: E402

scene = Scene(brokers=3, broker_settings=sys.argv[1:], parallelism=3)
stores = scene.stores
broker = stores.active_controller()

# The bug needs brokers that have passed a request on to this controller before, as they do for a takeover.
with scene.job.down(scene.job.workers()[:1]):
    assert scene.flows(60), "output did not resume after a takeover"
time.sleep(8)

with scene.network.cut([broker], [it for it in stores.nodes + scene.hosts + scene.seats if it is not broker]):
    stores.signal(broker, signal.SIGKILL)
    began = time.time()
    scene.flows(90)
    waited_s = time.time() - began
    tell(f"output waited {waited_s:.1f} s for the loss of {broker}")
    scene.end(waited_s > LONGEST_STALL and f"stall: no output for {LONGEST_STALL} s")
