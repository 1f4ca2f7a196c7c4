"""Random jobs in which rows wait in every kind of stage, and the small edits that make their next versions.

All amounts are positive, and a condition only asks for a sum or a count to be above something. So a frame that lacks rows gives
no row that the true one would not. Where a job takes partial values, they are between the row's own and the true one.
"""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from datetime import datetime, timedelta
from random import Random
from typing import Literal

# Tarn's text, or DuckDB's with the most or the least that each frame may give, or with null wherever that is allowed too.
Dialect = Literal["tarn", "whole", "least", "surest"]
START = datetime(2024, 1, 1)
# Each with its range in seconds. The longest is still filling at the next upgrade.
FRAMES = {f"RANGE INTERVAL '{it}' SECOND PRECEDING": it for it in [10, 30, 400]} | {", id ROWS 3 PRECEDING": 0}
DISPUTED = "base s JOIN disputes d ON d.payment = s.id AND d.ts BETWEEN s.ts AND s.ts + INTERVAL '30' SECOND"
ARGUMENTS = ["1", "{cents}", "{cents} * 2", "CASE WHEN {watched} THEN {cents} ELSE 1 END"]
FILTERS = ["{shop} = 0", "{shop} <> 0", "{cents} > 20", "{watched}"]
LAG = "WATERMARK FOR ts AS ts - INTERVAL '10' SECOND"


@dataclass
class Over:
    argument: str
    key: str
    frame: str
    # The second at which an upgrade has last started it empty.
    started_s: int | None = None
    has_lost_rows: bool = False

    def text(self, dialect: Dialect, takes_partial: bool) -> str:
        window = f"OVER (PARTITION BY {self.key} ORDER BY ts {self.frame})"
        whole, range_s = f"sum({self.argument}) {window}", FRAMES[self.frame]
        is_partial = self.started_s is not None and (takes_partial or self.has_lost_rows)
        if dialect == "tarn":
            return whole
        if dialect == "surest":
            least = self.text("least", takes_partial)
            # It waits for the rows that have lacked a column which it reads.
            if self.has_lost_rows and not takes_partial and range_s not in (10, 30):
                return "NULL::BIGINT"
            if self.started_s is None or takes_partial:
                return least
            start = f"TIMESTAMP '{START + timedelta(seconds=self.started_s + range_s)}'"
            is_full = f"ts >= {start}" if range_s else f"count(*) FILTER (ts >= {start}) {window} = 4"
            return f"CASE WHEN {is_full} THEN {least} END"
        # A frame that is long, or goes by the number of rows, does not get over a loss near the upgrade.
        if self.has_lost_rows and range_s not in (10, 30):
            return "0" if dialect == "least" else "99999"
        if dialect == "whole":
            # The tasks of an earlier sort stop at different times, so the first rows of a new frame have gaps.
            return "99999" if is_partial and not range_s else whole
        # A row that has waited behind a union has the former version's list.
        return ("1" if "{watched}" in self.argument else self.argument) if is_partial else whole


@dataclass
class Rule:
    table: str
    # With `id`, it tells a row from the table's others.
    label: str
    view: str
    condition: str
    columns: dict[str, str]
    # If it has a frame of its own, which gives the column `total`.
    over: Over | None = None
    is_windowed: bool = False

    def text(self, dialect: Dialect, takes_partial: bool) -> str:
        columns = self.columns | ({"total": self.over.text(dialect, takes_partial)} if self.over else {})
        listed = "".join(f", {text} AS {name}" for name, text in columns.items())
        if not self.is_windowed:
            return f"SELECT id, '{self.label}' AS label{listed} FROM {self.view} WHERE {self.condition}"
        minute = "date_trunc('minute', ts)"
        return (
            f"SELECT minute({minute}) * 60 + 30 AS id, '{self.label} ' || CAST({{card}} AS TEXT) AS label{listed} "
            f"FROM {self.view} GROUP BY {{card}}, {minute} HAVING {self.condition}"
        )

    def names(self) -> list[str]:
        return [*self.columns, *(["total"] if self.over else [])]


