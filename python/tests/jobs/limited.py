"""Counts payments by card. With `--limits` it also joins each with a table."""

import argparse

import tarn


class Total(tarn.State):
    count: int = 0


def totals(card: str, total: Total) -> str:
    total.count += 1
    return f"{card} {total.count}"


def limited(arguments: argparse.Namespace) -> tarn.Job:
    job = tarn.Job("limited", version=int(arguments.limits))
    counted = job.source("payments", tarn.Text()).key_by(lambda card: card).process(totals)
    if arguments.limits:
        limits = job.source("limits", tarn.Changelog(tarn.Text(), int))
        counted = counted.join_table(limits, lambda text, limit: f"{text} of {limit}", name="limit")
        job.discard("audit", since=1)
    else:
        # The launcher takes messages only for streams that the job reads.
        job.source("limits", int, name="audit").sink("audited")
    counted.sink("out")
    return job


parser = argparse.ArgumentParser()
parser.add_argument("--limits", action="store_true")
tarn.main(limited, parser)
