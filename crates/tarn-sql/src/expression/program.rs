//! Filters and computes columns for all the rows of a step at once, with DataFusion's physical expressions.

use super::guarded::Guarded;
use super::{NOW, Typed};
use crate::refusal::Result;
use crate::rows::arrays::{Cells, array_of};
use crate::rows::{Row, Slot, put};
use crate::types::Type;
use arrow::array::{ArrayRef, AsArray, Float64Array, RecordBatch, RecordBatchOptions, TimestampMicrosecondArray};
use arrow::datatypes::{Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use datafusion_common::tree_node::{Transformed, TreeNode};
use datafusion_common::{DFSchema, DataFusionError, ScalarValue};
use datafusion_expr::Expr;
use datafusion_expr::execution_props::ExecutionProps;
use datafusion_physical_expr::expressions::BinaryExpr;
use datafusion_physical_expr::{PhysicalExpr, create_physical_expr};
use std::convert::Infallible;
use std::sync::Arc;
use tarn::{Context, Unkeyed};

/// The time of a row that a filter has dropped. A batch stage must give one result for each record.
pub const DROPPED_US: u64 = u64::MAX;

pub struct Program {
    slots: Vec<Slot>,
    /// Each sees only the rows that those before it have kept.
    filters: Vec<Compiled>,
    outputs: Vec<(Slot, Compiled)>,
    /// The tags of the fields that are passed on, unless all are.
    kept: Option<Vec<u32>>,
}

struct Compiled {
    expr: Arc<dyn PhysicalExpr>,
    schema: SchemaRef,
    inputs: Vec<Input>,
}

enum Input {
    Slot(usize),
    Now,
    Random,
}

/// Some rows, and those of their columns that have been needed so far.
struct Batch<'a> {
    rows: Vec<&'a Row>,
    arrays: Vec<Option<ArrayRef>>,
}

impl Compiled {
    fn new(expr: &Expr, slots: &[Slot]) -> Result<Compiled> {
        let mut names = Vec::from_iter(expr.column_refs().into_iter().map(|column| column.name.as_str()));
        names.sort_unstable();
        let input_of = |name: &&str| {
            let (input, kind) = match slots.iter().position(|slot| *slot.id == **name) {
                Some(index) => (Input::Slot(index), slots[index].kind),
                None if *name == NOW => (Input::Now, Type::Timestamp),
                None => {
                    assert!(name.starts_with(super::AMBIENT), "the stream has no column {name}");
                    (Input::Random, Type::Double)
                }
            };
            (input, Field::new(*name, kind.arrow(), true))
        };
        let (inputs, fields): (Vec<_>, Vec<_>) = names.iter().map(input_of).unzip();
        let schema = Arc::new(Schema::new(fields));
        let expr = create_physical_expr(
            expr,
            &DFSchema::try_from(schema.clone())?,
            &ExecutionProps::new(),
            &Default::default(),
        )?;
        let checked = expr.transform_up(|node| {
            Ok(match node.downcast_ref::<BinaryExpr>() {
                Some(it) if let Some(guarded) = Guarded::of(it) => Transformed::yes(Arc::new(guarded) as _),
                Some(it) => {
                    let checked =
                        BinaryExpr::new(it.left().clone(), *it.op(), it.right().clone()).with_fail_on_overflow(true);
                    Transformed::yes(Arc::new(checked) as _)
                }
                None => Transformed::no(node),
            })
        })?;
        Ok(Compiled { expr: checked.data, schema, inputs })
    }

    fn evaluate(&self, arrays: Vec<ArrayRef>, count: usize) -> Result<ArrayRef, DataFusionError> {
        let options = RecordBatchOptions::new().with_row_count(Some(count));
        self.expr
            .evaluate(&RecordBatch::try_new_with_options(self.schema.clone(), arrays, &options)?)?
            .into_array(count)
    }
}

pub fn evaluate_constant(expr: &Expr) -> Result<ScalarValue> {
    let array =
        Compiled::new(expr, &[])?.evaluate(Vec::new(), 1).map_err(|error| crate::Refusal::new(reason(error)))?;
    Ok(ScalarValue::try_from_array(&array, 0)?)
}

