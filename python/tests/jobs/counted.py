"""Counts its records under a key that is a tuple, and fails on zero."""

import tarn


def share(people: int, seen: list[int], cx: tarn.Context) -> int:
    cx.count("people", people)
    return 12 // people


job = tarn.Job("counted")
job.source("in", int).key_by(lambda people: ("table", people)).process(share, state=list).sink("out")
job.main()
