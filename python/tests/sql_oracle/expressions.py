"""Random expressions. Tarn and DuckDB get the same text."""

import re
from dataclasses import dataclass
from random import Random

KINDS = ["int", "decimal", "double", "text", "bool", "time", "date"]
TEXTS = [
    "",
    "a",
    "ab",
    "Ab",
    "b a",
    " a ",
    "a,b,,c",
    "a%",
    "a_b",
    "a\\b",
    'q"',
    "it's",
    "é",
    "Æble",
    "日本語",
    "x\ny",
    "42",
]
PATTERNS = ["%", "a%", "%b", "_", "a_b", "%a%", "a\\b", "A%", "%é%", "__%", "x_y", ""]


@dataclass(frozen=True)
class Column:
    name: str
    kind: str
    # A sum of doubles or a logarithm may differ in its last bits, so it is only passed on, and compared loosely.
    is_exact: bool = True


# `{kind}` stands for any expression of that kind, `{exact}` for an integer or a decimal, `{number}` for any number, and
# `{any}` for expressions of one random kind. A list in brackets stands for one of its items.
GENERIC = [
    "coalesce({same}, {same})",
    "coalesce({same}, NULL, {same})",
    "ifnull({same}, {same})",
    "nullif({same}, {same})",
    "if({bool}, {same}, {same})",
    "greatest({same}, {same})",
    "least({same}, {same}, {same})",
    "CASE WHEN {bool} THEN {same} END",
    "CASE WHEN {bool} THEN {same} WHEN {bool} THEN NULL ELSE {same} END",
    "CASE {any} WHEN {any} THEN {same} ELSE {same} END",
]
TEMPLATES = {
    "int": [
        "({int} [+|-|*] {int})",
        "({int} [%|//] nullif({int}, 0))",
        "mod({int}, [2|7|-3])",
        "(- {int})",
        "[abs|round]({int})",
        "CAST(sign({number}) AS BIGINT)",
        "CAST({number} AS BIGINT)",
        "{number}::BIGINT",
        "CAST(TRY_CAST({number} AS [TINYINT|SMALLINT|INT]) AS BIGINT)",
        "CAST({bool} AS BIGINT)",
        "CAST(CAST({exact} AS TEXT) AS BIGINT)",
        "TRY_CAST({text} AS BIGINT)",
        "[length|char_length]({text})",
        "[strpos|instr]({text}, {text})",
        "position({text} IN {text})",
        "[year|month|day|hour|minute|second]({time})",
        "[year|month|day]({date})",
        "EXTRACT([YEAR|QUARTER|MONTH|WEEK|DAY|DOY|DOW|HOUR|MINUTE|SECOND] FROM {time})",
        "date_part('[year|dow|hours]', {time})",
        "date_diff('[day|hour|minute|second|millisecond]', {time}, {time})",
        "(date_diff('microsecond', {time}, {time}) % 1000003)",
        "(epoch_us({time}) % 1000003)",
    ],
    "decimal": [
        "({decimal} [+|-|*] {exact})",
        "({int} [+|-|*] {decimal})",
        "({decimal} % nullif({exact}, 0))",
        "(- {decimal})",
        "[abs|floor|ceil|ceiling|round]({decimal})",
        "round({decimal}, [0|1|2|5])",
        "CAST({exact} AS DECIMAL([18, 0|18, 1|20, 3|30, 6]))",
        "CAST({double} AS DECIMAL(30, [0|2|3|8]))",
        "TRY_CAST({exact} AS DECIMAL(4, 1))",
        "CAST(CAST({exact} AS TEXT) AS DECIMAL(24, 1))",
        "coalesce({decimal}, {int}::BIGINT)",
    ],
    "double": [
        "({double} [+|-|*] {number})",
        "({number} [+|-|*] {double})",
        "({number} / nullif({number}, 0))",
        "({double} % nullif({double}, 0))",
        "(- {double})",
        "[abs|floor|ceil|round]({double})",
        "round({double}, [1|2])",
        "sqrt(abs({number}))",
        "CAST({number} AS DOUBLE)",
        "CAST(CAST({int} AS TEXT) AS DOUBLE)",
        "TRY_CAST({text} AS DOUBLE)",
        "greatest({double}, {number})",
        "epoch({time})",
        "EXTRACT(EPOCH FROM {time})",
    ],
    "text": [
        "({text} || {text})",
        "({text} || {int})",
        "concat({text}, {int}, {text})",
        "[lower|upper|trim|ltrim|rtrim]({text})",
        "[trim|ltrim|rtrim]({text}, {text})",
        "TRIM([BOTH|LEADING|TRAILING] 'a' FROM {text})",
        "[left|right]({text}, ({int} % 5)::BIGINT)",
        "[substring|substr]({text}, ({int} % 5)::BIGINT)",
        "[substring|substr]({text}, abs({int} % 5)::BIGINT, abs({int} % 4)::BIGINT)",
        "substring({text} || 'xy', -2, [0|1|3])",
        "SUBSTRING({text} FROM [1|2] FOR 2)",
        "[lpad|rpad]({text}, [0|2|5], '[*|éx]')",
        "replace({text}, {text}, {text})",
        "split_part({text}, '[,| |ab]', [1|2|4|-1])",
        "regexp_extract({text}, '[a.?|(b),|^(.)(.)|(x)?(é)]')",
        "regexp_extract({text}, '[(a+)(.*)|(x)?(b)|(,)(.*?),]', [0|1|2])",
        "strftime({time}, '[%Y-%m-%d|%H:%M:%S|at %H]')",
        "CAST({int} AS TEXT)",
        "CAST(CAST({exact} AS DECIMAL(24, 2)) AS VARCHAR)",
        "CAST({bool} AS TEXT)",
        "CAST({time} AS TEXT)",
        "CAST({date} AS STRING)",
    ],
    "bool": [
        "({any} [=|<>|!=|<|<=|>|>=] {any})",
        "({number} [=|<>|<|<=|>|>=] {number})",
        "({time} [<|>=|=] {date})",
        "({time} [<|>] '2024-02-29 00:00:30')",
        "({any} IS [|NOT] DISTINCT FROM {any})",
        "({any} IS [|NOT] NULL)",
        "({bool} IS [|NOT] [TRUE|FALSE])",
        "({bool} [AND|OR] {bool})",
        "({bool} [AND|OR] {bool} [AND|OR] {bool})",
        "(NOT {bool})",
        "({any} [|NOT] BETWEEN {any} AND {any})",
        "({any} [|NOT] IN ({any}, {any}))",
        "({number} [|NOT] IN (0, 1, 2.5, 3, [4|NULL]))",
        "({text} [|NOT] IN ('a', 'ab', ['é'|NULL]))",
        "({text} [|NOT] [LIKE|ILIKE] {pattern})",
        "({text} LIKE {text})",
        "[contains|starts_with|ends_with]({text}, {text})",
        "regexp_matches({text}, '[^a|b$|a.b|(?i)AB]')",
        "CAST({int} AS BOOLEAN)",
        "CAST(CAST({bool} AS TEXT) AS BOOLEAN)",
    ],
    "time": [
        "({time} [+|-] INTERVAL '[1|13|90]' [SECOND|MINUTE|HOUR|DAY|MONTH|YEAR])",
        "(INTERVAL [2 HOURS|'1.5 seconds'] + {time})",
        "({date} + INTERVAL '1' [HOUR|MONTH])",
        "date_trunc('[year|quarter|month|week|day|hour|minute|second|millisecond]', {time})",
        "CAST({date} AS TIMESTAMP)",
        "CAST(CAST({time} AS TEXT) AS TIMESTAMP)",
        "make_timestamp({int}::BIGINT)",
    ],
    "date": ["CAST({time} AS DATE)", "CAST(CAST({date} AS TEXT) AS DATE)"],
}
INEXACT = [
    "[ln|log10|log2](abs({number}) + 1)",
    "exp({number} % 5)",
    "[power|pow](abs({number}) % 100, [2|0.5|3])",
    "[sin|cos|atan|radians]({number} % 100)",
    "[asin|acos](({int} % 11) / 10)",
]
AGGREGATES = {
    "int": ["count(*)", "count({any})", "count(DISTINCT {any})", "sum({int})", "[min|max]({int})"],
    "decimal": ["[sum|min|max]({decimal})"],
    **{kind: [f"[min|max]({{{kind}}})"] for kind in ["double", "text", "bool", "time", "date"]},
}
INEXACT_AGGREGATES = [
    "sum({double})",
    "avg({number})",
    "[stddev|stddev_samp|stddev_pop|variance|var_samp|var_pop]({number} % 1000)",
]


