//! How a table's cells become columns.
//!
//! Columns cannot hold every stored value exactly: a Python field may not fit its hint, and JSON has no tuples. Such a
//! row also has its cells as they are stored, in the column [`EXACT`]. An import takes from there whatever
//! is still as it was exported.

use crate::columns::{Builder, Reader, reader};
use crate::misfit::Misfit;
use crate::python::{Hint, Hints, NamedZones, check_key, check_key_column};
use crate::types::{PythonForm, Type, put_sized, take_sized, with_length};
use anyhow::Result;
use arrow_array::{ArrayRef, RecordBatch, StructArray, make_array, new_null_array};
use arrow_schema::{DataType, FieldRef, Schema, SchemaRef};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tarn_plan::python_values::NOT_TEXT;
use tarn_plan::savepoint::{Cell, Role};
use tarn_plan::shape::Kind;

const EXACT: &str = "_exact";
/// A time that an earlier stored format exported otherwise must not pass for a user's change. So the [`EXACT`] of a row
/// starts with the mark of the last of these rules by which its columns would differ. A mark is no length, so a release that
/// does not know it refuses the row, and does not drop the zone.
const FORMER_ZONES: [(NamedZones, [u8; 8]); 2] =
    [(NamedZones::Unknown, u64::MAX.to_le_bytes()), (NamedZones::Bundled, (u64::MAX - 1).to_le_bytes())];
/// The mark of a row whose columns depend on the exporting machine's zones. What they held follows its cells.
const BY_MACHINE: usize = 1;
/// pandas adds this column to a frame from which rows have been dropped.
const PANDAS_INDEX: &str = "__index_level_0__";

/// The types of a table's cells.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout(Vec<Form>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Form {
    name: String,
    role: Role,
    framing: Framing,
    #[serde(rename = "type")]
    stored: Type,
    /// For a key: see [`Hints::lookalikes`].
    #[serde(skip)]
    lookalikes: Vec<Hint>,
}

/// How a cell differs from a value of its type.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Framing {
    None,
    /// It has no length in front.
    Bare,
    /// It is a `Some` of that value. The stage does not store a `None`.
    Some,
}

impl Layout {
    /// For the table that a stage has under this name. A Python job has `hints`.
    pub fn new(stage: &str, table: &str, cells: &[Cell], hints: Option<&Hints>) -> Layout {
        let form = |Cell { name, shape, role }: &Cell| {
            let is_bare = matches!(&shape.0[0].kind, Kind::Scalar(name) if name.starts_with("a bare"));
            let (framing, mut stored) = match Type::of_shape(shape) {
                Some(Type::Option(inner)) if *role == Role::Value => (Framing::Some, *inner),
                Some(stored) => (if is_bare { Framing::Bare } else { Framing::None }, stored),
                None => (Framing::Bare, Type::Bytes),
            };
            hints.inspect(|hints| hints.apply(&mut stored, stage, table, *role));
            let lookalikes =
                hints.filter(|_| matches!(role, Role::Key | Role::MapKey)).map_or(Vec::new(), Hints::lookalikes);
            Form { name: (*name).to_owned(), role: *role, framing, stored, lookalikes }
        };
        Layout(cells.iter().map(form).collect())
    }

    /// Goes by one row, where the job's code has given no hint.
    pub fn learn(&mut self, hints: &Hints, cells: &[&[u8]]) {
        for (form, cell) in self.0.iter_mut().zip(cells) {
            form.framing.open(cell, &mut Vec::new()).and_then(|mut value| hints.learn(&mut form.stored, &mut value));
        }
    }

    /// The name and the type of each column of the cell with this number. A value's fields are columns of their own.
    fn columns_of(&self, cell: usize) -> Vec<(String, Type)> {
        let plain = self.0[cell].stored.plain();
        match plain {
            Type::Struct(fields) if self.is_spread(cell, &plain) => fields,
            _ => vec![(self.0[cell].name.clone(), plain)],
        }
    }

    fn is_spread(&self, cell: usize, plain: &Type) -> bool {
        // SQL does not tell the cases of a name apart.
        let is_free =
            |(name, _): &(String, Type)| self.other_names(cell).all(|other| !other.eq_ignore_ascii_case(name));
        self.0[cell].role == Role::Value && matches!(plain, Type::Struct(fields) if fields.iter().all(is_free))
    }

    fn other_names(&self, cell: usize) -> impl Iterator<Item = &str> {
        let others = self.0.iter().enumerate().filter(move |(index, _)| *index != cell);
        others.map(|(_, form)| form.name.as_str()).chain([EXACT, PANDAS_INDEX])
    }
}