@dataclass
class Version:
    # The columns of the first view, each with what the view calls it.
    names: dict[str, str]
    is_union: bool
    condition: str
    watched_count: int
    overs: dict[str, Over]
    # The key of each as-of join, and the columns of their table.
    lookups: list[str]
    levels: list[str]
    dispute_join: str
    rules: list[Rule]
    takes_partial: bool
    start_s: int = 0
    serial: int = 0
    discards: list[str] = field(default_factory=list)

    def views(self, dialect: Dialect) -> dict[str, str]:
        watched = f"card IN ({', '.join(str(3 * it) for it in range(250))}, {self.watched_count})"
        listed = ", ".join(f"{watched if it == 'watched' else it} AS {name}" for it, name in self.names.items())
        streams = ["shop", "web"] if self.is_union else ["shop"]
        overs = "".join(f", {over.text(dialect, self.takes_partial)} AS {name}" for name, over in self.overs.items())
        kept, columns, joins = f"id IS NOT NULL AND {self.condition}", "", ""
        for index, key in enumerate(self.lookups):
            columns += "".join(f", c{index}.{it} AS {it}{index}" for it in self.levels)
            joins += (
                f" JOIN cards FOR SYSTEM_TIME AS OF s.ts c{index} ON s.{key} = c{index}.card"
                if dialect == "tarn"
                else f" ASOF JOIN cards c{index} ON s.{key} = c{index}.card AND s.ts >= c{index}.ts"
            )
        if self.dispute_join:
            bounds = "d.ts BETWEEN s.ts AND s.ts + INTERVAL '30' SECOND"
            joins += f" {self.dispute_join} disputes d ON d.payment = s.id AND {bounds}"
        views = {
            "base": " UNION ALL ".join(f"SELECT id, ts, {listed} FROM {it} WHERE {kept}" for it in streams),
            "scored": f"SELECT *{overs} FROM base",
            "joined": f"SELECT s.*{columns} FROM scored s{joins}",
        }
        return {name: text.format(**self.names) for name, text in views.items()}

    def query(self, rule: Rule, dialect: Dialect) -> str:
        return rule.text(dialect, self.takes_partial).format(**self.names)

    def sql(self) -> str:
        def declared(names: list[str]) -> str:
            return "".join(f", {it} BIGINT" for it in names)

        paid = declared([it for it in self.names if it != "watched"])
        statements = [
            "SET late_rows = 'late'",
            *["SET while_filling = 'partial'"] * self.takes_partial,
            *(f"CREATE TABLE {it} (id BIGINT{paid}, ts TIMESTAMP, {LAG})" for it in ["shop", "web"]),
            f"CREATE TABLE cards (card BIGINT{declared(self.levels)}, ts TIMESTAMP, {LAG})",
            f"CREATE TABLE disputes (payment BIGINT, ts TIMESTAMP, {LAG})",
            *(f"CREATE VIEW {name} AS {text}" for name, text in self.views("tarn").items()),
            *{f"CREATE TABLE {it.table} (id BIGINT, label TEXT{declared(it.names())})": None for it in self.rules},
            *(f"INSERT INTO {it.table} {self.query(it, 'tarn')}" for it in self.rules),
        ]
        return ";\n".join([*statements, "\n".join(self.discards)])

    def fresh(self, word: str) -> str:
        self.serial += 1
        return f"{word}{self.serial}"

    def withholds(self, name: str) -> bool:
        """Whether a frame that gives a column of this name may be null."""
        overs = [it.over for it in self.rules] if name == "total" else [self.overs.get(name)]
        return not self.takes_partial and any(it and (it.started_s is not None or it.has_lost_rows) for it in overs)

    def alone(self) -> list[Rule]:
        """The rules that have tables of their own. The first rule is never edited."""
        return [
            it
            for it in self.rules[1:]
            if it.table == it.label and sum(it.table == other.table for other in self.rules) == 1
        ]

    def readers(self) -> list[Rule]:
        """Those of them that can name the columns with `OVER`."""
        return [it for it in self.alone() if it.view != "base" and not it.is_windowed]

    def windows(self) -> list[Rule]:
        return [it for it in self.alone() if it.is_windowed]


