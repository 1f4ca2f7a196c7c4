"""A risk service that misbehaves, and the faults in which it does worse."""

import asyncio
import random
import struct
import time

from clients import background
from faults import kill_tolerated, pause_tolerated
from kestrel.rules import mix

FRAME = struct.Struct("<QQ")
HANG_UP_SHARE = 0.005


class Risk:
    """Answers out of order, and now and then hangs up, in the middle of a reply or between two."""

    def __init__(self, address, port):
        self.answers, self.extra_seconds = set(), [0]
        background(asyncio.run, self.serve(address, port))

    async def serve(self, address, port):
        await (await asyncio.start_server(self.converse, address, port)).serve_forever()

    async def converse(self, reader, writer):
        try:
            while True:
                request = FRAME.unpack(await reader.readexactly(FRAME.size))
                delay = min(random.lognormvariate(-4.6, 0.69), 0.2) + random.choice(self.extra_seconds)
                asyncio.get_running_loop().call_later(delay, self.reply, writer, *request)
        except (OSError, EOFError):
            writer.close()

    def reply(self, writer, tag, payment_id):
        if writer.is_closing():
            return
        nonce = random.randrange(1, 2**32)
        answer = nonce << 32 | mix(payment_id, nonce) & 0xFFFFFFFF
        if random.random() < HANG_UP_SHARE:
            writer.write(FRAME.pack(tag, answer)[: random.choice([0, 3, 8, 15])])
            writer.close()
        else:
            self.answers.add((payment_id, answer))
            writer.write(FRAME.pack(tag, answer))


def with_late_answers(run, strike):
    """Some come in time, some just before or after the timeout, and some never."""
    run.service.extra_seconds = [0, 0.95, 0.99, 1.5, 3600]
    time.sleep(1.5)
    strike(run)
    time.sleep(1)
    run.service.extra_seconds = [0]


def late_answers(run): with_late_answers(run, lambda _: None)
def late_answers_and_kill(run): with_late_answers(run, kill_tolerated)
def late_answers_and_pause(run): with_late_answers(run, pause_tolerated)


LATE_ANSWERS = [late_answers, late_answers_and_kill, late_answers_and_pause]
