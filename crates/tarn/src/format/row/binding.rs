//! Checks a file's columns against the fields that the job's type asks for, once for each file.

use super::{Cell, Row, is_spelling_of};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Mutex;

const NAMES_SHOWN_MAX: usize = 12;

/// Where a file has the names of its columns.
#[doc(hidden)]
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Columns {
    /// In its first line, if that is a header at all.
    InHeader,
    /// The same, in a file that has no other line.
    InOnlyLine,
    InSchema,
    InEachRow,
}

/// The names that a format has looked for in a row.
#[derive(Default)]
pub(in crate::format) struct Asked {
    /// Those of the record's fields.
    pub fields: BTreeSet<String>,
    /// Any others, such as `key`.
    pub columns: Vec<String>,
    /// Whether a column `value` could stand for the whole record.
    pub seeks_value: bool,
    /// Whether it has.
    takes_value: bool,
}

impl Row<'_> {
    /// Finds what `read` asks of this row, and refuses columns that cannot be meant for that. It gives a warning if a
    /// field has no column while a column has no field.
    pub(crate) fn bind(self, kind: Columns, read: impl FnOnce(Row<'_>)) -> Result<Option<String>, String> {
        let ((), Asked { fields, columns: others, .. }) = self.noting_names(read);
        let columns = Vec::from_iter(self.fields().map(Row::name).filter(|name| !name.is_empty()));
        let mut unbound = Vec::new();
        for field in fields.iter().filter(|field| !columns.contains(&field.as_str())) {
            let fits = |column: &&str| is_spelling_of(column, field) && !fields.contains(*column);
            match Vec::from_iter(columns.iter().copied().filter(fits))[..] {
                [] => unbound.push(field.as_str()),
                [_] => {}
                ref all => return Err(format!("the columns {} all fit the field `{field}`; rename one", listed(all))),
            }
        }
        let is_asked_for = |column: &str| fields.iter().chain(&others).any(|name| is_spelling_of(column, name));
        let left = Vec::from_iter(columns.iter().copied().filter(|column| !is_asked_for(column)));
        let fits_none = !fields.is_empty() && unbound.len() == fields.len() && !left.is_empty();
        let may_be_row = left.len() == columns.len() || kind == Columns::InOnlyLine && !unbound.is_empty();
        let wanted =
            if fields.is_empty() { String::new() } else { format!(", and the job wants {}", listed(&unbound)) };
        match kind {
            Columns::InHeader | Columns::InOnlyLine if fits_none || may_be_row && self.has_value_among(&columns) => {
                Err(format!(
                    "its first line is no header: it has {}{wanted}. Each CSV file must start with the names of its \
                     columns, with no title above them",
                    listed(&columns)
                ))
            }
            Columns::InSchema if fits_none => Err(format!("it has the columns {}{wanted}", listed(&columns))),
            _ if unbound.is_empty() || left.is_empty() => Ok(None),
            _ => Ok(Some(format!("there is no column for {}, and no field for {}", listed(&unbound), listed(&left)))),
        }
    }

    /// What `read` gives, and the names that it has looked for in this row.
    pub(in crate::format) fn noting_names<T>(self, read: impl FnOnce(Row<'_>) -> T) -> (T, Asked) {
        let asked = Mutex::default();
        let outcome = read(Row { asked: Some(&asked), ..self });
        (outcome, asked.into_inner().expect("nothing panics while it is locked"))
    }

    /// The fields of the record that `read` makes of this row. There are none if it takes any.
    pub(crate) fn fields_asked(self, read: impl FnOnce(Row<'_>)) -> BTreeSet<String> {
        self.noting_names(read).1.fields
    }

    /// What `read` gives, whether it [expects](Self::expect_value) a column `value` that is no field, and whether it
    /// has [taken](Self::take_value) one.
    pub(crate) fn noting_value<T>(self, read: impl FnOnce(Row<'_>) -> T) -> (T, bool, bool) {
        let (outcome, asked) = self.noting_names(read);
        (
            outcome,
            asked.seeks_value && !asked.fields.iter().any(|field| is_spelling_of(field, "value")),
            asked.takes_value,
        )
    }

    /// Notes that a column `value` could stand for the whole record.
    pub(super) fn expect_value(self) {
        self.note(|asked| asked.seeks_value = true);
    }

    /// Notes that it does.
    pub(super) fn take_value(self) {
        self.note(|asked| asked.takes_value = true);
    }

    /// Whether one of these names is a number or a time. pandas numbers the columns that have no names.
    fn has_value_among(self, names: &[&str]) -> bool {
        names.iter().enumerate().filter(|(index, name)| **name != index.to_string()).any(|(_, name)| {
            let cell = Cell::Untyped((*name).into());
            self.at("", &cell).float().is_ok_and(f64::is_finite) || self.at("", &cell).time().is_some()
        })
    }

    /// Notes that the record in this row has these fields.
    pub(crate) fn expect_fields<'n>(self, names: impl Iterator<Item = &'n str>) {
        if self.asked.is_some() {
            // Finding a name may ask for a column, so that is done without the lock.
            names.for_each(|name| self.note(|asked| _ = asked.fields.insert(name.into())));
        }
    }

    pub(super) fn expect_column(self, name: &str) {
        self.note(|asked| asked.columns.push(name.into()));
    }

    fn note(self, note: impl FnOnce(&mut Asked)) {
        if let Some(asked) = self.asked {
            note(&mut asked.lock().expect("nothing panics while it is locked"));
        }
    }
}

pub(super) fn listed(names: &[&str]) -> String {
    let shown = Vec::from_iter(names.iter().take(NAMES_SHOWN_MAX).map(|name| Cell::Text((*name).into()).to_string()));
    shown.join(", ") + if names.len() > NAMES_SHOWN_MAX { " and more" } else { "" }
}
