"""Watches Loom's two tables through psql, and holds them against its `cloth`."""

import json
import subprocess
import time
from collections import defaultdict

from clients import background

KNOT = "lane text, n bigint, at_us bigint, draw numeric, sum numeric"


def by_lane(knots):
    lanes = defaultdict(list)
    for knot in knots:
        lanes[knot["lane"]].append(knot)
    return lanes


def are_made(url, prefix):
    return subprocess.run(["psql", "-Xd", url, "-c", f'TABLE "{prefix}tips"'], capture_output=True).returncode == 0


class Tables:
    """`woven` gets a row for each piece of cloth, and has no key that could hide a repeat. `tips` has each lane's last."""

    def __init__(self, url, prefix):
        self.url, self.woven, self.tips = url, f'"{prefix}woven"', f'"{prefix}tips"'
        self.seen_woven, self.seen_tips, self.read_at, self.closed = {}, [], {}, False
        self.query(f"""CREATE TABLE {self.woven} (id bigserial, writer xid8 DEFAULT pg_current_xact_id(), {KNOT});
                       CREATE INDEX ON {self.woven} (writer);
                       CREATE TABLE {self.tips} ({KNOT}, PRIMARY KEY (lane))""")
        background(self.follow)

    def query(self, sql):
        command = ["psql", "-XAtq", "-d", self.url, "-c", sql]
        return subprocess.run(command, check=True, capture_output=True, text=True, timeout=20).stdout

    def read(self, since=0):
        """The oldest open transaction, the rows of those from `since` on by their ids, and the tips."""
        oldest, woven, tips = json.loads(self.query(f"""SELECT json_build_array(
            pg_snapshot_xmin(pg_current_snapshot()),
            (SELECT json_agg(json_build_array(id, to_jsonb(w) - 'id' - 'writer') ORDER BY id)
             FROM {self.woven} w WHERE writer >= '{since}'),
            (SELECT json_agg(t) FROM {self.tips} t))"""))
        return oldest, dict(woven or []), tips or []

    def follow(self, since=0):
        while not self.closed:
            time.sleep(0.2)
            try:
                since, woven, tips = self.read(since)
            except subprocess.SubprocessError:
                continue
            now = time.time()
            self.seen_tips += [(tip["lane"], tip["n"], tip["sum"]) for tip in tips]
            for row_id, knot in woven.items():
                self.seen_woven[row_id, knot["sum"]] = knot
                self.read_at.setdefault((knot["lane"], knot["n"]), now)

    def judge(self, cloth):
        self.closed = True
        _, woven, tips = self.read()
        lanes = by_lane(json.loads(value)["knot"] for value in cloth)
        if by_lane(woven.values()) != lanes:
            yield f"tables: woven has {len(woven)} rows that are not, in each key's order, the {len(cloth)} pieces of cloth"
        if any(woven.get(row_id) != knot for (row_id, _), knot in list(self.seen_woven.items())):
            yield "tables: a row that was read from woven did not stand"
        if by_lane(tips) != {lane: knots[-1:] for lane, knots in lanes.items()}:
            yield "tables: tips does not have each lane's last knot"
        reached = defaultdict(int)
        for lane, n, total in list(self.seen_tips):
            if not reached[lane] <= n <= len(lanes[lane]) or lanes[lane][n - 1]["sum"] != total:
                yield f"tables: the tip of {lane!r:.40} was read at {n}, after {reached[lane]}, and did not stand"
            reached[lane] = n
