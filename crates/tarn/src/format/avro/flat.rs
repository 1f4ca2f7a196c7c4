//! Reads the commonest datum without the library's tree of values: a record of plain fields, whose types need no conversion.
//!
//! It gives up at anything else, and at any damage. The library then reads the same bytes, and says what is wrong.

use super::datum::Datum;
use super::place::Place;
use apache_avro::Schema;
use apache_avro::schema::SchemaKind;

/// Whether what `writer` writes may be [read](read) as `own`. Both must have the same fields, in the same order.
pub(super) fn suits(writer: Place<'_>, own: Place<'_>) -> bool {
    let (Schema::Record(written), Schema::Record(record)) = (writer.schema, own.schema) else { return false };
    let is_plain = |one: Place<'_>, other: Place<'_>| {
        use SchemaKind::{Boolean, Double, Float, Int, Long, Null, String};
        SchemaKind::from(one.schema) == SchemaKind::from(other.schema)
            && matches!(one.underlying(), Null | Boolean | Int | Long | Float | Double | String)
            && !matches!(one.schema, Schema::Uuid(_))
    };
    let is_alike = |one: Place<'_>, other: Place<'_>| match (one.schema, other.schema) {
        // Between two numbers, or two texts, a value may have a choice of branches.
        (Schema::Union(_), Schema::Union(_)) => {
            [one, other].iter().all(|it| it.branches().count() == 2 && it.branches().any(Place::is_null))
                && one.branches().zip(other.branches()).all(|(one, other)| is_plain(one, other))
        }
        _ => is_plain(one, other),
    };
    let mut fields = written.fields.iter().zip(&record.fields);
    writer.name() == own.name()
        && written.fields.len() == record.fields.len()
        && fields.all(|(one, other)| one.name == other.name && is_alike(writer.at(&one.schema), own.at(&other.schema)))
}

pub(super) fn read<'a>(mut bytes: &[u8], own: Place<'a>) -> Option<Datum<'a>> {
    let Schema::Record(record) = own.schema else { return None };
    let mut fields = Vec::with_capacity(record.fields.len());
    for field in &record.fields {
        fields.push((field.name.as_str().into(), take(&mut bytes, own.at(&field.schema))?));
    }
    bytes.is_empty().then_some(Datum::Fields(fields))
}

#[inline]
fn take<'a>(bytes: &mut &[u8], own: Place<'a>) -> Option<Datum<'a>> {
    Some(match own.underlying() {
        SchemaKind::Null => Datum::Null,
        SchemaKind::Boolean => Datum::Boolean(*bytes.split_off_first().filter(|byte| **byte <= 1)? == 1),
        SchemaKind::Int => Datum::Integer(i32::try_from(take_long(bytes)?).ok()?.into()),
        SchemaKind::Long => Datum::Integer(take_long(bytes)?),
        SchemaKind::Float => Datum::Float(f32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?)),
        SchemaKind::Double => Datum::Double(f64::from_le_bytes(bytes.split_off(..8)?.try_into().ok()?)),
        SchemaKind::String => {
            let length = usize::try_from(take_long(bytes)?).ok()?;
            Datum::Text(str::from_utf8(bytes.split_off(..length)?).ok()?.to_owned())
        }
        SchemaKind::Union => {
            let index = usize::try_from(take_long(bytes)?).ok()?;
            let value = Box::new(take(bytes, own.branches().nth(index)?)?);
            Datum::Branch { union: own, index, value, is_in_option: false }
        }
        _ => return None,
    })
}

/// A number of ten bytes is left to the library, which decides what to make of its last.
#[inline]
fn take_long(bytes: &mut &[u8]) -> Option<i64> {
    let mut zigzag = 0;
    for shift in (0..63).step_by(7) {
        let byte = *bytes.split_off_first()?;
        zigzag |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some((zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed());
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::super::{OwnSchema, WriterId, resolve};
    use super::*;

    const SCHEMA: &str = r#"{"type": "record", "name": "All", "fields": [
        {"name": "a", "type": "null"}, {"name": "b", "type": "boolean"}, {"name": "c", "type": "int"},
        {"name": "d", "type": {"type": "long", "logicalType": "timestamp-millis"}}, {"name": "e", "type": "float"},
        {"name": "f", "type": ["double", "null"]}, {"name": "g", "type": ["null", "string"]},
        {"name": "h", "type": {"type": "int", "logicalType": "date"}}]}"#;

    #[test]
    fn whatever_it_reads_the_library_reads_alike() {
        let (own, mut random, mut read_count) = (OwnSchema::parse(SCHEMA).unwrap(), fastrand::Rng::with_seed(1), 0);
        assert!(suits(own.root(), own.root()));
        for _ in 0..20_000 {
            let long = |random: &mut fastrand::Rng| {
                let more = Vec::from_iter((0..random.usize(..11).min(random.usize(..11))).map(|_| random.u8(0x80..)));
                [more, vec![random.u8(..0x80)]].concat()
            };
            let (int, time, date) = (long(&mut random), long(&mut random), long(&mut random));
            let double: &[u8] = if random.bool() { &[0, 1, 2, 3, 4, 5, 6, 7, 8] } else { &[2] };
            let text: &[u8] = if random.bool() { b"\x02\x06a\xc3\xa9" } else { &[0] };
            let mut bytes =
                [&[random.u8(..2)][..], &int, &time, &random.u32(..).to_le_bytes(), double, text, &date].concat();
            if random.bool() {
                let place = random.usize(..bytes.len());
                bytes[place] = random.u8(..);
            }
            if let Some(datum) = read(&bytes, own.root()) {
                let value = own.reader.read(WriterId::Number(1), &bytes).unwrap();
                assert!(resolve(value, own.root(), own.root()).unwrap() == datum, "{bytes:?}");
                read_count += 1;
            }
        }
        assert!(read_count > 2000, "{read_count}");
    }

    #[test]
    fn a_schema_that_needs_resolving_does_not_suit() {
        let own = OwnSchema::parse(SCHEMA).unwrap();
        for (old, new) in [
            ("millis", "micros"),
            (r#""c""#, r#""z""#),
            (r#""double", "null""#, r#""null", "double""#),
            ("All", "Some"),
        ] {
            assert!(!suits(OwnSchema::parse(&SCHEMA.replace(old, new)).unwrap().root(), own.root()), "{new}");
        }
    }
}