def random_over(random: Random) -> Over:
    return Over(random.choice(ARGUMENTS), random.choice(["{card}", "{card}", "{shop}"]), random.choice(list(FRAMES)))


def above(random: Random, value: str) -> str:
    return f"{value} > {random.choice([0, 0, 1, 30])}"


def random_rule(random: Random, job: Version, kind: str) -> Rule:
    name = job.fresh("rule")
    if kind == "window":
        view, columns = random.choice(["base", "scored"]), {"owed": "coalesce(sum({cents}), 0)"}
        return Rule(name, name, view, above(random, "count(*)").replace("30", "0"), columns, is_windowed=True)
    # The rules of each of these three kinds share a table, and their stages may have one definition.
    if kind == "total":
        owed = random.choice(["count(*)", "sum({cents})", "max({cents})"])
        return Rule("totals", name, "base", f"{owed} > 0", {"owed": owed + " + 0"}, is_windowed=True)
    if kind == "pair":
        return Rule("pairs", name, DISPUTED, random.choice(FILTERS), {})
    if kind == "alert" and (twins := [it for it in job.rules if it.over]) and random.random() < 0.6:
        twin = random.choice(twins)
        return replace(twin, label=name, over=twin.over and Over(twin.over.argument, twin.over.key, twin.over.frame))
    if kind == "alert":
        return Rule("alerts", name, "base", random.choice(FILTERS), {}, over=random_over(random))
    condition = random.choice(["true", "{watched}", above(random, random.choice(list(job.overs)))])
    return Rule(name, name, kind, condition, {"cents": "{cents}"} | {it: it for it in job.overs})


def first_version(random: Random) -> Version:
    job = Version(
        names={it: it for it in ["card", "shop", "cents", "watched"]},
        is_union=random.random() < 0.4,
        condition=random.choice(["true", "cents > 5"]),
        watched_count=0,
        overs={f"over{it}": random_over(random) for it in "abc"[: random.randint(1, 3)]},
        lookups=["{card}"] * random.randint(0, 1),
        levels=["level"],
        dispute_join=random.choice(["", "JOIN", "LEFT JOIN"]),
        rules=[Rule("tap", "tap", "joined", "true", {})],
        takes_partial=random.random() < 0.3,
    )
    job.rules += [random_rule(random, job, it) for it in ["scored", "joined", "window"]]
    for kind in random.choices(["alert", "alert", "total", "pair"], k=random.randint(0, 5)):
        job.rules.append(random_rule(random, job, kind))
    return job


# Each edit raises `IndexError` if the job has nothing that it could apply to.


def new_over(random: Random, job: Version) -> str:
    name = job.fresh("over")
    job.overs[name] = replace(random_over(random), started_s=job.start_s)
    return name


def add_a_frame(random: Random, job: Version) -> None:
    name = new_over(random, job)
    random.choice(job.readers()).columns[name] = name


def add_an_aggregate(random: Random, job: Version) -> None:
    random.choice(job.windows()).columns[job.fresh("most")] = f"max({random.choice(ARGUMENTS)} + {job.serial})"


def declare_fee(random: Random, job: Version) -> Rule:
    job.names["fee"] = random.choice([it for it in ["fee"] if it not in job.names])
    return random.choice(job.readers())


def add_a_tables_column(random: Random, job: Version) -> None:
    declare_fee(random, job).columns["fee"] = "{fee}"


def add_a_rule(random: Random, job: Version) -> None:
    rule = random_rule(random, job, random.choice(["scored", "joined", "window", "alert", "alert", "total", "pair"]))
    if rule.over:
        rule.over.started_s = job.start_s
    job.rules.insert(random.randint(1, len(job.rules)), rule)


def move_columns(random: Random, job: Version) -> None:
    job.overs = dict(random.sample(list(job.overs.items()), len(job.overs)))
    job.names = dict(random.sample(list(job.names.items()), len(job.names)))


