//! `AND` and `OR` whose left side guards the right, as in `n <> 0 AND total / n > 5`.
//!
//! DataFusion would evaluate both sides for a whole batch. A `CASE` would have to name one side twice, and so double in size with
//! each level.

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{and_kleene, or_kleene};
use arrow::datatypes::{DataType, Schema};
use datafusion_common::Result;
use datafusion_expr::{ColumnarValue, Expr, Operator, not};
use datafusion_physical_expr::PhysicalExpr;
use datafusion_physical_expr::expressions::{BinaryExpr, NotExpr};
use std::fmt;
use std::sync::Arc;

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Guarded {
    sides: Vec<Arc<dyn PhysicalExpr>>,
    op: Operator,
}

/// Marks a right side that may fail. Two `NOT`s change no value, and last into the physical expression.
pub fn mark(right: Expr) -> Expr {
    not(not(right))
}

impl Guarded {
    /// If the right side has the [`mark`].
    pub fn of(both: &BinaryExpr) -> Option<Guarded> {
        let right = both.right().downcast_ref::<NotExpr>()?.arg().downcast_ref::<NotExpr>()?.arg();
        both.op()
            .is_logic_operator()
            .then(|| Guarded { sides: vec![both.left().clone(), right.clone()], op: *both.op() })
    }
}

impl PhysicalExpr for Guarded {
    fn data_type(&self, _: &Schema) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn nullable(&self, _: &Schema) -> Result<bool> {
        Ok(true)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let (left, decisive) = (self.sides[0].evaluate(batch)?.into_array(batch.num_rows())?, self.op == Operator::Or);
        let undecided = BooleanArray::from_iter(left.as_boolean().iter().map(|it| Some(it != Some(decisive))));
        let right = self.sides[1].evaluate_selection(batch, &undecided)?.into_array(batch.num_rows())?;
        let combine = if decisive { or_kleene } else { and_kleene };
        Ok(ColumnarValue::Array(Arc::new(combine(left.as_boolean(), right.as_boolean())?)))
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        self.sides.iter().collect()
    }

    fn with_new_children(self: Arc<Self>, sides: Vec<Arc<dyn PhysicalExpr>>) -> Result<Arc<dyn PhysicalExpr>> {
        Ok(Arc::new(Guarded { sides, op: self.op }))
    }

    fn fmt_sql(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}

impl fmt::Display for Guarded {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "({} {} {})", self.sides[0], self.op, self.sides[1])
    }
}
