"""Open bugs of the PostgreSQL sink; see docs/known-issues.md."""

from pathlib import Path

import test_postgres
from known_issues import expect, known_issue
from test_postgres import create, write

address = test_postgres.address


@known_issue("clients-808")
def test_a_whole_float_fills_a_column_of_integers(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (it bigint)")
    expect(write(database, tmp_path, "[dict(it=250.0)]"), (["250"], 0), symptom=([], 1))


@known_issue("clients-809")
def test_an_upserts_key_goes_to_the_column_of_its_name_in_lower_case(address: str, tmp_path: Path) -> None:
    database = create(address, "CREATE TABLE t (cardId int PRIMARY KEY, it int)")
    expect(write(database, tmp_path, "[dict(cardId=1, it=2)]", upsert=True), (["2"], 0), symptom=([], 1))
