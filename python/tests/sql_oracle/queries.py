"""Random queries. Each has one text for Tarn and one for DuckDB, which differ only in how rows are put in windows."""

from dataclasses import dataclass, replace
from random import Random

from .expressions import KINDS, Column, Expressions
from .tables import COLUMNS, Table


@dataclass(frozen=True)
class Query:
    tarn: str
    duck: str
    columns: list[Column]
    # Columns that tell any two rows apart, so that ROWS has one right answer.
    unique: list[str]
    # The column that has the event time.
    time: str | None
    # The bounds of windows that a join may go by instead, if they are still among the columns.
    edges: tuple[str, ...] = ()

    def around(self, before: str, after: str) -> "Query":
        return replace(self, tarn=before + self.tarn + after, duck=before + self.duck + after)


def listed(items: list[tuple[str, Column]]) -> str:
    return ", ".join(text if text == column.name else f"{text} AS {column.name}" for text, column in items)


class Queries:
    def __init__(self, random: Random, tables: list[Table]) -> None:
        self.random, self.tables = random, tables
        # Each becomes a view, or a part of WITH. Those that it names come before it.
        self.named: list[tuple[str, Query]] = []
        self.count = 0
        self.keeps_state_for_good = False

    def name(self, start: str) -> str:
        self.count += 1
        return f"{start}{self.count}"

    def query(self, depth: int, is_timed: bool = False) -> Query:
        makers = [
            self.select,
            self.select,
            self.over,
            self.over,
            self.windows,
            self.windows,
            self.periods,
            self.union,
            self.join,
            self.join,
            self.as_of,
        ]
        return self.random.choice(makers)(depth - 1, is_timed)

    def source(self, depth: int, is_timed: bool, needs_name: bool = False) -> Query:
        """Something to stand after FROM."""
        earlier = [(name, it) for name, it in self.named if it.time or not is_timed]
        if earlier and self.random.random() < 0.15:
            name, query = self.random.choice(earlier)
        elif depth <= 0 or self.random.random() < 0.2:
            name = self.random.choice(self.tables).name
            query = Query(name, name, COLUMNS, ["id"], "ts")
        else:
            query = self.query(depth, is_timed)
            if not needs_name and self.random.random() < 0.5:
                return query.around("(", ")")
            name = self.name("v")
            self.named.append((name, query))
        return replace(query, tarn=name, duck=name)

    def passed_on(self, source: Query) -> list[tuple[str, Column]]:
        is_needed = {*source.unique, source.time}
        return [(it.name, it) for it in source.columns if it.name in is_needed or self.random.random() < 0.5]

    def where(self, columns: list[Column], word: str = "WHERE") -> str:
        if self.random.random() < 0.6:
            return ""
        # Most conditions would keep too few rows to test anything.
        condition = Expressions(self.random, columns).of("bool", 2)
        return f" {word} " + self.random.choice(
            [condition, f"({condition}) IS NOT FALSE", f"({condition}) IS NOT TRUE"]
        )

    def select(self, depth: int, is_timed: bool) -> Query:
        source = self.source(depth, is_timed)
        items = [
            Expressions(self.random, source.columns).column(self.name("c")) for _ in range(self.random.randint(1, 5))
        ]
        has_star = self.random.random() < 0.2
        passed = [(it.name, it) for it in source.columns] if has_star else self.passed_on(source)
        alias = self.random.choice(["", f" AS {self.name('s')}"])
        query = source.around(
            f"SELECT {'*' if has_star else listed(passed)}, {listed(items)} FROM ", alias + self.where(source.columns)
        )
        return replace(query, columns=[column for _, column in passed + items])

    def keys(self, columns: list[Column]) -> list[tuple[str, Column]]:
        plain = [it for it in columns if it.is_exact]
        plain += [it for it in plain if it.name in ("k", "name")] * 5
        keys = {it.name: (it.name, it) for it in self.random.choices(plain, k=self.random.choice([0, 1, 1, 1, 2]))}
        if self.random.random() < 0.2 and (numbers := [it.name for it in plain if it.kind == "int"]):
            keys[""] = (f"{self.random.choice(numbers)} % 3", Column(self.name("g"), "int"))
        elif self.random.random() < 0.1 and (times := [it.name for it in plain if it.kind == "time"]):
            keys[""] = (f"CAST({self.random.choice(times)} AS DATE)", Column(self.name("g"), "date"))
        return list(keys.values())

    def period(self, source: Query) -> tuple[str, Column]:
        unit = self.random.choice(["second", "minute", "minute", "hour", "day", None])
        text = f"date_trunc('{unit}', {source.time})" if unit else f"CAST({source.time} AS DATE)"
        return text, Column(self.name("p"), "time" if unit else "date")

    def periods(self, depth: int, is_timed: bool) -> Query:
        if is_timed:
            return self.windows(depth, is_timed)
        source = self.source(depth, is_timed=True)
        period, column = self.period(source)
        keys = [*(it for it in self.keys(source.columns) if it[0] != period), (period, column)]
        aggregates = [Expressions(self.random, source.columns).aggregate(self.name("a")) for _ in range(2)]
        groups = [self.random.choice([text, column.name, str(index + 1)]) for index, (text, column) in enumerate(keys)]
        query = source.around(
            f"SELECT {listed(keys + aggregates)} FROM ", f"{self.where(source.columns)} GROUP BY {', '.join(groups)}"
        )
        return replace(
            query, columns=[it for _, it in keys + aggregates], unique=[it.name for _, it in keys], time=None
        )

    def over(self, depth: int, _: bool) -> Query:
        random, has_windows = self.random, self.random.random() < 0.15
        source = self.source(depth, is_timed=True, needs_name=has_windows)
        expressions, items, named = Expressions(random, source.columns), self.passed_on(source), []
        period = self.period(source)[0]
        if has_windows:
            period, start = "window_start, window_end", f"time_bucket(INTERVAL 20 SECOND, {source.time})"
            tarn = f"TABLE(TUMBLE(TABLE {source.tarn}, DESCRIPTOR({source.time}), INTERVAL '20' SECOND))"
            duck = f"(SELECT *, {start} AS window_start, window_start + INTERVAL 20 SECOND AS window_end FROM {source.duck})"
            source = replace(source, tarn=tarn, duck=duck)
            items.append(("window_end", Column(self.name("e"), "time")))
        partitions = [", ".join([text for text, _ in self.keys(source.columns)] + it) for it in [[], [], [period]]]
        for _index in range(random.randint(1, 4)):
            call, column = expressions.aggregate(self.name("a"))
            keys, form = random.choice(partitions), random.choice(["range", "range", "rows", "lag"])
            has_period = keys == partitions[2]
            form = "number" if has_period and random.random() < 0.3 else form
            window = f"{'PARTITION BY ' if keys else ''}{keys} ORDER BY {source.time}"
            if form != "range":
                self.keeps_state_for_good |= not has_period
                window += "".join(f", {it}{random.choice(['', '', ' DESC', ' NULLS FIRST'])}" for it in source.unique)
            if form == "lag":
                column = Column(column.name, random.choice(KINDS))
                call = f"lag({expressions.of(column.kind, 1)}{random.choice(['', ', 1', ', 3'])})"
            elif form == "number":
                call, column = "row_number()", Column(column.name, "int")
            elif has_period and random.random() < 0.6:
                window += random.choice([f" {form.upper()} UNBOUNDED PRECEDING", *([""] if form == "range" else [])])
            else:
                lengths = [
                    "INTERVAL '1' SECOND",
                    "INTERVAL '10' SECOND",
                    "INTERVAL '1' MINUTE",
                    "INTERVAL '2.5 seconds'",
                ]
                start = random.choice(
                    [f"{it} PRECEDING" for it in (lengths if form == "range" else "0125")] + ["CURRENT ROW"]
                )
                window += f" {form.upper()} " + random.choice([start, f"BETWEEN {start} AND CURRENT ROW"])
            if random.random() < 0.2:
                named.append(f"w{column.name} AS ({window})")
                call += f" OVER w{column.name}"
            else:
                call += f" OVER ({window})"
            items.append((f"{call} + 1" if column.kind == "int" and random.random() < 0.2 else call, column))
        # In QUALIFY, DuckDB would take a table's column before an alias, so only the new names are used.
        qualify = (
            self.where([column for text, column in items if text != column.name], "QUALIFY")
            if random.random() < 0.3
            else ""
        )
        qualify += f" AND {items[-1][1].name} IS NOT NULL" if qualify else ""
        clauses = self.where(source.columns) + (f" WINDOW {', '.join(named)}" if named else "") + qualify
        return replace(source.around(f"SELECT {listed(items)} FROM ", clauses), columns=[column for _, column in items])

    def windows(self, depth: int, _: bool) -> Query:
        random, source = self.random, self.source(depth, is_timed=True, needs_name=True)
        keys, time, where = self.keys(source.columns), source.time, self.where(source.columns)
        form, step = random.choice(["TUMBLE", "HOP", "SESSION"]), random.choice([1, 5, 7, 20])
        length = step * random.choice([1, 2, 3, 6]) + random.choice([0, 0, 3]) if form == "HOP" else step
        table, intervals = f"TABLE {source.tarn}", f"INTERVAL '{step}' SECOND"
        if form == "SESSION":
            keys, where = [it for it in keys if it[0] == it[1].name], ""
            names = ", ".join(text for text, _ in keys)
            table += f" PARTITION BY {names if len(keys) == 1 else f'({names})'}" if keys else ""
            by = f"PARTITION BY {names}" if keys else ""
            run = f"PARTITION BY {names}{', ' if keys else ''}run"
            gap = f"INTERVAL {step} SECOND"
            is_first = f"coalesce({time} >= lag({time}) OVER ({by} ORDER BY {time}) + {gap}, true)"
            starts = f"SELECT *, {is_first} AS is_first FROM {source.duck}"
            runs = f"SELECT *, sum(is_first::INT) OVER ({by} ORDER BY {time}) AS run FROM ({starts})"
            edges = f"min({time}) OVER ({run}) AS window_start, max({time}) OVER ({run}) + {gap} AS window_end"
            duck = f"SELECT *, {edges} FROM ({runs})"
        else:
            intervals += f", INTERVAL '{length}' SECOND" if form == "HOP" else ""
            start = f"make_timestamp((epoch_us({time}) // {step}000000 - back) * {step}000000)"
            all_starts = f"SELECT *, {start} AS window_start FROM {source.duck}, range(10) AS steps(back)"
            end = f"window_start + INTERVAL {length} SECOND"
            duck = f"SELECT *, {end} AS window_end FROM ({all_starts}) WHERE {time} < window_end"
        call = f"{form}({table}, DESCRIPTOR({time}), {intervals})"
        names_of = {it: self.name(it[7]) for it in ["window_start", "window_end", "window_time"]}
        bounds = [(it, Column(name, "time")) for it, name in names_of.items()]
        expressions = Expressions(random, source.columns)
        aggregates = [expressions.aggregate(self.name("a")) for _ in range(random.randint(0, 4))]
        groups = [text for text, _ in bounds + keys]
        random.shuffle(groups)
        having = random.choice(
            ["", "", " HAVING count(*) > 1", self.where([column for _, column in aggregates + bounds], "HAVING")]
        )
        before, after = (
            f"SELECT {listed(keys + bounds + aggregates)} FROM ",
            f"{where} GROUP BY {', '.join(groups)}{having}",
        )
        return Query(
            random.choice([f"TABLE({call})", call]),
            f"(SELECT *, window_end - INTERVAL 1 MICROSECOND AS window_time FROM ({duck}))",
            [column for _, column in keys + bounds + aggregates],
            [column.name for _, column in keys + bounds[:1]],
            names_of["window_time"],
            (names_of["window_end"], *([] if form == "SESSION" else [names_of["window_start"]])),
        ).around(before, after)

    def union(self, depth: int, is_timed: bool) -> Query:
        is_timed |= self.random.random() < 0.5
        kinds = self.random.choices(KINDS, k=self.random.randint(1, 4))
        columns = [Column(self.name("u"), kind) for kind in ["text", *(["time"] if is_timed else []), *kinds]]
        branches = []
        for number in range(self.random.choice([2, 2, 3])):
            source = self.source(depth, is_timed)
            by_name = {it.name: it for it in source.columns}
            parts = [
                f"CAST({it} AS DECIMAL(38, 12))" if by_name[it].kind in ("double", "decimal") else it
                for it in source.unique
            ]
            texts = [
                f"concat({number}, {', '.join(f'{it} IS NULL, {it}, 1 = 1' for it in parts)})",
                *([str(source.time)] if is_timed else []),
            ]
            # A later branch may have a narrower type than the first.
            narrower = (
                {"decimal": ["decimal", "int"], "double": ["double", "int"], "time": ["time", "date"]} if number else {}
            )
            texts += [
                Expressions(self.random, source.columns).operand(self.random.choice(narrower.get(it, [it])))
                for it in kinds
            ]
            branches.append(
                source.around(
                    f"SELECT {listed(list(zip(texts, columns, strict=True)))} FROM ", self.where(source.columns)
                )
            )
        tarn, duck = (" UNION ALL ".join(texts) for texts in zip(*((it.tarn, it.duck) for it in branches), strict=True))
        return Query(tarn, duck, columns, [columns[0].name], columns[1].name if is_timed else None)

    def as_of(self, depth: int, _: bool) -> Query:
        random, left, source = self.random, self.source(depth, is_timed=True), self.source(depth, is_timed=True)
        keys = [
            random.choice([it.name for it in side.columns if it.name == "k"] or [f"second({side.time}) % 2"])
            for side in (left, source)
        ]
        # Of two versions with one time, either may hold. So only the first of each second is kept.
        order = ", ".join([str(source.time), *source.unique])
        first = f"row_number() OVER (PARTITION BY {keys[1]}, date_trunc('second', {source.time}) ORDER BY {order})"
        name, constant = self.name("v"), Column(self.name("c"), "int")
        versions = source.around(f"SELECT *, 7 AS {constant.name} FROM ", f" QUALIFY {first} = 1")
        self.named.append((name, replace(versions, columns=[*source.columns, constant])))
        columns = [
            replace(it, name=f"{side}.{it.name}")
            for side, own in [("l", left.columns), ("r", [*source.columns, constant])]
            for it in own
        ]
        names = {
            it.name: self.name("j")
            for it in columns
            if it.name[2:] in [*left.unique, left.time] or random.random() < 0.4
        }
        items = [(it.name, replace(it, name=names[it.name])) for it in columns if it.name in names]
        on = " = ".join(
            key.replace("(", f"({side}.") if "(" in key else f"{side}.{key}"
            for side, key in zip("lr", keys, strict=True)
        )
        word, self.keeps_state_for_good = random.choice(["JOIN", "LEFT JOIN"]), True
        return Query(
            f"{left.tarn} AS l {word} {name} FOR SYSTEM_TIME AS OF l.{left.time} {random.choice(['r', 'AS r'])} ON {on}",
            f"{left.duck} AS l ASOF {word} {name} AS r ON {on} AND l.{left.time} >= r.{source.time}",
            [column for _, column in items],
            [names[f"l.{it}"] for it in left.unique],
            names[f"l.{left.time}"],
        ).around(f"SELECT {listed(items)} FROM ", self.where(columns))

    def join(self, depth: int, is_timed: bool) -> Query:
        random, sides = self.random, {it: self.source(depth, is_timed=True) for it in "lr"}
        columns = {side: [replace(it, name=f"{side}.{it.name}") for it in sides[side].columns] for side in sides}
        expressions = {side: Expressions(random, columns[side]) for side in sides}
        times = [f"{side}.{sides[side].time}" for side in sides]
        edges = [
            [it.name for it in columns[side] if it.name[2:] in sides[side].edges and not is_timed] for side in sides
        ]
        left, right = (random.choice([time, *own]) for time, own in zip(times, edges, strict=True))
        is_left = not is_timed and random.random() < 0.5

        def key(side: str, kinds: list[str]) -> str:
            names = [it.name for it in expressions[side].columns if it.kind in kinds]
            names += [it for it in names if it[2:] in ("k", "name")] * 5
            return random.choice(names) if names else f"second({side}.{sides[side].time}) % 2"

        def shifted(time: str, seconds: int) -> str:
            return f"{time} {'+' if seconds > 0 else '-'} INTERVAL '{abs(seconds)}' SECOND" if seconds else time

        conditions = [f"{key('l', KINDS[:3])} = {key('r', KINDS[:3])}"]
        if all(any(it.kind == "text" for it in columns[side]) for side in sides) and random.random() < 0.4:
            conditions[random.randint(0, 1) :] = [f"{key('r', ['text'])} = {key('l', ['text'])}"]
        least, most = sorted(random.sample([-20, -5, 0, 3, 30], 2))
        conditions += random.choice(
            [
                [f"{right} BETWEEN {shifted(left, least)} AND {shifted(left, most)}"],
                [f"{left} BETWEEN {shifted(right, -most)} AND {shifted(right, -least)}"],
                [f"{right} > {shifted(left, least)}", f"{shifted(right, -most)} <= {left}"],
                [f"{shifted(left, least)} <= {right}", f"{right} < {shifted(left, most)}"],
            ]
        )
        if all(edges) and random.random() < 0.5:
            left, right = edges[0][0], edges[1][0]
            conditions = [f"{left} = {right}", *conditions[: random.randint(0, 1)]]
        both = Expressions(random, columns["l"] + columns["r"])
        if random.random() < 0.3:
            conditions.append(
                f"({random.choice([*expressions.values(), *([] if is_left else [both])]).of('bool')}) IS NOT FALSE"
            )
        random.shuffle(conditions)
        unique = [f"{side}.{name}" for side in sides for name in sides[side].unique]
        items = [
            (it.name, replace(it, name=self.name("j")))
            for it in columns["l"] + columns["r"]
            if it.name in unique or random.random() < 0.3
        ]
        unique = [column.name for text, column in items if text in unique]
        time = Column(self.name("t"), "time")
        items += [
            (right if least >= 0 else left if most <= 0 else f"greatest({left}, {right})", time),
            both.column(self.name("c")),
        ]
        on, where = " AND ".join(conditions), self.where(both.columns)
        word, clauses = "LEFT JOIN" if is_left else random.choice(["JOIN", "INNER JOIN"]), f"ON {on}{where}"
        if not is_left and random.random() < 0.2:
            word, clauses = ",", f"WHERE {on}"
        tarn, duck = (
            f"{one} AS l {word} {other} AS r {clauses}"
            for one, other in zip(*((it.tarn, it.duck) for it in sides.values()), strict=True)
        )
        return Query(
            tarn,
            duck,
            [column for _, column in items],
            unique,
            None if is_left or [left, right] != times else time.name,
        ).around(f"SELECT {listed(items)} FROM ", "")
