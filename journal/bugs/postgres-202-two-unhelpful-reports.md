# postgres-202: a table refused every row without a warning, and a title was taken for an empty row

**Found by** the tests of earlier fixes, as leads.

| showed | cause | fix | cost | test |
| --- | --- | --- | --- | --- |
| A table refused every row, and the status said "running, protected" | Only the worker's log told of rows in `tarn_refused` | The status warns while a writer's last ten records or more were all refused | A writer that is opened again counts afresh | `test_the_status_warns_while_a_table_refuses_every_row` |
| A CSV file with a title and then an empty row was refused with "row 2 has nothing in it" | That row is read before the header is judged | If the header has one name, the error adds that it may be a title | None | `test_a_title_above_an_empty_row_is_named` |