def move_rules(random: Random, job: Version) -> None:
    job.rules[1:] = random.sample(job.rules[1:], len(job.rules) - 1)


def add_a_rule_and_move_all(random: Random, job: Version) -> None:
    add_a_rule(random, job)
    move_rules(random, job)


def change_a_condition(random: Random, job: Version) -> None:
    random.choice(job.readers()).condition = above(random, random.choice(["{cents}", *job.overs]))


def widen_a_condition(random: Random, job: Version) -> None:
    rule = random.choice(job.readers())
    rule.condition += f" OR {above(random, new_over(random, job))}"


def drop_a_frame(random: Random, job: Version) -> None:
    name = random.choice([it for it in list(job.overs)[1:] if all(it not in rule.condition for rule in job.rules)])
    del job.overs[name]
    for rule in job.rules:
        rule.columns.pop(name, None)


def change_a_frame(random: Random, job: Version) -> None:
    over, other = random.choice(list(job.overs.values())), random_over(random)
    part = random.choice(["argument", "frame", "frame", "key"])
    setattr(over, part, getattr(other, part))


def rename_a_column(random: Random, job: Version) -> None:
    job.names[random.choice(list(job.names))] = job.fresh("name")


def swap_two_names(random: Random, job: Version) -> None:
    one, other = random.sample(["card", "shop", "cents"], 2)
    job.names[one], job.names[other] = job.names[other], job.names[one]


def lengthen_the_list(random: Random, job: Version) -> None:
    job.watched_count += 1


def change_the_first_condition(random: Random, job: Version) -> None:
    job.condition = f"cents > {random.randint(6, 40)}"


def decide_by_a_new_column(random: Random, job: Version) -> None:
    if random.random() < 0.5:
        declare_fee(random, job).condition = random.choice(["{fee} > 0", "{fee} IS NULL", "{shop} = 0 OR {fee} > 0"])
    else:
        random.choice(job.readers()).condition = above(random, new_over(random, job))


def change_an_aggregate(random: Random, job: Version) -> None:
    rule = random.choice(job.windows())
    if random.random() < 0.5:
        rule.columns["owed"] = "coalesce(sum({cents} + 1), 0)"
    else:
        rule.condition = "min({cents}) > 0"


def remove_a_rule(random: Random, job: Version) -> None:
    job.rules.remove(random.choice([it for it in job.rules if it.over] + job.rules[1:]))


def split_a_rule(random: Random, job: Version) -> None:
    rule = random.choice([it for it in job.readers() if it.view == "scored"])
    rule.columns = {"cents": "{cents}"}
    job.rules.append(replace(rule, view=random.choice(["base", "scored"]), condition="{shop} = 0"))
    rule.condition = f"{{shop}} <> 0 AND ({rule.condition})"


def join_the_table_again(random: Random, job: Version) -> None:
    random.choice(job.lookups)
    job.lookups.append("{shop}")


def add_to_the_joined_table(random: Random, job: Version) -> None:
    random.choice(job.lookups)
    job.levels.append(random.choice([it for it in ["tier"] if it not in job.levels]))
    rule = random.choice([it for it in job.readers() if it.view == "joined"])
    rule.columns["tier"] = "tier0"


Edit = Callable[[Random, Version], None]
NEVER_REFUSED: list[Edit] = [
    add_a_frame,
    add_an_aggregate,
    add_a_tables_column,
    add_a_rule,
    move_columns,
    move_rules,
    add_a_rule_and_move_all,
    change_a_condition,
    widen_a_condition,
]
EDITS: list[Edit] = [
    *NEVER_REFUSED,
    drop_a_frame,
    change_a_frame,
    rename_a_column,
    swap_two_names,
    lengthen_the_list,
    change_the_first_condition,
    decide_by_a_new_column,
    change_an_aggregate,
    remove_a_rule,
    split_a_rule,
    join_the_table_again,
    add_to_the_joined_table,
]
