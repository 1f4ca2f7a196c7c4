"""A job that is too slow for its input, whatever the keys."""

import time

import tarn


def crawl(number: int) -> int:
    time.sleep(0.003)
    return number


job = tarn.Job("skewed")
job.source("in", int).key_by(lambda it: it).map(crawl).sink("out")
job.main()
