"""Judges a record of Kestrel by its nine rules for a correct run. Each function yields the breaches that it finds."""

import struct
from collections import Counter, defaultdict, namedtuple
from functools import reduce

Payment = namedtuple("Payment", "id card merchant terminal amount sent_us memo")
Flag = namedtuple("Flag", "id merchant")
Verdict = namedtuple(
    "Verdict",
    """id card merchant terminal amount sent_us t_in card_n evicted draw risk card_chain flag_n flag_chain merchant_n
    t_merchant merchant_chain terminal_n burst terminal_chain jitter total score decision verdict_chain""",
)
# `payments`, `flags` and `junk` were acknowledged, in that order. `answers` are the service's, as (id, answer).
Evidence = namedtuple("Evidence", "payments flags junk closing_ids answers verdicts rejects read_us")

VERDICT, NO_VERDICT = struct.Struct("<25Q"), Verdict(*[0] * 25)
MASK, PROFILE_WORDS, SAMPLE_PERMILLE, TIMED_OUT = 2**64 - 1, 32, 100, 1
LOOKUP_TIMEOUT_US = BURST_US = 1_000_000
CLOCK_SLACK_US, TIMER_SLACK_US = 20_000, 2_000_000


def mix(a, b):
    z = (((a << 23 | a >> 41) ^ b) + 0x9E3779B97F4A7C15) & MASK
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 & MASK
    z = (z ^ z >> 27) * 0x94D049BB133111EB & MASK
    return z ^ z >> 31


def fold(start, *words):
    return reduce(mix, words, start)


def grouped(records, field):
    groups = defaultdict(list)
    for record in records:
        groups[getattr(record, field)].append(record)
    return groups


def with_previous(verdicts):
    return zip([NO_VERDICT, *verdicts], verdicts)


def differences(verdict, **expected):
    for field, value in expected.items():
        if getattr(verdict, field) != value:
            yield f"{field}: payment {verdict.id} has {getattr(verdict, field)}, not {value}"


def cards(payments, verdicts):
    """Rules 1, 2 and 4: a card's verdicts are its payments, in order, and all that it remembers recomputes."""
    sent, seen = grouped(payments, "card"), grouped(verdicts, "card")
    for card in sent.keys() | seen.keys():
        if [payment[:6] for payment in sent[card]] != [verdict[:6] for verdict in seen[card]]:
            yield f"payments: card {card} differs; {len(sent[card])} acknowledged, {len(seen[card])} read"
            continue
        profile = [mix(card, slot) for slot in range(PROFILE_WORDS)]
        for index, (payment, (last, it)) in enumerate(zip(sent[card], with_previous(seen[card]))):
            score = (it.risk >> 32) % 400 + min(it.burst, 20) * 10 + min(it.flag_n, 10) * 20 + it.jitter % 200
            yield from differences(
                it,
                card_n=index + 1,
                evicted=profile[index % PROFILE_WORDS],
                card_chain=fold(last.card_chain, it.id, it.t_in, it.draw, it.risk, it.evicted),
                total=(last.total + it.amount) & MASK,
                score=score,
                decision=(score >= 500) + (score >= 800),
                verdict_chain=fold(last.verdict_chain, it.id, it.terminal_chain, it.jitter, *payment.memo),
            )
            profile[index % PROFILE_WORDS] = mix(it.id, it.amount)


def shared_roads(verdicts):
    """Rule 3: payments that take the same road do not overtake each other."""
    latest = {}
    for it in verdicts:
        roads = {(it.card, it.merchant): it.merchant_n, (it.card, it.merchant, it.terminal): it.terminal_n}
        if any(count <= latest.get(road, 0) for road, count in roads.items()):
            yield f"order: payment {it.id} overtook another on its road"
        latest.update(roads)