impl Framing {
    /// The value in a cell.
    fn open<'a>(self, cell: &'a [u8], buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        match self {
            Framing::None => Some(cell),
            Framing::Some => cell.strip_prefix(&[1]),
            Framing::Bare => {
                buffer.clear();
                put_sized(cell, buffer);
                Some(buffer)
            }
        }
    }

    /// Makes a cell of a value.
    fn close(self, value: &mut Vec<u8>) {
        match self {
            Framing::None => {}
            Framing::Some => value.insert(0, 1),
            Framing::Bare => drop(value.drain(..size_of::<u64>())),
        }
    }
}

/// The type by each of the [`FORMER_ZONES`].
fn with_former_zones(stored: &Type) -> [Type; 2] {
    fn change(stored: &mut Type, zones: NamedZones) {
        match stored {
            Type::Python(_, hint) => hint.use_former_zones(zones),
            Type::Option(part) | Type::List(part) => change(part, zones),
            Type::Struct(fields) => fields.iter_mut().for_each(|(_, field)| change(field, zones)),
            _ => {}
        }
    }
    FORMER_ZONES.map(|(zones, _)| {
        let mut former = stored.clone();
        change(&mut former, zones);
        former
    })
}

/// Makes batches of a table's rows.
pub struct RowWriter {
    /// For each cell, its form, whether that [is lossy](Type::is_lossy), and its columns.
    cells: Vec<(Form, bool, Vec<Builder>)>,
    /// Each cell that may hold times, with its [former types](with_former_zones).
    timed: Vec<(usize, [Type; 2])>,
    exact: Builder,
    /// That of its batches.
    pub schema: SchemaRef,
    buffers: [Vec<u8>; 3],
}

impl RowWriter {
    /// One that has no rows yet.
    pub fn new(layout: &Layout) -> RowWriter {
        let (mut cells, mut fields, exact) = (Vec::new(), Vec::new(), Builder::new(&Type::Bytes));
        for (cell, form) in layout.0.iter().enumerate() {
            let columns = layout.columns_of(cell);
            let builders = Vec::from_iter(columns.iter().map(|(_, plain)| Builder::new(plain)));
            fields.extend(columns.iter().zip(&builders).map(|((name, _), builder)| builder.field(name)));
            cells.push((form.clone(), form.stored.is_lossy(), builders));
        }
        fields.push(exact.field(EXACT));
        let former = layout.0.iter().map(|form| with_former_zones(&form.stored)).enumerate();
        let timed = former.filter(|(cell, former)| former[0] != layout.0[*cell].stored).collect();
        RowWriter { cells, timed, exact, schema: Schema::new(fields).into(), buffers: Default::default() }
    }

    /// Adds a row, given its stored cells.
    pub fn push(&mut self, row: &[&[u8]]) {
        let ([framed, plain, again], mut is_exact) = (&mut self.buffers, true);
        for ((form, is_lossy, columns), cell) in self.cells.iter_mut().zip(row) {
            plain.clear();
            let fits = |mut value: &[u8], plain| form.stored.project(&mut value, plain).is_some() && value.is_empty();
            let Some(value) = form.framing.open(cell, framed).filter(|value| fits(value, plain)) else {
                columns.iter_mut().for_each(Builder::push_null);
                is_exact = false;
                continue;
            };
            let mut rest = &plain[..];
            columns.iter_mut().for_each(|column| column.push(&mut rest));
            if *is_lossy {
                again.clear();
                is_exact &= form.stored.restore(&mut &plain[..], again).is_ok() && again == value;
            }
        }
        if is_exact {
            return self.exact.push_null();
        }
        let mut differs_by = |rules: usize| {
            self.timed.iter().any(|(cell, former)| {
                let (form, mut shown) = (&self.cells[*cell].0, [Vec::new(), Vec::new()]);
                let value = form.framing.open(row[*cell], framed).unwrap_or_default();
                form.stored.project(&mut { value }, &mut shown[0]).is_some()
                    && (former[rules].project(&mut { value }, &mut shown[1]).is_none() || shown[0] != shown[1])
            })
        };
        let mark = (0..FORMER_ZONES.len()).rfind(|rules| differs_by(*rules));
        plain.clear();
        with_length(plain, |out| {
            out.extend(mark.iter().flat_map(|rules| FORMER_ZONES[*rules].1));
            row.iter().for_each(|cell| put_sized(cell, out));
            for ((form, ..), cell) in self.cells.iter().zip(row).filter(|_| mark == Some(BY_MACHINE)) {
                again.clear();
                let value = form.framing.open(cell, framed);
                let has_columns =
                    value.is_some_and(|mut it| form.stored.project(&mut it, again).is_some() && it.is_empty());
                put_sized(if has_columns { again } else { &[] }, out);
            }
        });
        self.exact.push(&mut &plain[..]);
    }

