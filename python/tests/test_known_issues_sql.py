"""Open bugs of SQL; see docs/known-issues.md."""

from known_issues import expect, known_issue
from sql_oracle.cases import Rehearsal

TABLES = """CREATE TABLE t (n BIGINT, ts TIMESTAMP, WATERMARK FOR ts AS ts); CREATE TABLE o (n BIGINT);"""


def refusal(*versions: str) -> str | None:
    """Why the last of these cannot start, or cannot follow the one before."""
    first, *later = ({"sql": TABLES + it, "parallelism": 1} for it in versions)
    with Rehearsal() as rehearsal:
        error: str | None = rehearsal.run([{"start": first}, *({"restart": it} for it in later)]).get("error")
    return error


@known_issue("keys that differ in brackets")
def test_keys_that_differ_only_in_their_brackets_can_be_grouped_by_together() -> None:
    error = refusal("INSERT INTO o SELECT count(*) FROM t GROUP BY date_trunc('hour', ts), (n + 1) * 2, n + 1 * 2;")
    expect(error and "duplicate unqualified field name" in error, None, symptom=True)


@known_issue("a rule in front")
def test_a_rule_can_be_added_in_front_of_another_with_the_same_names() -> None:
    rule = "INSERT INTO o SELECT {} OVER (ORDER BY ts RANGE INTERVAL '1' HOUR PRECEDING) AS total FROM t;".format
    error = refusal(rule("sum(n)"), rule("count(*)") + rule("sum(n)"))
    expect(error and "the definition of o.total" in error, None, symptom=True)