fn reason(error: DataFusionError) -> String {
    match error.find_root() {
        DataFusionError::ArrowError(error, _) if let ArrowError::DivideByZero = **error => {
            "division by zero".to_owned()
        }
        cause => cause.message().into_owned(),
    }
}

impl Program {
    pub fn new(
        slots: &[Slot],
        filters: &[Typed],
        outputs: &[(Slot, Typed)],
        kept: Option<Vec<u32>>,
    ) -> Result<Program> {
        Ok(Program {
            filters: filters.iter().map(|it| Compiled::new(&it.expr, slots)).collect::<Result<_>>()?,
            outputs: outputs
                .iter()
                .map(|(slot, it)| Ok((slot.clone(), Compiled::new(&it.expr, slots)?)))
                .collect::<Result<_>>()?,
            slots: slots.to_vec(),
            kept,
        })
    }

    /// Gives one row for each. Those that were filtered out have the time [`DROPPED_US`].
    pub fn run(&self, rows: &[Row], cx: &mut Context<Unkeyed>) -> Result<Vec<Row>, tarn::Error> {
        let mut batch = Batch { rows: rows.iter().collect(), arrays: vec![None; self.slots.len()] };
        let mut results = vec![Row { time_us: DROPPED_US, ..Row::default() }; rows.len()];
        let mut places = Vec::from_iter(0..rows.len());
        for filter in &self.filters {
            let verdicts =
                self.evaluate(filter, &mut batch, cx).map_err(|error| format!("in a condition: {}", reason(error)))?;
            let verdicts = verdicts.as_boolean();
            if verdicts.true_count() < places.len() {
                places = places
                    .into_iter()
                    .zip(verdicts)
                    .filter(|(_, it)| *it == Some(true))
                    .map(|(place, _)| place)
                    .collect();
                batch.rows = places.iter().map(|place| &rows[*place]).collect();
                batch.arrays.fill(None);
            }
            if places.is_empty() {
                return Ok(results);
            }
        }
        let blame = |slot: &Slot, error| match slot.name.starts_with('#') {
            true => reason(error),
            false => format!("in column {}: {}", slot.name, reason(error)),
        };
        let arrays =
            self.outputs.iter().map(|(slot, it)| self.evaluate(it, &mut batch, cx).map_err(|error| blame(slot, error)));
        let arrays = arrays.collect::<Result<Vec<_>, _>>()?;
        let cells = self.outputs.iter().zip(&arrays).map(|((slot, _), array)| {
            Cells::of(array, slot.kind).map(|cells| (slot.tag, cells)).map_err(|error| blame(slot, error.into()))
        });
        let cells = cells.collect::<Result<Vec<_>, _>>()?;
        for (index, (place, row)) in places.into_iter().zip(batch.rows).enumerate() {
            let Ok(result) = Row::build::<Infallible>(|fields| {
                match &self.kept {
                    None => fields.extend_from_slice(&row.fields),
                    Some(tags) => row.copy(tags, fields),
                }
                cells
                    .iter()
                    .for_each(|(tag, cells)| cells.get(index).into_iter().for_each(|value| put(*tag, value, fields)));
                Ok(row.time_us)
            });
            results[place] = result;
        }
        Ok(results)
    }

    fn evaluate(
        &self,
        compiled: &Compiled,
        batch: &mut Batch<'_>,
        cx: &mut Context<Unkeyed>,
    ) -> Result<ArrayRef, DataFusionError> {
        let (count, mut arrays) = (batch.rows.len(), Vec::with_capacity(compiled.inputs.len()));
        for input in &compiled.inputs {
            arrays.push(match *input {
                Input::Slot(index) => match &mut batch.arrays[index] {
                    Some(array) => array.clone(),
                    empty => empty.insert(array_of(&batch.rows, &self.slots[index])?).clone(),
                },
                Input::Now => Arc::new(TimestampMicrosecondArray::from_value(cx.now_us() as i64, count)),
                Input::Random => {
                    let fractions = (0..count).map(|_| (cx.random() >> 11) as f64 / (1u64 << 53) as f64);
                    Arc::new(Float64Array::from_iter_values(fractions))
                }
            });
        }
        compiled.evaluate(arrays, count)
    }
}
