//! `GROUP BY` over `TUMBLE`, `HOP` or `SESSION`: one stage, which keeps all the aggregates of each open window.

use super::aggregates::{Aggregate, Call, Total};
use super::catalog::WINDOW_COLUMNS;
use super::relation::{Keeping, Relation};
use super::stream::{Flow, Kept, Node, Term};
use super::{Compiler, Site, spoken};
use crate::expression::program::DROPPED_US;
use crate::expression::{Scope, Typed, functions};
use crate::meaning::Meaning;
use crate::refusal::{Result, refuse};
use crate::rows::text::{Key, shown_object};
use crate::rows::{Row, Slot, Value, put};
use crate::succession::effects::Effect;
use crate::succession::filling::{Lack, Lacks, WITHHELD};
use crate::syntax::split_place;
use crate::types::Type;
use bytes::Bytes;
use datafusion_common::DFSchema;
use datafusion_expr::expr::{AggregateFunction, ScalarFunction};
use datafusion_expr::utils::grouping_set_to_exprlist;
use datafusion_expr::{Expr, logical_plan};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::sync::Arc;
use std::time::Duration;
use tarn::{Window, Windows};

/// As [`Windows`] has it.
const OVERLAP_MAX: u128 = 1000;
/// Stands for each of the [`WINDOW_COLUMNS`] of `HOP` or `SESSION` until the rows are grouped. No row has such a field.
const PENDING: &str = "pending ";

/// A windowing function whose rows have yet to be grouped.
#[derive(Clone)]
pub struct Windowing {
    shape: Shape,
    /// Of the rows that the function was given.
    rows: Meaning,
    /// Of the columns that it has added.
    bounds: Vec<Meaning>,
}

#[derive(Clone)]
enum Shape {
    Hopping { length: Duration, step: Duration },
    Sessions { gap: Duration, keys: Vec<Meaning> },
}

/// What is kept of one key's window.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Group {
    /// The fields that the rows are grouped by.
    keys: Bytes,
    /// Each under its result's tag. It is `None` until a row has come. One that a new version of the job has added is missing
    /// from the windows that were open by then, and comes out as null rather than as a part of the truth.
    totals: Option<Vec<(u32, Total)>>,
}

struct Grouping {
    keys: Vec<u32>,
    aggregates: Vec<Aggregate>,
    /// The tags of the [`WINDOW_COLUMNS`].
    bounds: [u32; 3],
    /// How long before its start a row can be that would have been in a window.
    lead_us: u64,
}

/// What a window's input lacks: rows, and the argument of each aggregate.
type Incomplete = (Lack, Vec<Lack>);

impl Windowing {
    /// Reads a call of `TUMBLE`, `HOP` or `SESSION`, and gives the columns that it adds.
    pub fn read(input: &mut Relation, schema: &DFSchema, call: &ScalarFunction) -> Result<(Windowing, [Typed; 3])> {
        let arguments =
            call.args.iter().map(|it| Scope::typed(schema, &input.columns, it)).collect::<Result<Vec<_>>>()?;
        let length_of = |interval: &Typed| match interval.as_fixed_us() {
            Some(us @ 1..) => Ok(Duration::from_micros(us as u64)),
            _ => refuse!("a window's length, step or gap must be an INTERVAL above 0, in days or a shorter unit"),
        };
        let (time, shape) = match (call.name(), &arguments[..]) {
            ("tumble", [time, length]) => {
                (time, Shape::Hopping { length: length_of(length)?, step: length_of(length)? })
            }
            ("hop", [time, step, length]) => {
                (time, Shape::Hopping { length: length_of(length)?, step: length_of(step)? })
            }
            ("session", [keys @ .., time, gap]) => (time, Shape::Sessions { gap: length_of(gap)?, keys: sorted(keys) }),
            ("tumble", _) => refuse!("write TUMBLE(TABLE t, DESCRIPTOR(time), length)"),
            ("hop", _) => refuse!("write HOP(TABLE t, DESCRIPTOR(time), step, length)"),
            _ => refuse!("write SESSION(TABLE t PARTITION BY key, DESCRIPTOR(time), gap)"),
        };
        input.expect_time(time, &call.name().to_uppercase())?;
        if let Shape::Hopping { length, step } = shape
            && (step > length || length.as_micros() > OVERLAP_MAX * step.as_micros())
        {
            refuse!("HOP takes the step and then the length, which must be from 1 to {OVERLAP_MAX} steps");
        }
        let added = match shape {
            Shape::Hopping { length, step } if step == length => {
                let added = functions::tumbling_bounds(time, length)?;
                input.periods.extend(added.iter().map(|it| (it.meaning, length)));
                added
            }
            _ => WINDOW_COLUMNS.map(pending),
        };
        Ok((Windowing { shape, rows: input.rows, bounds: added.iter().map(|it| it.meaning).collect() }, added))
    }

