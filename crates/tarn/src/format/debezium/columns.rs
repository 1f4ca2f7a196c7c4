//! A row's columns as a message gives them, and how those that Debezium has left out are filled in.
//!
//! A value comes from the message, or from the row that is known to be the one before. Otherwise it cannot be read.

use super::kept::KeptRow;
use super::types::{Type, is_placeholder};
use crate::Error;
use crate::format::row::{Cell, Field, meant_by};
use bumpalo::Bump;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// PostgreSQL moves a row's largest values out of line until it is no larger than this, and logs those only if they change.
const TOAST_ROW_BYTES: usize = 2032;
const ROW_HEADER_BYTES: usize = 24;
/// It never moves one that would fit in the place of its pointer.
const TOAST_POINTER_BYTES: usize = 24;

/// Those that the job wants.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Columns<'a> {
    #[serde(borrow)]
    given: Vec<(Cow<'a, str>, Given<'a>)>,
    /// See [`Filled::least_moved_bytes`].
    least_moved_bytes: Option<usize>,
    /// The same for a value in the place of one of its nulls. An export and format 28 do not show a row's whole size.
    least_missing_bytes: Option<usize>,
}

#[derive(Serialize, Deserialize)]
enum Given<'a> {
    Value(#[serde(borrow)] Cell<'a>),
    /// It reads as a placeholder. Under `REPLICA IDENTITY FULL`, whose `before` has every column, it is a real value.
    Placeholder {
        literal: Cell<'a>,
        before: Option<Cell<'a>>,
    },
    /// Debezium has no placeholder for some types, and writes a null. A schema may show that this is one of them.
    Null {
        has_no_placeholder: bool,
    },
}

/// What Debezium may have left out of a row.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Omissions {
    None,
    Placeholders,
    PlaceholdersAndNulls,
}

/// A key's last row.
#[derive(Clone, Copy)]
pub(super) enum Earlier<'a> {
    Unknown,
    Last(&'a KeptRow),
    /// Compaction may have removed a later one unread.
    BeforeGap(&'a KeptRow),
}

pub(super) struct Filled<'a> {
    /// A column that is in doubt is unreadable.
    pub row: Cell<'a>,
    /// Those of its columns that Debezium might leave out of the next change, as an encoded list of fields.
    pub large: Bytes,
    /// No smaller value can have been moved out of line for this row. One that has been stays there if its row shrinks.
    pub least_moved_bytes: Option<usize>,
    /// Whether any value is from the earlier row.
    pub is_borrowed: bool,
    /// Why a column is in doubt, if one is.
    pub doubt: Option<String>,
}

impl<'a> Columns<'a> {
    /// `type_of` gives the type of each column that is wanted.
    pub fn read<'t>(
        after: Vec<Field<'a>>,
        before: &[Field<'a>],
        type_of: impl Fn(&str) -> Option<&'t Type>,
        omissions: Omissions,
        arena: &'a Bump,
    ) -> Columns<'a> {
        let may_be_null = omissions == Omissions::PlaceholdersAndNulls;
        let has_null = may_be_null && after.iter().any(|it| it.1 == Cell::Null && type_of(&it.0).is_some());
        let least_missing_bytes = if has_null { least_moved_bytes(&after, true) } else { None };
        let least_moved_bytes = least_moved_bytes(&after, false);
        let read = |Field(name, cell): Field<'a>| {
            let (kind, before) = (type_of(&name)?, || before.iter().find(|it| it.0 == name).map(|it| &it.1));
            let given = match cell {
                Cell::Null if may_be_null && before().is_none_or(|it| *it == Cell::Null) => {
                    Given::Null { has_no_placeholder: kind.has_no_placeholder() }
                }
                cell if omissions != Omissions::None && is_placeholder(&cell) => {
                    let before = before().map(|it| kind.read(it.clone(), arena));
                    Given::Placeholder { literal: kind.read(cell, arena), before }
                }
                cell => Given::Value(kind.read(cell, arena)),
            };
            Some((name, given))
        };
        Columns { given: after.into_iter().filter_map(read).collect(), least_moved_bytes, least_missing_bytes }
    }

    pub fn fill(self, earlier: Earlier<'a>) -> Result<Filled<'a>, Error> {
        let (last_row, last_moved_bytes): (Vec<Field<'a>>, _) = match earlier {
            Earlier::Last(row) | Earlier::BeforeGap(row) if self.needs_last_row() => (
                postcard::from_bytes(&row.large)?,
                row.least_moved_bytes.into_iter().chain(self.least_missing_bytes).min(),
            ),
            _ => (Vec::new(), None),
        };
        // An export may have spelt a name in another way, and a table may have two columns whose names are so alike.
        let names =
            if last_row.is_empty() { Vec::new() } else { Vec::from_iter(self.given.iter().map(|it| it.0.clone())) };
        let is_meant = |last: &str, name: &str| {
            meant_by(last, names.iter().map(|it| &**it), last_row.iter().map(|it| &*it.0)) == Some(name)
        };
        let (mut row, mut still_in_doubt) = (Vec::with_capacity(self.given.len()), Vec::new());
        let (mut is_borrowed, mut doubt) = (false, None);
        for (name, given) in self.given {
            let last = || {
                last_row.iter().find(|it| it.0 == name).or_else(|| last_row.iter().find(|it| is_meant(&it.0, &name)))
            };
            let cell = match given {
                Given::Value(cell) => Ok(cell),
                Given::Placeholder { literal, before } => match (earlier, last().map(|it| &it.1)) {
                    (Earlier::BeforeGap(_), _) => Err(format!(
                        "Debezium has left out the large column `{name}` as unchanged, and Kafka may have compacted away the \
                         change that last wrote it"
                    )),
                    (_, Some(last)) if before.as_ref() == Some(last) || *last == Cell::Null => Ok(literal),
                    (_, Some(last)) => {
                        is_borrowed = true;
                        Ok(last.clone())
                    }
                    (_, None) => Err(format!(
                        "Debezium has left out the large column `{name}` as unchanged, and the job has no earlier row with \
                         this key"
                    )),
                },
                Given::Null { has_no_placeholder } => match last() {
                    Some(last)
                        if (has_no_placeholder || is_list_with_no_placeholder(&last.1))
                            && last_moved_bytes.is_some_and(|least| stored_size(&last.1) >= least) =>
                    {
                        still_in_doubt.push(last);
                        Err(format!(
                            "the large column `{name}` has become null, which for its type is also how Debezium writes that \
                             it is unchanged"
                        ))
                    }
                    _ => Ok(Cell::Null),
                },
            };
            let cell = cell.unwrap_or_else(|why| {
                doubt = Some(format!("{why}; give the table REPLICA IDENTITY FULL"));
                Cell::Unreadable("that Debezium has left out".to_owned())
            });
            row.push(Field(name, cell));
        }
        let still_moved_bytes = last_moved_bytes.filter(|_| !still_in_doubt.is_empty());
        let least_moved_bytes = self.least_moved_bytes.into_iter().chain(still_moved_bytes).min();
        let large = Vec::from_iter(row.iter().filter(|it| is_kept(&it.1)).chain(still_in_doubt));
        Ok(Filled {
            large: postcard::to_stdvec(&large)?.into(),
            row: Cell::Fields(row),
            least_moved_bytes,
            is_borrowed,
            doubt,
        })
    }

    fn needs_last_row(&self) -> bool {
        self.given.iter().any(|(_, given)| !matches!(given, Given::Value(_)))
    }
}

