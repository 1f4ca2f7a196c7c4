//! What a query comes to: a stream of rows, and the conditions and columns that have yet to be worked out on them.
//!
//! Views, subqueries and `WHERE` add no stage. Their expressions are put in place of the names that refer to them, and are
//! evaluated together where a value is needed. So a stage that holds rows holds the table's own columns, from which a later
//! version of the job can compute whatever it likes. For the same reason, what had to be computed before such a stage is never
//! read after it: the rows that wait there may be from a version that computed something else.

use super::refuse_pending;
use super::stream::{Node, each_branch};
use crate::expression::program::{DROPPED_US, Program};
use crate::expression::{Scope, Typed, functions};
use crate::meaning::Meaning;
use crate::refusal::{Result, refuse};
use crate::rows::{Slot, message_key};
use crate::succession::effects::{Effect, Logic};
use crate::succession::traits::Mark;
use crate::syntax::UNNAMED;
use crate::types::Type;
use datafusion_common::DFSchema;
use datafusion_expr::Expr;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use tarn::BatchSize;

#[derive(Clone)]
pub struct Relation {
    pub node: Rc<Node>,
    /// The columns of the node's rows.
    pub slots: Vec<Slot>,
    /// Over the slots, as are the columns.
    pub filters: Vec<Condition>,
    pub columns: Vec<Typed>,
    /// Which rows it has.
    pub rows: Meaning,
    /// The meanings of the expressions that equal a row's event time.
    pub times: Vec<Meaning>,
    /// The columns that `TUMBLE` has added, with the length of its windows.
    pub periods: Vec<(Meaning, Duration)>,
    /// The bounds of the windows that the rows are results of, with how far each is after the event time.
    pub edges_us: Vec<(Meaning, i64)>,
    /// The slots that have been computed from the others. A draw is not among them, since it cannot be made again.
    pub computed: BTreeSet<Arc<str>>,
    /// What has been done to the rows since their table, union, window or join, and is done again after they have waited.
    pub history: Vec<Redo>,
}

#[derive(Clone)]
pub enum Redo {
    Filter(Condition),
    /// Those that are too large to be put in place of their names.
    Columns(Vec<(Slot, Typed)>),
}

#[derive(Clone)]
pub struct Condition {
    pub value: Typed,
    logic: Logic,
}

/// Which of the rows' fields go on past [`Relation::settle`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keeping {
    All,
    /// Those that were asked for. Others may stay, if dropping them would take a stage of its own.
    Needed,
    /// Only those, since the rows are about to be sent.
    NoMore,
}

impl Relation {
    /// One whose columns are its slots.
    pub fn of(node: Rc<Node>, slots: Vec<Slot>, rows: Meaning, times: Vec<Meaning>) -> Relation {
        Relation {
            node,
            columns: slots.iter().map(Typed::of_slot).collect(),
            slots,
            filters: Vec::new(),
            rows,
            times,
            periods: Vec::new(),
            edges_us: Vec::new(),
            computed: BTreeSet::new(),
            history: Vec::new(),
        }
    }

    pub fn filter(&mut self, condition: Typed) -> Result<()> {
        let value = condition.clone().condition()?;
        self.rows = Meaning::of("where", [self.rows, condition.meaning]);
        self.filters.push(Condition { logic: Logic::of(&value), value });
        Ok(())
    }

    /// The same for one that the author wrote, whose parts the next version may want to know.
    pub fn filter_by(&mut self, schema: &DFSchema, condition: &Expr) -> Result<()> {
        let typed = |expr: &Expr| Scope::typed(schema, &self.columns, expr);
        let (value, logic) = (typed(condition)?, Logic::read(condition, &typed)?);
        refuse_pending(&value).and_then(|()| self.filter(value)).map_err(|refusal| refusal.near(condition))?;
        self.filters.last_mut().expect("it has just been added").logic = logic;
        Ok(())
    }

    /// Gets it ready for several readers, each of which would otherwise make a draw of its own.
    pub fn share(&mut self, scope: &str) -> Result<()> {
        if self.filters.iter().any(|it| it.value.is_ambient()) {
            self.settle(scope, &[], Keeping::All)?;
        }
        Ok(())
    }

    /// Drops what has been computed from the slots, since the rows are about to wait.
    pub fn forget_computed(&mut self) {
        let computed = std::mem::take(&mut self.computed);
        self.slots.retain(|slot| !computed.contains(&slot.id));
    }

    /// Once the rows have waited: does its history again, as this version has it.
    pub fn redo(&mut self, scope: &str) -> Result<()> {
        for step in std::mem::take(&mut self.history) {
            match step {
                Redo::Filter(condition) => self.filters.push(condition),
                Redo::Columns(mut columns) => {
                    let mut known = BTreeSet::from_iter(self.slots.iter().map(|it| it.id.clone()));
                    columns.retain(|(slot, _)| known.insert(slot.id.clone()));
                    if !columns.is_empty() {
                        self.compute(scope, self.slots.clone(), columns.clone())?;
                        self.computed.extend(columns.iter().map(|(slot, _)| slot.id.clone()));
                        self.history.push(Redo::Columns(columns));
                    }
                }
            }
        }
        Ok(())
    }

    pub fn is_time(&self, column: &Typed) -> bool {
        self.times.contains(&column.meaning)
    }

    /// How far `column` is after the event time, if that is the same for all rows.
    pub fn offset_us(&self, column: &Typed) -> Option<i64> {
        let edge = self.edges_us.iter().find(|(edge, _)| *edge == column.meaning);
        edge.map(|(_, offset_us)| *offset_us).or(self.is_time(column).then_some(0))
    }