    /// The rows since the last batch.
    pub fn take_batch(&mut self) -> Result<RecordBatch> {
        let builders = self.cells.iter_mut().flat_map(|(.., columns)| columns).chain([&mut self.exact]);
        let columns = builders.map(|builder| builder.finish().map(make_array)).collect::<Result<_>>()?;
        Ok(RecordBatch::try_new(self.schema.clone(), columns)?)
    }
}

/// Reads the rows of one batch.
pub struct RowReader {
    readers: Vec<CellReader>,
    exact: Reader,
    /// Those of the row that was read last.
    pub cells: Vec<Vec<u8>>,
    buffers: [Vec<u8>; 2],
}

struct CellReader {
    form: Form,
    former: [Type; 2],
    read: Reader,
    is_plain: bool,
    is_spread: bool,
    /// Whether it is a Python key whose type goes by its column.
    is_guessed_key: bool,
}

impl RowReader {
    /// A column that is missing or unknown may be refused here, or at the first row.
    pub fn new(layout: &Layout, batch: &RecordBatch) -> Result<RowReader, Misfit> {
        let (schema, nulls) = (batch.schema(), new_null_array(&DataType::Null, batch.num_rows()));
        let names = Vec::from_iter(schema.fields().iter().map(|field| field.name().as_str()));
        let mut readers = Vec::new();
        for (cell, mut form) in layout.0.iter().cloned().enumerate() {
            let is_left = |(field, _): &(FieldRef, ArrayRef)| layout.other_names(cell).all(|name| name != field.name());
            let left = schema.fields().iter().cloned().zip(batch.columns().to_vec()).filter(is_left);
            let (fields, columns): (Vec<_>, _) = left.unzip();
            let left = StructArray::try_new_with_length(fields.into(), columns, None, batch.num_rows());
            let (left, own) = (Arc::new(left.map_err(Misfit::new)?) as ArrayRef, batch.column_by_name(&form.name));
            if !names.contains(&EXACT) {
                form.stored.expect_users_ids();
            }
            let mut is_guessed_key = false;
            if let Type::Python(python_form, hint) = &mut form.stored
                && let Some(found) = own.or(Some(&left).filter(|_| form.role == Role::Value)).map(|it| it.data_type())
                && !matches!(found, DataType::Struct(fields) if fields.is_empty())
                && (*hint == Hint::Unknown || *hint == Hint::Json && found.is_nested())
            {
                is_guessed_key = *python_form != PythonForm::Value;
                if is_guessed_key {
                    check_key_column(found).map_err(|it| it.within(&form.name))?;
                }
                *hint = Hint::of_column(found);
            }
            let plain = form.stored.plain();
            // A user may also give the value as one struct.
            let has_namesake =
                matches!(&plain, Type::Struct(fields) if fields.iter().any(|(name, _)| *name == form.name));
            let is_spread = layout.is_spread(cell, &plain) && (own.is_none() || has_namesake);
            let read = match own {
                _ if is_spread => reader(&plain, &form.name, &left),
                Some(column) => reader(&plain, &form.name, column),
                None if form.role == Role::Engine && matches!(plain, Type::Option(_)) => {
                    reader(&plain, &form.name, &nulls)
                }
                None => {
                    return Err(Misfit::new(format!("the file lacks it, and has only [{}]", names.join(", ")))
                        .within(form.name));
                }
            };
            let (is_plain, former) = (plain == form.stored, with_former_zones(&form.stored));
            readers.push(CellReader { is_plain, form, former, read, is_spread, is_guessed_key });
        }
        let is_surplus = |name: &&&str| layout.other_names(usize::MAX).all(|known| known != **name);
        if let Some(name) = names.iter().find(is_surplus).filter(|_| readers.iter().all(|it| !it.is_spread)) {
            let known = Vec::from_iter(layout.0.iter().map(|form| form.name.as_str())).join(", ");
            return Err(Misfit::new(format!("the state has no place for it; its columns are {known}")).within(name));
        }
        let exact = reader(&Type::Bytes.optional(), EXACT, batch.column_by_name(EXACT).unwrap_or(&nulls));
        Ok(RowReader { cells: vec![Vec::new(); readers.len()], readers, exact, buffers: Default::default() })
    }

