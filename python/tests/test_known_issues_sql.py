"""Open bugs of SQL; see docs/known-issues.md."""

import test_sql
from known_issues import expect, known_issue
from sql_oracle.cases import Rehearsal
from test_sql_filling import RANGE, written

rehearsal = test_sql.rehearsal


@known_issue("fills without end")
def test_a_window_does_not_count_a_lag_that_is_still_withheld(rehearsal: Rehearsal) -> None:
    view = "CREATE VIEW v AS SELECT *, lag(id, 4) OVER (PARTITION BY card ORDER BY at) AS earlier FROM t;"
    rule = "INSERT INTO o SELECT 1, count(earlier) FROM v GROUP BY date_trunc('minute', at);"
    expect(written(rehearsal, ("", range(4)), (view + rule, range(4, 12))), {1: 6}, {1: None}, {}, symptom={1: 4})


@known_issue("a rule in front of a longer one")
def test_two_rules_whose_frames_wait_in_joins_can_change_places(rehearsal: Rehearsal) -> None:
    join = "JOIN t u ON u.id = id0 AND u.at BETWEEN at0 AND at0 + INTERVAL '1' MINUTE"
    rule = (
        f"INSERT INTO o SELECT {{}}, n FROM (SELECT id AS id0, at AS at0, count(*) {RANGE} AS n FROM t) {join};".format
    )
    outcome = written(rehearsal, (rule(1) + rule(2), range(4)), (rule(2) + rule(1), range(4, 8)))
    expect("refused" if isinstance(outcome, str) else outcome, {1: 4, 2: 4}, symptom="refused")
