//! Frames, windows and joins that an upgrade has started empty, and what is computed from their results.
//!
//! Such a stage has missed all rows up to some event time, which the engine notes. What it gives is incomplete for as long as it
//! reaches back to then. So is what any later stage makes of that, for its own reach more.

use super::effects::Effect;
use crate::rows::Side;
use datafusion_expr::Expr;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tarn::interpreter::gap_end_us;

/// What a stage that starts empty lacks. Any other gap is of a field, and no field has this id.
pub const ROWS: &str = "";
/// Counts, in the status, what has been withheld.
pub const WITHHELD: &str = "not full";

/// The stages that something depends on, each with how long after its last missed row that may be incomplete.
#[derive(Clone, Default)]
pub struct Lack(BTreeMap<Arc<str>, u64>);

/// What the rows of one stream depend on.
#[derive(Clone, Default)]
pub struct Lacks {
    /// Until then, rows may be missing.
    pub rows: Lack,
    /// By the slots' ids. Until then, each may be null for no other reason.
    pub slots: BTreeMap<Arc<str>, Lack>,
}

impl Lack {
    pub fn of(stage: &str) -> Lack {
        Lack([(stage.into(), 0)].into())
    }

    pub fn and(mut self, other: &Lack) -> Lack {
        for (stage, after_us) in &other.0 {
            let own_us = self.0.entry(stage.clone()).or_default();
            *own_us = (*after_us).max(*own_us);
        }
        self
    }

    /// That of the results of a stage which has this in its input.
    pub fn reaching(&self, reach: Duration) -> Lack {
        Lack(self.0.iter().map(|(stage, us)| (stage.clone(), us.saturating_add(reach.as_micros() as u64))).collect())
    }

    /// In a step: the latest event time that is affected, if any is.
    #[inline]
    pub fn end_us(&self) -> Option<u64> {
        self.0.iter().filter_map(|(stage, after_us)| Some(gap_end_us(stage, ROWS)?.saturating_add(*after_us))).max()
    }

    /// In a step: whether what needs all rows from `start_us` on may be incomplete.
    #[inline]
    pub fn spoils(&self, start_us: u64) -> bool {
        self.end_us().is_some_and(|end_us| start_us <= end_us)
    }
}

impl Lacks {
    /// After a part of a plan that keeps nothing.
    pub fn after<'a>(inputs: impl IntoIterator<Item = &'a Lacks>, effect: &Effect) -> Lacks {
        let mut own = Lacks::default();
        for input in inputs {
            own.rows = own.rows.and(&input.rows);
            for (id, lack) in &input.slots {
                own.slots.insert(id.clone(), own.of_slots([id]).and(lack));
            }
        }
        let tests = effect.conditions.iter().flat_map(|it| it.tests());
        own.rows = tests.fold(own.rows.clone(), |lack, test| lack.and(&own.of_expr(test)));
        let columns = Vec::from_iter(effect.columns.iter().map(|(id, expr)| (id.clone(), own.of_expr(expr))));
        own.slots.extend(columns);
        own
    }

    pub fn of_slots(&self, ids: impl IntoIterator<Item: AsRef<str>>) -> Lack {
        ids.into_iter().filter_map(|id| self.slots.get(id.as_ref())).fold(Lack::default(), Lack::and)
    }

    fn of_expr(&self, expr: &Expr) -> Lack {
        self.of_slots(expr.column_refs().into_iter().map(|it| &it.name))
    }

    /// After a join, whose `own` lack includes that of its keys.
    pub fn joined(sides: [&Lacks; 2], own: Lack, reach: Duration) -> Lacks {
        let slots = sides.into_iter().zip([Side::Left, Side::Right]).flat_map(|(lacks, side)| {
            lacks.slots.iter().map(move |(id, lack)| (side.id(id).into(), lack.reaching(reach)))
        });
        Lacks { rows: own.and(&sides[0].rows).and(&sides[1].rows).reaching(reach), slots: slots.collect() }
    }
}
