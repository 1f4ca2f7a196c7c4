# One reader for a live job and its backfill

A rule that fired on history never fired live, since the field `cardCountry` filled `card_country` only in the backfill. Other lines passed one reader and stopped the other.
Each reader had its own rules for names and for values.

## Options

| option | outcome |
| --- | --- |
| Send every live message through the backfill's cells | Not built. It parses each message twice, and SQL's own scanner exists because [one more pass took half of a filter's time](sql.md) |
| Make the backfill as strict as the live job | Not built. It would refuse the header `Card ID`, which the manual allows |
| Keep each quick path, and share the code for all that it leaves | Chosen |

Names go by `format/row/names.rs`: the same name, or else the same but for case, or else any spelling. SQL asks there only if a column is unfilled and a field is left over.
Python asks before it decodes if the type has a default anywhere, and otherwise only once decoding has failed.

A Rust type is read through a wrapper of serde's deserializer, which sees each struct's fields. It reads a message as it is written until some name is another spelling of a field's. A later name may be nearer, so it then starts again, and lists each object's names first.
The wrapper was there for wide integers, and now reads every message. Its cost was not measured.

For values, SQL's live reader falls back on the backfill's conversion of one cell. The backfill passes any JSON that it cannot convert to the live reader, as it is written.

## A wrong guess

It seemed that a backfill could write a nested object again from its cells. But a `TEXT` column gets the object's very text, and a pattern that reads it depends on its spaces.
So a line's nested values keep their text beside their cells, as `Cell::Written`. They take twice the room in a backfill's temporary files.

## What is left

- Under `flatten` or in a tagged enum, serde does not say which fields a Rust type has. Both readers then take only exact names, and a message that fills none.
- The value of a `Changelog` may still fill no field, since an export's row with a key and only other columns is ordinary. An envelope there is a record of defaults, if every field has one.
- In Python and Rust, a backfill converts values that the live job rejects, such as `"5"` for an integer. The live job then says so.
