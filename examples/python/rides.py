"""Watches the rides of a bicycle-hire scheme. `docs/tutorial-python.md` builds this job."""

import argparse
from datetime import datetime, timedelta

import tarn


class Ride(tarn.Record):
    id: int
    bike: int
    dock: str
    minutes: int
    ended_at: datetime


def rides(workshop: str | None = None) -> tarn.Job:
    job = tarn.Job("rides", dead_letters="failed")
    reports = job.source("rides", Ride, time="ended_at", lag=30, idle_after=10)
    rides = reports.key_by("id").process(drop_repeats)
    count_arrivals(rides)
    worn_bikes = rides.key_by("bike").process(wear)
    if workshop:
        book_repairs(worn_bikes, workshop).sink("bookings")
    else:
        worn_bikes.map(lambda repair: repair.bike).sink("worn-bikes")
    return job


class Bike(tarn.State):
    minutes: int = 0
    repairs: int = 0


class Repair(tarn.Record):
    bike: int
    number: int


def wear(ride: Ride, bike: Bike) -> Repair | None:
    bike.minutes += ride.minutes
    if ride.minutes > 24 * 60:
        raise ValueError("the ride is impossibly long")
    if bike.minutes < 600:
        return None
    bike.minutes = 0
    bike.repairs += 1
    return Repair(ride.bike, bike.repairs)


SEEN = tarn.ValueState[bool]("seen", time_to_live=timedelta(hours=1))


def drop_repeats(ride: Ride, _: None) -> Ride | None:
    is_new = not SEEN.get()
    SEEN.set(True)
    return ride if is_new else None


def count(arrivals: int, ride: Ride) -> int:
    return arrivals + 1


def count_arrivals(rides: tarn.Stream[Ride]) -> None:
    arrivals, late = rides.key_by("dock").window(timedelta(minutes=1), count)
    arrivals.sink("arrivals")
    late.sink("late-rides")


def book(repair: Repair, outcome: int | tarn.Refusal | tarn.Unanswered) -> tuple[int, int | None]:
    return repair.bike, outcome if isinstance(outcome, int) else None


def book_repairs(repairs: tarn.Stream[Repair], workshop: str) -> tarn.Stream[tuple[int, int | None]]:
    return repairs.lookup(
        tarn.Http(workshop, int),
        id="number",
        ask=lambda repair: tarn.Request.post("bookings", json=repair.bike),
        finish=book,
        timeout=2,
        concurrency=16,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Watches the rides of a bicycle-hire scheme")
    parser.add_argument("--workshop", metavar="URL", help="books worn bikes in at this API")
    tarn.main(lambda arguments: rides(arguments.workshop), parser)