def merchants(verdicts, flags, closing_ids):
    """Rules 3, 4 and 6."""
    flags_of = grouped(flags, "merchant")
    for merchant, own in grouped(verdicts, "merchant").items():
        flag_chains = {0: 0}
        for count, flag in enumerate(flags_of[merchant]):
            flag_chains[count + 1] = mix(flag_chains[count], flag.id)
        for last, it in with_previous(sorted(own, key=lambda verdict: verdict.merchant_n)):
            yield from differences(
                it,
                merchant_n=last.merchant_n + 1,
                flag_n=len(flags_of[merchant]) if it.id in closing_ids else max(it.flag_n, last.flag_n),
                flag_chain=flag_chains.get(it.flag_n),
                merchant_chain=fold(last.merchant_chain, it.id, it.card_chain, it.flag_chain, it.t_merchant),
            )


def terminals(verdicts, closing_ids, read_us):
    """Rules 3, 4, 7 and 9. A payment is at its terminal after `t_merchant`, and before its verdict is read."""
    for own in grouped(verdicts, "terminal").values():
        opener = None
        for last, it in with_previous(sorted(own, key=lambda verdict: verdict.terminal_n)):
            yield from differences(
                it,
                terminal_n=last.terminal_n + 1,
                burst=1 if it.burst == 1 or it.id in closing_ids else last.burst + 1,
                terminal_chain=fold(last.terminal_chain, it.id, it.merchant_chain, it.burst),
            )
            if opener and it.burst == 1 and read_us[it.id] < opener.t_merchant + BURST_US - CLOCK_SLACK_US:
                yield f"timers: one fired early, before payment {it.id}"
            if opener and it.burst > 1 and it.t_merchant > read_us[opener.id] + BURST_US + TIMER_SLACK_US:
                yield f"timers: one had not fired by payment {it.id}"
            opener = it if it.burst == 1 else opener


def lookups(verdicts, answers):
    """Rules 5 and 9. An answer must be one that the service really gave."""
    for it in verdicts:
        if (it.draw % 1000 < SAMPLE_PERMILLE) != (it.risk != 0):
            yield f"risk: payment {it.id} drew {it.draw}, and has {it.risk}"
        elif it.risk > TIMED_OUT and (it.id, it.risk) not in answers:
            yield f"risk: nobody gave payment {it.id} the answer {it.risk}"
        elif it.risk == TIMED_OUT and it.t_merchant - it.t_in < LOOKUP_TIMEOUT_US - CLOCK_SLACK_US:
            yield f"risk: payment {it.id} timed out within {it.t_merchant - it.t_in} microseconds"


def clocks_and_draws(verdicts, read_us):
    """Rule 9. A fair bit strays by six standard deviations once in 500 million tries."""
    for it in verdicts:
        if not all(it.sent_us - CLOCK_SLACK_US <= at <= read_us[it.id] + CLOCK_SLACK_US for at in (it.t_in, it.t_merchant)):
            yield f"clocks: payment {it.id} stayed from {it.sent_us} to {read_us[it.id]}, and read {it.t_in} and {it.t_merchant}"
    words = [word for it in verdicts for word in (it.draw, it.jitter)]
    if len(set(words)) < len(words):
        yield "draws: a random word came twice"
    for bit in range(64):
        if abs(sum(word >> bit & 1 for word in words) - len(words) / 2) > 3 * len(words) ** 0.5:
            yield f"draws: bit {bit} is not fair"


def judge(evidence):
    """The verdicts of a partition must be in their order. Rule 8, on reading again, is in `runs.py`."""
    verdicts = [Verdict(*VERDICT.unpack(value)) for value in evidence.verdicts if len(value) == VERDICT.size]
    if len(verdicts) < len(evidence.verdicts):
        yield f"verdicts: some are not {VERDICT.size} bytes long"
    if Counter(evidence.rejects) != Counter(evidence.junk):
        yield f"rejects: {len(evidence.junk)} sent, and {len(evidence.rejects)} read that are not the same"
    yield from cards(evidence.payments, verdicts)
    yield from shared_roads(verdicts)
    yield from merchants(verdicts, evidence.flags, evidence.closing_ids)
    yield from terminals(verdicts, evidence.closing_ids, evidence.read_us)
    yield from lookups(verdicts, evidence.answers)
    yield from clocks_and_draws(verdicts, evidence.read_us)
