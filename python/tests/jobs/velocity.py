"""Each card's features, with the order in which its events arrived. Release 1 drops a feature and swaps a range."""

import argparse

import tarn


class Event(tarn.Record):
    id: int
    card: int
    at_us: int
    # A chargeback has neither.
    cents: int | None
    terminal: str | None


class Arrivals(tarn.State):
    count: int = 0


def number(answer: tarn.Featured[Event], arrivals: Arrivals) -> tuple[int, tarn.Featured[Event]]:
    arrivals.count += 1
    return arrivals.count, answer


def velocity(arguments: argparse.Namespace) -> tarn.Job:
    job = tarn.Job("velocity", version=arguments.release)
    features: dict[str, tarn.Feature] = {} if arguments.release else {"least": tarn.Min("cents")}
    features |= {
        "count": tarn.Count(where=lambda it: it.cents is not None),
        "chargebacks": tarn.Count(where=lambda it: it.cents is None),
        "spent": tarn.Sum("cents"),
        "mean": tarn.Mean("cents"),
        "most": tarn.Max("cents"),
        "terminals": tarn.Distinct("terminal"),
        "p90": tarn.Quantile("cents", 0.9),
    }
    events = job.source("payments", Event, time="at_us").union(job.source("chargebacks", Event, time="at_us"))
    ranges = ["1m", "1d" if arguments.release else "1h", "30d"]
    events.key_by("card").features(features, over=ranges, name="card").process(number).sink("out")
    return job


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--release", type=int, default=0)
    tarn.main(velocity, parser)