    /// A row is in just one tumbling window, whose bounds are columns like any others. Only `GROUP BY` can use the rest.
    pub fn needs_grouping(&self) -> bool {
        !matches!(self.shape, Shape::Hopping { length, step } if step == length)
    }

    /// Whether `value` is computed from one of the [`WINDOW_COLUMNS`], which have no value yet.
    pub fn is_pending(value: &Typed) -> bool {
        value.expr.column_refs().iter().any(|column| column.name.starts_with(PENDING))
    }
}

fn pending(name: &str) -> Typed {
    Typed::of_slot(&Slot::new(&format!("{PENDING}{name}"), name, Type::Timestamp, Meaning::of(name, [])))
}

fn sorted<'a>(values: impl IntoIterator<Item = &'a Typed>) -> Vec<Meaning> {
    let mut meanings = Vec::from_iter(values.into_iter().map(|it| it.meaning));
    meanings.sort_unstable();
    meanings.dedup();
    meanings
}

impl Compiler {
    pub(super) fn group(
        &mut self,
        site: &Site,
        mut input: Relation,
        windowing: Option<Windowing>,
        plan: &logical_plan::Aggregate,
    ) -> Result<Relation> {
        let typed = |expr: &Expr| Scope::typed(plan.input.schema(), &input.columns, expr);
        // The plan has one column for a key that is written twice.
        let groups = grouping_set_to_exprlist(&plan.group_expr)?.into_iter().map(typed).collect::<Result<Vec<_>>>()?;
        assert_eq!(groups.len() + plan.aggr_expr.len(), plan.schema.fields().len(), "columns go by position");
        let is_grouped = |windowing: &Windowing| groups.iter().any(|it| windowing.bounds.contains(&it.meaning));
        let windowing = match (windowing, input.period(&groups)) {
            (Some(windowing), _) if is_grouped(&windowing) => windowing,
            (windowing, Some(length)) if !windowing.as_ref().is_some_and(|it| it.needs_grouping()) => {
                // They may be those of a `TUMBLE` in a view.
                let bounds = input
                    .periods
                    .iter()
                    .filter(|it| it.1 == length)
                    .take(WINDOW_COLUMNS.len())
                    .map(|it| it.0)
                    .collect();
                Windowing { shape: Shape::Hopping { length, step: length }, rows: input.rows, bounds }
            }
            _ => refuse!(
                "an aggregate or GROUP BY without a window is not supported: it would have to take back rows that have been \
                 written. Use OVER, or group by window_start and window_end of TUMBLE, HOP or SESSION"
            ),
        };
        let bound_of = |value: &Typed| windowing.bounds.iter().position(|bound| *bound == value.meaning);
        let keys = Vec::from_iter(groups.iter().filter(|it| bound_of(it).is_none()).cloned());
        let calls = plan.aggr_expr.iter().map(|expr| read(expr, typed).map_err(|refusal| refusal.near(expr)));
        let calls = calls.collect::<Result<Vec<_>>>()?;
        let wanted = Vec::from_iter(keys.iter().chain(calls.iter().filter_map(Call::needed)).cloned());
        if wanted.iter().any(Windowing::is_pending) {
            refuse!(
                "the bounds of a HOP or a SESSION can be grouped by only as they are, and no aggregate may read them"
            );
        }
        let (definition, words) = match &windowing.shape {
            Shape::Hopping { length, step } => (
                format!("hop {} {}", length.as_micros(), step.as_micros()),
                format!("each key's open windows, for {}", spoken(*length)),
            ),
            Shape::Sessions { keys: own, .. } if *own != sorted(&keys) => {
                refuse!("GROUP BY must have the same keys as the SESSION's PARTITION BY")
            }
            Shape::Sessions { .. } if windowing.rows != input.rows => {
                refuse!("WHERE is not supported after SESSION; filter its rows in a view")
            }
            Shape::Sessions { gap, .. } => (
                format!("session {}", gap.as_micros()),
                format!("each key's open session, until {} after its last row", spoken(*gap)),
            ),
        };
        let rows = Meaning::of(definition, keys.iter().map(|it| it.meaning).chain([input.rows]));
        let stage = self.claim(format!("{}.windows", site.scope), rows);
        let (reach, lead_us) = match windowing.shape {
            Shape::Hopping { length, .. } => (length, 0),
            // A session can be of any length, and what follows cannot wait for that.
            Shape::Sessions { gap, .. } => (2 * gap, gap.as_micros() as u64 - 1),
        };
        let mut kept = Kept { reach: Some(reach), ..Kept::new(&stage, words, rows) };

        // A late row is of little use without all its columns.
        let keeping = if self.late_rows.is_some() { Keeping::All } else { Keeping::NoMore };
        let mut key_slots = input.settle(&site.scope, &wanted, keeping)?;
        let mut arguments = key_slots.split_off(keys.len()).into_iter();
        let result = |name: &str, kind, meaning: Meaning| {
            let [id, meaning] =
                [meaning.among(calls.iter().map(|it| it.meaning)), meaning].map(|it| Meaning::of("group", [it, rows]));
            Slot::new(&id.to_string(), name, kind, meaning)
        };
        let bounds = WINDOW_COLUMNS.map(|name| result(name, Type::Timestamp, Meaning::of(name, [])));
        let mut remaining_keys = key_slots.iter();
        let slot_of =
            |group| bound_of(group).map_or_else(|| remaining_keys.next().expect("each key has one"), |it| &bounds[it]);
        let mut columns = Vec::from_iter(groups.iter().map(slot_of).map(Typed::of_slot));
        let mut aggregates = Vec::<Aggregate>::new();
        for (call, field) in calls.iter().zip(&plan.schema.fields()[groups.len()..]) {
            let alias = site.aliases.get(field.name());
            kept.contents.push(call.meaning);
            kept.terms.extend(alias.map(|alias| (Term::Aggregate(alias.clone()), call.meaning.to_string())));
            let aggregate = call.aggregate(
                &mut arguments,
                result(alias.map_or(call.function.name(), |it| it), call.result, call.meaning),
            );
            columns.push(Typed::of_slot(&aggregate.result));
            if aggregates.iter().all(|it| it.result.id != aggregate.result.id) {
                aggregates.push(aggregate);
            }
        }

        let mut slots =
            Vec::from_iter(key_slots.iter().chain(&bounds).chain(aggregates.iter().map(|it| &it.result)).cloned());
        slots.sort_by(|one, other| one.id.cmp(&other.id));
        slots.dedup_by(|one, other| one.id == other.id);
        let given = &input.node.lacks;
        let lack = Lack::of(&stage).and(&given.rows).and(&given.of_slots(key_slots.iter().map(|it| &it.id)));
        let of_arguments = Vec::from_iter(aggregates.iter().map(|it| given.of_slots(it.reading(&[]).1)));
        let of_results =
            aggregates.iter().zip(&of_arguments).map(|(it, lack)| (it.result.id.clone(), lack.reaching(reach)));
        let effect = Effect {
            lacks: Some(Lacks { rows: lack.reaching(reach), slots: of_results.collect() }),
            keys: vec![key_slots.iter().map(|it| it.id.clone()).collect()],
            aggregates: aggregates.iter().map(|it| it.reading(&[])).collect(),
            ..Effect::default()
        };
        let grouping = Grouping {
            keys: key_slots.iter().map(|it| it.tag).collect(),
            aggregates,
            bounds: bounds.each_ref().map(|it| it.tag),
            lead_us,
        };
        let grouping = Arc::new(grouping);
        let mut edges_us = vec![(bounds[1].meaning, 1)];
        if let Shape::Hopping { length, .. } = windowing.shape {
            edges_us.push((bounds[0].meaning, 1 - length.as_micros() as i64));
        }
        let node = Node::new(vec![input.node], vec![kept.holding(&slots)], effect, move |builder, mut inputs| {
            let (keyed, folder, finisher) =
                (inputs.remove(0).key_by(builder, &key_slots), grouping.clone(), grouping.clone());
            let fold = move |group: &mut Group, row: &Row| folder.fold(group, row);
            let (windows, late) = match windowing.shape {
                Shape::Hopping { length, step } => {
                    keyed.window_with_merge(&stage, Windows::sliding(length, step), fold, Group::merge)
                }
                Shape::Sessions { gap, .. } => keyed.session_window(&stage, gap, fold, Group::merge),
            };
            builder.late(&stage, late);
            let presenter = grouping.clone();
            windows.present_state(&stage, move |group| presenter.shown(group));
            let incomplete = (builder.heeded(&lack), of_arguments.iter().map(|it| builder.heeded(it)).collect());
            let rows = windows.try_map(&builder.name(&stage, "result"), move |window, cx| {
                finisher.finish(&window, &incomplete, || cx.count(WITHHELD))
            });
            Flow::keyed(rows.convert_some(|row| (row.time_us != DROPPED_US).then_some(row)))
        });
        let mut output =
            Relation { columns, edges_us, ..Relation::of(node, Vec::new(), rows, vec![bounds[2].meaning]) };
        output.set_slots(slots).map(|()| output)
    }
}