/// Whether it may be large. A null is kept too, since no placeholder can stand for one.
fn is_kept(cell: &Cell<'_>) -> bool {
    use Cell::*;
    matches!(cell, Null | Text(_) | Untyped(_) | Json(_) | Bytes(_) | List(_) | Fields(_))
}

/// For JSON without schemas, which shows the types of some lists only by their items.
fn is_list_with_no_placeholder(cell: &Cell<'_>) -> bool {
    let has_none = |item: &Cell<'_>| match item {
        Cell::Number(digits) => digits.contains(['.', 'e', 'E']),
        item => matches!(item, Cell::Float(_) | Cell::Boolean(_)),
    };
    matches!(cell, Cell::List(items) if items.iter().any(has_none))
}

/// By the time that a value is moved, all larger ones have been, and none of those is larger than it any more.
fn least_moved_bytes(row: &[Field<'_>], lacks_it: bool) -> Option<usize> {
    let is_too_large = |most: usize| {
        ROW_HEADER_BYTES + most * usize::from(lacks_it) + row.iter().map(|it| size_of(&it.1).min(most)).sum::<usize>()
            > TOAST_ROW_BYTES
    };
    let (mut low, mut high) = (TOAST_POINTER_BYTES + 1, TOAST_ROW_BYTES);
    is_too_large(high).then(|| {
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if is_too_large(middle) { (low, middle) } else { (middle + 1, high) };
        }
        low
    })
}

fn stored_size(cell: &Cell<'_>) -> usize {
    size_of_decimal(cell).unwrap_or_else(|| size_of(cell))
}

/// What PostgreSQL stores of a value with no placeholder, if that is a decimal: a header, and two bytes for each four digits
/// on either side of the point. It leaves out the zeros at both ends.
fn size_of_decimal(cell: &Cell<'_>) -> Option<usize> {
    let Cell::Text(text) = cell else { return None };
    let digits = text.trim_start_matches('-');
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let groups = whole.trim_start_matches('0').len().div_ceil(4) + fraction.trim_end_matches('0').len().div_ceil(4);
    let header = if fraction.len() < 64 { 3 } else { 5 };
    whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit()).then_some(header + 2 * groups)
}

/// No less than PostgreSQL stores of it.
fn size_of(cell: &Cell<'_>) -> usize {
    match cell {
        Cell::Null => 0,
        Cell::Boolean(_) => 1,
        Cell::Text(text) | Cell::Untyped(text) | Cell::Json(text) => 8 + text.len(),
        Cell::Bytes(bytes) => 8 + bytes.len(),
        Cell::List(items) => 24 + items.iter().map(size_of).sum::<usize>(),
        Cell::Fields(fields) => 8 + fields.iter().map(|it| it.0.len() + size_of(&it.1)).sum::<usize>(),
        Cell::Duration(_) => 16,
        _ => 8,
    }
}
