"""Counts the visits to each page."""

import tarn


class Visit(tarn.Record):
    page: str


class Count(tarn.Record):
    page: str
    visits: int


class Page(tarn.State):
    visits: int = 0


def count(visit: Visit, page: Page) -> Count:
    page.visits += 1
    return Count(visit.page, page.visits)


job = tarn.Job("my-job", dead_letters="failed")
job.source("visits", Visit).key_by("page").process(count).sink("counts")

if __name__ == "__main__":
    job.main()