fn read(expr: &Expr, typed: impl Fn(&Expr) -> Result<Typed>) -> Result<Call> {
    let Expr::AggregateFunction(AggregateFunction { func, params }) = expr else { refuse!("{expr} is not supported") };
    let arguments = split_place(&params.args).0.iter().map(&typed).collect::<Result<_>>()?;
    Call::new(func.name(), params.distinct, arguments, params.filter.as_deref().map(typed).transpose()?)
}

impl Grouping {
    #[inline]
    fn fold(&self, group: &mut Group, row: &Row) {
        let totals = group.totals.get_or_insert_with(|| {
            let mut keys = Vec::new();
            row.copy(&self.keys, &mut keys);
            group.keys = keys.into();
            self.aggregates.iter().map(|it| (it.result.tag, Total::default())).collect()
        });
        // One that this version lacks would miss the row, and must not be found by the next.
        totals.retain_mut(|(tag, total)| {
            let aggregate = self.aggregates.iter().find(|it| it.result.tag == *tag);
            aggregate.inspect(|it| total.add_for_good(&it.share(row))).is_some()
        });
    }

    fn shown(&self, group: &Group) -> Box<RawValue> {
        let total_of = |own: &Aggregate| group.totals.iter().flatten().find(|(tag, _)| *tag == own.result.tag);
        shown_object(self.aggregates.iter().filter_map(|it| Some(it.shown(&total_of(it)?.1))))
    }