def quoted(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


class Expressions:
    """Makes expressions over some columns."""

    def __init__(self, random: Random, columns: list[Column]) -> None:
        self.random, self.columns = random, [it for it in columns if it.is_exact]

    def of(self, kind: str, depth: int = 2) -> str:
        if depth > 0 and self.random.random() < 0.75:
            return self.fill(
                self.random.choice(GENERIC if self.random.random() < 0.2 else TEMPLATES[kind]), depth - 1, kind
            )
        names = [it.name for it in self.columns if it.kind == kind]
        return self.random.choice(names) if names and self.random.random() < 0.8 else self.literal(kind)

    def operand(self, kind: str, depth: int = 2) -> str:
        """Where two decimals together have over 38 digits, DuckDB drops some after the point. Tarn does not."""
        text = self.of(kind, depth)
        is_wide = kind == "decimal" and not re.fullmatch(r"[(-]*[\d.]+\)?|price", text)
        return f"CAST({text} AS DECIMAL({self.random.choice(['19, 2', '19, 4', '24, 6'])}))" if is_wide else text

    def fill(self, template: str, depth: int, same: str = "int") -> str:
        random, any_kind = self.random, self.random.choice(KINDS)

        def part(match: re.Match[str]) -> str:
            if match[1] is not None:
                return random.choice(match[1].split("|"))
            if match[2] == "pattern":
                return quoted(random.choice(PATTERNS))
            kinds = {"same": [same], "any": [any_kind], "exact": KINDS[:2], "number": KINDS[:3]}
            return self.operand(random.choice(kinds.get(match[2], [match[2]])), depth)

        return re.sub(r"\[([^]]*)]|{(\w+)}", part, template)

    def literal(self, kind: str) -> str:
        choices = {
            "int": ["0", "1", "2", "3", "7", "(-1)", "(-12)", "100"],
            "decimal": ["0.5", "2.5", "(-1.25)", "10.00", "0.001"],
            "double": ["0e0", "2.5e0", "(-1.5e0)", "1e2", "1e-1"],
            "text": [quoted(it) for it in TEXTS],
            "bool": ["TRUE", "FALSE"],
            "time": [
                "TIMESTAMP '2024-02-29 00:00:10'",
                "TIMESTAMP '2023-12-31 23:59:59.25'",
                "TIMESTAMP '1969-07-20 20:17:40.5'",
            ],
            "date": ["DATE '2024-02-29'", "DATE '2021-01-03'"],
        }
        return self.random.choice(choices[kind])

    def column(self, name: str, depth: int = 3) -> tuple[str, Column]:
        if self.random.random() < 0.08:
            return self.fill(self.random.choice(INEXACT), 1), Column(name, "double", is_exact=False)
        kind = self.random.choice(KINDS)
        return self.of(kind, depth), Column(name, kind)

    def aggregate(self, name: str) -> tuple[str, Column]:
        kind, is_exact = self.random.choice(["int", "int", "int", *KINDS]), self.random.random() < 0.8
        call = self.fill(self.random.choice(AGGREGATES[kind] if is_exact else INEXACT_AGGREGATES), 1)
        call += f" FILTER (WHERE {self.of('bool', 1)})" if self.random.random() < 0.3 else ""
        return call, Column(name, kind if is_exact else "double", is_exact)
