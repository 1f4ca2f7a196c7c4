"""Kestrel's clients."""

import random
import struct
import time

from clients import Record
from kestrel.rules import Flag, Payment

PAYMENT, FLAG, WORD = struct.Struct("<12Q"), struct.Struct("<2Q"), struct.Struct("<Q")


def any_word():
    return random.getrandbits(64)


def skewed(keys):
    return keys[int(len(keys) * random.random() ** 4)]


class Payments(Record):
    """Sends payments, flags and invalid inputs. Keys are few, so that profiles wrap round and roads are shared."""

    INPUTS, OUTPUTS, BUSY_OUTPUTS = ("payments", "flags"), ("verdicts", "rejects"), ("verdicts",)
    CARDS, MERCHANTS, TERMINALS = ([0, 2**64 - 1, *(any_word() for _ in range(count))] for count in (3000, 200, 1000))

    def __init__(self, *arguments):
        self.flags, self.closing_ids, self.read_us = [], set(), {}
        super().__init__(*arguments)

    def note(self, stream, partition, value):
        super().note(stream, partition, value)
        if stream == "verdicts":
            self.read_us.setdefault(int.from_bytes(value[:8], "little"), time.time_ns() // 1000)

    def stands_for_an_input(self, stream, _value):
        return stream == "verdicts"

    def send(self, stream):
        while not self.stopped:
            time.sleep(0.05)
            if not self.rate:
                continue
            if stream == "payments":
                self.pay([(skewed(self.MERCHANTS), skewed(self.TERMINALS)) for _ in range(self.rate // 20)])
            else:
                flags = [Flag(any_word(), skewed(self.MERCHANTS)) for _ in range(2)]
                self.append("flags", [(flag.merchant, FLAG.pack(*flag)) for flag in flags], random.randbytes(17))
                self.flags += flags

    def pay(self, places):
        """Sends a payment for each merchant and terminal. Large amounts make totals wrap round."""
        now_us, payments = time.time_ns() // 1000, []
        for place in places:
            amount, memo = random.choice([1, 250, any_word() | 1]), [any_word() for _ in range(6)]
            payments.append(Payment(any_word(), skewed(self.CARDS), *place, amount, now_us, memo))
        for_nothing = PAYMENT.pack(*payments[0][:4], 0, now_us, *payments[0].memo)
        invalid = random.choice([for_nothing, b"", random.randbytes(95), random.randbytes(97)])
        self.append("payments", [(it.card, PAYMENT.pack(*it[:6], *it.memo)) for it in payments], invalid)
        self.acknowledged += payments
        return payments

    def append(self, stream, messages, invalid):
        began, sequence = time.time(), len(self.appends[stream]) + 1
        junk = [invalid] * (sequence % 10 == 0)
        messages += [(messages[0][0], value) for value in junk]
        self.log.append(stream, sequence, [(WORD.pack(key), value) for key, value in messages])
        self.junk += junk
        self.appends[stream].append((began, time.time() - began))

    def send_closing_payments(self):
        """One for each merchant, at the busiest terminals."""
        self.closing_ids = {payment.id for payment in self.pay(list(zip(self.MERCHANTS, self.TERMINALS)))}

    def unanswered(self):
        return {payment.id for payment in list(self.acknowledged) if payment.id not in self.read_us}

    def waits(self, _in_table_at):
        answered = (payment for payment in self.acknowledged if payment.id in self.read_us)
        return [(it.sent_us / 1e6, (self.read_us[it.id] - it.sent_us) / 1e6) for it in answered]