    fn finish(
        &self,
        window: &Window<Key, Group>,
        (rows, arguments): &Incomplete,
        withhold: impl Fn(),
    ) -> Result<Row, tarn::Error> {
        let is_spoilt =
            |lack: &Lack| lack.spoils(window.start_us.saturating_sub(self.lead_us)).then(&withhold).is_some();
        if is_spoilt(rows) {
            return Ok(Row { time_us: DROPPED_US, ..Row::default() });
        }
        let (Group { keys, totals }, time_us) = (&window.value, tarn::Timed::event_time_us(window));
        Row::build(|fields| {
            fields.extend_from_slice(keys);
            for (tag, bound_us) in self.bounds.into_iter().zip([window.start_us, window.end_us, time_us]) {
                put(tag, Value::Word(bound_us as i64), fields);
            }
            for (tag, total) in totals.iter().flatten() {
                let aggregate = self.aggregates.iter().zip(arguments).find(|it| it.0.result.tag == *tag);
                let value = aggregate.filter(|it| !is_spoilt(it.1)).map(|it| it.0.finish(total)).transpose()?.flatten();
                value.into_iter().for_each(|value| put(*tag, value, fields));
            }
            Ok(time_us)
        })
    }
}

impl Group {
    fn merge(&mut self, other: Group) {
        match (&mut self.totals, other.totals) {
            (_, None) => {}
            (None, totals) => *self = Group { keys: other.keys, totals },
            (Some(totals), Some(mut more)) => totals.retain_mut(|(tag, total)| {
                let theirs = more.iter_mut().find(|it| it.0 == *tag);
                theirs.map(|it| total.merge(std::mem::take(&mut it.1))).is_some()
            }),
        }
    }
}