    /// The shortest tumbling window that rows must share in order to have the same `keys`.
    pub fn period(&self, keys: &[Typed]) -> Option<Duration> {
        let periods =
            self.times.iter().flat_map(|time| functions::periods_of(*time)).chain(self.periods.iter().copied());
        periods.filter(|(start, _)| keys.iter().any(|key| key.meaning == *start)).map(|(_, length)| length).min()
    }

    /// Fails unless `column` is the event time, which `what` needs.
    pub fn expect_time(&self, column: &Typed, what: &str) -> Result<()> {
        match (self.is_time(column), self.times.is_empty()) {
            (true, _) => Ok(()),
            (false, true) => refuse!(
                "{what} needs an event time, and these rows have none; give their table a WATERMARK. A union has one if its \
                 branches have theirs in the same column, and a left join has none"
            ),
            (false, false) => refuse!(
                "{what} must go by the event time: the column that has the WATERMARK, window_time after a window, or the \
                 later of the two times after a join"
            ),
        }
    }

    /// Applies the filters, and gives a slot that has each of `wanted`.
    pub fn settle(&mut self, scope: &str, wanted: &[Typed], keeping: Keeping) -> Result<Vec<Slot>> {
        let named = wanted.iter().map(|it| (UNNAMED.to_string(), it.clone()));
        self.settle_named(scope, named.collect(), keeping)
    }

    /// The same, where each comes with the name that an error shows.
    pub fn settle_named(&mut self, scope: &str, wanted: Vec<(String, Typed)>, keeping: Keeping) -> Result<Vec<Slot>> {
        let (mut found, mut outputs) = (Vec::new(), Vec::<(Slot, Typed)>::new());
        let all = Vec::from_iter(wanted.iter().map(|(_, it)| it.meaning).chain(self.slots.iter().map(|it| it.meaning)));
        for (name, value) in wanted {
            let meaning = Meaning::of(
                if value.is_ambient() { format!("{scope}.{name}") } else { String::new() },
                [value.meaning.among(all.iter().copied())],
            );
            let mut id =
                value.slot_id().map_or_else(|| format!("{UNNAMED}{meaning} {}", value.kind.widened()), str::to_owned);
            let find =
                |id: &str| self.slots.iter().chain(outputs.iter().map(|it| &it.0)).find(|it| *it.id == *id).cloned();
            // Each draw is a new one, and an earlier stage may have given the id to a time that it has rounded.
            let is_other = |it: Slot| value.is_ambient() || value.slot_id().is_none() && it.meaning != value.meaning;
            while find(&id).is_some_and(is_other) {
                id.push('\'');
            }
            found.push(find(&id).unwrap_or_else(|| {
                let meaning = if value.is_ambient() { Meaning::of(&id, []) } else { value.meaning };
                let slot = Slot::new(&id, &name, value.kind, meaning);
                self.computed.extend((!value.is_ambient()).then(|| slot.id.clone()));
                outputs.push((slot.clone(), value));
                slot
            }));
        }
        let is_wanted = |slot: &&Slot| found.iter().any(|it| it.id == slot.id);
        let kept = Vec::from_iter(self.slots.iter().filter(|it| keeping == Keeping::All || is_wanted(it)).cloned());
        if !self.filters.is_empty()
            || !outputs.is_empty()
            || (keeping == Keeping::NoMore && kept.len() < self.slots.len())
        {
            self.compute(scope, kept, outputs)?;
        }
        Ok(found)
    }

    /// Adds the stage that applies the filters, and leaves rows of the `kept` slots and the `outputs`.
    pub fn compute(&mut self, scope: &str, kept: Vec<Slot>, outputs: Vec<(Slot, Typed)>) -> Result<()> {
        if outputs.iter().any(|(slot, _)| slot.kind == Type::Interval) {
            refuse!("an INTERVAL can only be added to a time, or taken from one");
        }
        let tags =
            (kept.len() < self.slots.len()).then(|| kept.iter().map(|it| it.tag).chain([message_key::TAG]).collect());
        let filters = std::mem::take(&mut self.filters);
        let conditions = Vec::from_iter(filters.iter().map(|it| it.value.clone()));
        let program = Arc::new(Program::new(&self.slots, &conditions, &outputs, tags)?);
        let (scope, has_filters) = (scope.to_owned(), !filters.is_empty());
        let effect = Effect {
            conditions: filters.iter().map(|it| it.logic.clone()).collect(),
            columns: outputs.iter().map(|(slot, it)| (slot.id.clone(), it.expr.clone())).collect(),
            marks: outputs.iter().map(|(_, it)| Mark::of(it)).collect(),
            ..Effect::default()
        };
        self.history.extend(filters.into_iter().filter(|it| !it.value.is_ambient()).map(Redo::Filter));
        self.set_slots(kept.into_iter().chain(outputs.into_iter().map(|(slot, _)| slot)).collect())?;
        self.node = Node::new(vec![self.node.clone()], Vec::new(), effect, move |builder, mut inputs| {
            each_branch!(inputs.remove(0), |stream| {
                let (program, name) = (program.clone(), builder.name(&scope, "select"));
                let stream = stream.map_batch(&name, BatchSize::Step, move |rows, cx| program.run(rows, cx));
                if has_filters { stream.convert_some(|row| (row.time_us != DROPPED_US).then_some(row)) } else { stream }
            })
        });
        Ok(())
    }

    pub fn set_slots(&mut self, slots: Vec<Slot>) -> Result<()> {
        for (index, slot) in slots.iter().enumerate() {
            if let Some(other) = slots[..index].iter().find(|other| other.tag == slot.tag) {
                refuse!("by a rare chance, columns {} and {} would be stored alike; rename one", other.name, slot.name);
            }
        }
        self.slots = slots;
        Ok(())
    }
}
