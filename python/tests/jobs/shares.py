"""Divides by its input, and shows what its process was started with."""

import os
from pathlib import Path

import numpy  # noqa: F401
import tarn
from threadpoolctl import threadpool_info

print("this is no part of the plan", flush=True)


def share(people: int) -> tuple[int, str, int]:
    return 12 // people, os.environ["PYTHONHASHSEED"], threadpool_info()[0]["num_threads"]


job = tarn.Job("shares")
if Path("weights").exists():
    job.model("weights", Path.read_text)
job.source("in", int).map(share).sink("out")
job.main()