    /// Fills [`cells`](Self::cells).
    pub fn read(&mut self, row: usize) -> Result<(), Misfit> {
        let [exact, plain] = &mut self.buffers;
        exact.clear();
        (self.exact)(row, exact).map_err(|it| it.within(EXACT))?;
        let originals = take_sized(&mut &exact[1..]);
        let marked = FORMER_ZONES.iter().position(|(_, mark)| originals.is_some_and(|all| all.starts_with(mark)));
        let mut originals = originals.map(|all| &all[marked.map_or(0, |rules| FORMER_ZONES[rules].1.len())..]);
        let mut columns = originals.filter(|_| marked == Some(BY_MACHINE)).unwrap_or_default();
        self.readers.iter().for_each(|_| _ = take_sized(&mut columns));
        for (reader, cell) in self.readers.iter().zip(&mut self.cells) {
            let damaged =
                || Misfit::new("it is not as it was exported; leave it as it was, or make it null").within(EXACT);
            let original = originals.as_mut().map(|all| take_sized(all).ok_or_else(damaged)).transpose()?;
            cell.clear();
            plain.clear();
            let stored = reader.former.get(marked.map_or(0, |rules| rules + 1)).unwrap_or(&reader.form.stored);
            let as_exported = take_sized(&mut columns).filter(|it| !it.is_empty());
            let read = reader.read(row, stored, original, as_exported, plain, cell);
            read.map_err(|it| if reader.is_spread { it } else { it.within(&reader.form.name) })?;
        }
        Ok(())
    }
}

impl CellReader {
    /// `original` is the cell as it was stored, if the row has that, and `stored` is the type that it was exported by.
    /// Some rows also have its columns `as_exported`. `plain` and `cell` are empty.
    fn read(
        &self,
        row: usize,
        stored: &Type,
        original: Option<&[u8]>,
        as_exported: Option<&[u8]>,
        plain: &mut Vec<u8>,
        cell: &mut Vec<u8>,
    ) -> Result<(), Misfit> {
        let (Form { framing, .. }, read) = (&self.form, (self.read)(row, plain));
        let mut framed = Vec::new();
        let mut value = original.and_then(|original| framing.open(original, &mut framed));
        if let Some(original) = original {
            let mut exported = Vec::new();
            let had_columns =
                value.is_some_and(|mut it| stored.project(&mut it, &mut exported).is_some() && it.is_empty());
            // A cell that had no columns was exported as nulls.
            let is_untouched = match &read {
                Ok(()) if had_columns => as_exported.unwrap_or(&exported) == *plain,
                Ok(()) => is_all_null(&stored.plain(), plain, self.is_spread),
                Err(misfit) => !had_columns && misfit.is_null(),
            };
            if is_untouched {
                cell.extend_from_slice(original);
                return Ok(());
            }
            if as_exported.is_some_and(|it| it != exported) {
                return Err(Misfit::new(
                    "it has been changed, and has a time from before 1970 for which this machine has other rules than the \
                     one that exported it; install the same time zones, or make `_exact` null to import its times in UTC",
                ));
            }
            value = value.filter(|_| had_columns);
        }
        read?;
        match value {
            _ if self.is_plain => std::mem::swap(plain, cell),
            Some(value) => stored.mend(&mut &plain[..], value, cell)?,
            None => stored.restore(&mut &plain[..], cell)?,
        }
        framing.close(cell);
        if self.is_guessed_key {
            let key = if *framing == Framing::Bare { &cell[..] } else { &cell[size_of::<u64>()..] };
            let is_bare_text = matches!(stored, Type::Python(PythonForm::Key, _)) && key.first() != Some(&NOT_TEXT);
            check_key(key.strip_prefix(&[NOT_TEXT]).unwrap_or(key), is_bare_text, &self.form.lookalikes)?;
        }
        Ok(())
    }
}

fn is_all_null(plain: &Type, value: &[u8], is_spread: bool) -> bool {
    let is_optional = |it: &Type| matches!(it, Type::Option(_));
    let has_only_flags = match plain {
        Type::Struct(fields) if is_spread => fields.iter().all(|(_, field)| is_optional(field)),
        other => is_optional(other),
    };
    has_only_flags && value.iter().all(|flag| *flag == 0)
}
