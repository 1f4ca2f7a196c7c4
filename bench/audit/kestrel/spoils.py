"""Checks the checker: it must refuse a sound record once that has been spoiled."""

import random

from kestrel.rules import VERDICT, Verdict, judge


def spoiled(evidence):
    verdicts, place = evidence.verdicts, random.randrange(len(evidence.verdicts))
    victim = verdicts[place]
    instead = lambda *values: evidence._replace(verdicts=[*verdicts[:place], *values, *verdicts[place + 1 :]])
    yield "a dropped verdict", instead()
    yield "a doubled verdict", instead(victim, victim)
    yield "the reverse order", evidence._replace(verdicts=verdicts[::-1])
    yield "a dropped reject", evidence._replace(rejects=evidence.rejects[1:])
    yield "a flag without effect", evidence._replace(flags=evidence.flags + evidence.flags[-1:])
    for index, field in enumerate(Verdict._fields):
        words = list(VERDICT.unpack(victim))
        words[index] ^= 1
        yield f"a verdict with another {field}", instead(VERDICT.pack(*words))


def blind_spots(evidence):
    caught = {name: any(judge(record)) for name, record in spoiled(evidence)}
    print(f"kestrel: the checker refused {sum(caught.values())} of {len(caught)} spoiled records")
    return (f"checker: it misses {name}" for name, is_caught in caught.items() if not is_caught)
