//! `OVER`: one sort for each partitioning, and after it one stage for each column.
//!
//! Rows wait for the watermark in the sort alone. So a column can be added, dropped or started anew without touching a row.

use super::aggregates::{Aggregate, Call, Function, Scalar, Share, Total};
use super::relation::{Keeping, Relation};
use super::stream::{Builder, Flow, Kept, Node};
use super::{Compiler, Site, spoken};
use crate::expression::{Scope, Typed, duration_of};
use crate::meaning::Meaning;
use crate::refusal::{Result, refuse};
use crate::rows::text::{Key, shown, shown_object};
use crate::rows::{Row, Slot};
use crate::succession::effects::Effect;
use crate::succession::filling::{Lack, WITHHELD};
use crate::syntax::{UNNAMED, split_place};
use datafusion_common::{DFSchema, ScalarValue};
use datafusion_expr::expr::WindowFunction;
use datafusion_expr::{Expr, WindowFrameBound, WindowFrameUnits, lit};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use tarn::collections::{ListState, ValueState};
use tarn::interpreter::fail_record;
use tarn::{Accumulator, Rolling, Stream, TimerContext};

const PERIODS: &str = "Add a period to PARTITION BY, such as date_trunc('day', time) or the window_start of a TUMBLE";
const SHARES: ListState<Share> = ListState::new("frame");
const EARLIER: ListState<Option<Scalar>> = ListState::new("earlier");
/// The end of a gap, and how many of a key's rows have come after it, until those fill its frame.
const SINCE_GAP: ValueState<(u64, usize)> = ValueState::new("since gap");

#[derive(Clone, Copy)]
enum Frame {
    Range(Duration),
    /// How many come before the current one.
    Rows(usize),
    /// Up to the current one.
    AllRows,
    Lag(usize),
}

#[derive(Clone)]
struct Stage {
    name: String,
    aggregate: Aggregate,
    frame: Frame,
    /// If each key has rows only for this long.
    period: Option<Duration>,
    /// Of its input.
    lack: Lack,
}

/// One call with `OVER`.
struct Column {
    /// Among all of the `SELECT`'s.
    index: usize,
    /// Its author's name for it, if any.
    alias: Option<String>,
    call: Call,
    frame: Frame,
}

struct Order {
    keys: Vec<Typed>,
    /// What follows the time in `ORDER BY`, each with whether it ascends and whether its nulls come first.
    ties: Vec<(Typed, bool, bool)>,
}

/// Orders rows of equal time.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Tie {
    NullFirst,
    Ascending(Scalar),
    Descending(Reverse<Scalar>),
    NullLast,
}

impl Compiler {
    /// Adds a column to `input` for each of `calls`, which come with the planner's names for them.
    pub(super) fn over(
        &mut self,
        site: &Site,
        mut input: Relation,
        schema: &DFSchema,
        calls: &[(&str, &Expr)],
    ) -> Result<Relation> {
        // By name, so that the stages keep their order when the author moves a column.
        let mut sorts = BTreeMap::<(String, Meaning), (Order, Vec<Column>)>::new();
        for (index, (planned_name, expr)) in calls.iter().enumerate() {
            let Expr::WindowFunction(window) = expr else { refuse!("{expr} is not supported") };
            let (order, call, frame) = read(&input, schema, window).map_err(|refusal| refusal.near(expr))?;
            let column = Column { index, alias: site.aliases.get(*planned_name).cloned(), call, frame };
            sorts.entry((order.name(&input), order.meaning())).or_insert((order, Vec::new())).1.push(column);
        }
        let mut results = BTreeMap::new();
        for ((name, _), (order, columns)) in sorts {
            results.extend(self.sort(site, &mut input, &name, order, columns)?);
        }
        input.columns.extend(results.into_values());
        Ok(input)
    }

    /// Gives each column's index and result.
    fn sort(
        &mut self,
        site: &Site,
        input: &mut Relation,
        name: &str,
        order: Order,
        mut columns: Vec<Column>,
    ) -> Result<Vec<(usize, Typed)>> {
        let wanted = Vec::from_iter(order.keys.iter().chain(order.ties.iter().map(|it| &it.0)).cloned());
        let period = input.period(&order.keys);
        let mut keys = input.settle(&site.scope, &wanted, Keeping::All)?;
        let ordered_by = Vec::from_iter(keys.iter().map(|it| it.id.clone()));
        input.forget_computed();
        let ties =
            keys.split_off(order.keys.len()).into_iter().zip(&order.ties).map(|(slot, it)| (slot.tag, it.1, it.2));
        let (ties, order) = (Vec::from_iter(ties), order.meaning());
        let stage = self.claim(format!("{}.{name}", site.scope), Meaning::of("", [order, input.rows]));
        let kept = Kept::new(&stage, "each row, until the watermark passes it".to_owned(), order).holding(&input.slots);
        let sort = Some(stage.clone());
        input.node = Node::new(vec![input.node.clone()], vec![kept], Effect::default(), move |builder, mut inputs| {
            let ties = ties.clone();
            let (sorted, late) =
                inputs.remove(0).key_by(builder, &keys).sort_by_time(&stage, move |row| tie_of(row, &ties));
            builder.late(&stage, late);
            Flow::keyed(sorted)
        });

        // A row that has waited since an earlier version must meet this one's conditions too.
        input.redo(&site.scope)?;

        // A range releases rows of equal time in an order of its own.
        columns.sort_by_key(|it| (matches!(it.frame, Frame::Range(_)), it.alias.is_none()));
        let wanted = Vec::from_iter(columns.iter().filter_map(|it| it.call.needed().cloned()));
        let mut arguments = input.settle(&site.scope, &wanted, Keeping::All)?.into_iter();
        let (mut results, mut kept, mut stages) = (Vec::<(usize, Typed)>::new(), Vec::new(), Vec::new());
        let (mut effect, mut lacks) = (Effect::default(), input.node.lacks.clone());
        for Column { index, alias, call, frame } in columns {
            let meaning = Meaning::of(frame.definition(), [call.meaning, order, input.rows]);
            if let Some((_, same)) = results.iter().find(|it| it.1.meaning == meaning && alias.is_none()) {
                results.push((index, same.clone()));
                call.needed().and_then(|_| arguments.next());
                continue;
            }
            let name =
                alias.unwrap_or_else(|| format!("{}-{}", call.function.name().replace(' ', "-"), meaning.short()));
            let stage = self.claim(format!("{}.{name}", site.scope), meaning);
            let slot = Slot::new(&format!("{stage} {meaning}"), &name, call.result, meaning);
            results.push((index, Typed::of_slot(&slot)));
            input.set_slots([&input.slots[..], std::slice::from_ref(&slot)].concat())?;
            let (words, reach) = (frame.words(call.function, period), frame.reach(period));
            kept.push(Kept { sort: sort.clone(), reach: Some(reach), ..Kept::new(&stage, words, meaning) });
            let aggregate = call.aggregate(&mut arguments, slot);
            let (result, read) = aggregate.reading(&ordered_by);
            let lack = Lack::of(&stage).and(&lacks.rows).and(&lacks.of_slots(&read));
            lacks.slots.insert(result.clone(), lack.reaching(reach));
            effect.aggregates.push((result, read));
            stages.push(Stage { name: stage, aggregate, frame, period, lack });
        }
        effect.lacks = Some(lacks);
        input.node = Node::new(vec![input.node.clone()], kept, effect, move |builder, mut inputs| {
            Flow::keyed(stages.iter().fold(inputs.remove(0).into_keyed(), |stream, it| it.build(builder, stream)))
        });
        Ok(results)
    }
}

fn read(
    input: &Relation,
    schema: &DFSchema,
    WindowFunction { fun, params }: &WindowFunction,
) -> Result<(Order, Call, Frame)> {
    let typed = |expr: &Expr| Scope::typed(schema, &input.columns, expr);
    let Some((time, ties)) = params.order_by.split_first().filter(|(time, _)| time.asc) else {
        refuse!(
            "OVER needs ORDER BY the event time, ascending; anything else would have to take back rows that have been written"
        )
    };
    input.expect_time(&typed(&time.expr)?, "ORDER BY in OVER").map_err(|refusal| refusal.near(&time.expr))?;
    let mut arguments = split_place(&params.args).0.iter().map(typed).collect::<Result<Vec<_>>>()?;
    let keys = params.partition_by.iter().map(typed).collect::<Result<Vec<_>>>()?;
    let (period, is_row_number) = (input.period(&keys), fun.name() == "row_number");
    let frame = match (&params.window_frame.units, &params.window_frame.start_bound) {
        _ if is_row_number && !arguments.is_empty() => refuse!("row_number takes no arguments"),
        _ if is_row_number && period.is_some() => {
            arguments.push(typed(&lit(1i64))?);
            Frame::AllRows
        }
        _ if is_row_number => {
            refuse!("row_number without a period is not supported: its state would have no bound. {PERIODS}")
        }
        _ if Function::named(fun.name()) == Some(Function::Lag) => {
            match &arguments.split_off(arguments.len().min(1))[..] {
                [] => Frame::Lag(1),
                [offset] if let Some(offset @ 1..) = offset.as_integer() => Frame::Lag(offset as usize),
                _ => refuse!("lag takes a value, and perhaps a constant offset from 1; for a default, use coalesce"),
            }
        }
        (WindowFrameUnits::Range, WindowFrameBound::Preceding(ScalarValue::Utf8(Some(words)))) => {
            Frame::Range(duration_of(words)?)
        }
        (WindowFrameUnits::Range, WindowFrameBound::CurrentRow) => Frame::Range(Duration::ZERO),
        (WindowFrameUnits::Rows, WindowFrameBound::Preceding(ScalarValue::UInt64(Some(count)))) => {
            Frame::Rows(*count as usize)
        }
        (WindowFrameUnits::Rows, WindowFrameBound::CurrentRow) => Frame::Rows(0),
        (WindowFrameUnits::Rows, _) if period.is_some() => Frame::AllRows,
        (_, _) if let Some(period) = period => Frame::Range(period),
        _ => refuse!(
            "UNBOUNDED PRECEDING, which OVER means without a frame, is not supported here: its state would have no bound. \
             {PERIODS}, or a frame such as RANGE INTERVAL '1' HOUR PRECEDING"
        ),
    };
    if matches!(frame, Frame::Range(_)) && !ties.is_empty() {
        refuse!("with RANGE, ORDER BY takes the event time alone");
    }
    let order = Order {
        keys,
        ties: ties.iter().map(|it| Ok((typed(&it.expr)?, it.asc, it.nulls_first))).collect::<Result<_>>()?,
    };
    let call = Call::new(fun.name(), params.distinct, arguments, params.filter.as_deref().map(typed).transpose()?)?;
    Ok((order, call, frame))
}

impl Order {
    fn meaning(&self) -> Meaning {
        let ties = self
            .ties
            .iter()
            .map(|(it, ascends, nulls_first)| Meaning::of(format_args!("tie {ascends} {nulls_first}"), [it.meaning]));
        Meaning::of("sort", self.keys.iter().map(|it| it.meaning).chain(ties))
    }

    /// Such as `by-card`.
    fn name(&self, input: &Relation) -> String {
        let name_of = |value: &Typed| {
            let slot = input.slots.iter().find(|it| Some(&*it.id) == value.slot_id() && !it.name.starts_with(UNNAMED));
            slot.map_or_else(|| value.meaning.short(), |it| it.name.to_lowercase())
        };
        let keys = if self.keys.is_empty() {
            "-time".to_owned()
        } else {
            self.keys.iter().map(|it| format!("-{}", name_of(it))).collect()
        };
        format!("by{keys}{}", String::from_iter(self.ties.iter().map(|it| format!("-then-{}", name_of(&it.0)))))
    }
}

fn tie_of(row: &Row, ties: &[(u32, bool, bool)]) -> Vec<Tie> {
    let tie = |&(tag, ascends, nulls_first): &(u32, bool, bool)| match row.get(tag) {
        None if nulls_first => Tie::NullFirst,
        None => Tie::NullLast,
        Some(value) if ascends => Tie::Ascending(value.into()),
        Some(value) => Tie::Descending(Reverse(value.into())),
    };
    ties.iter().map(tie).collect()
}

impl Frame {
    fn definition(self) -> String {
        match self {
            Frame::Range(range) => format!("range {}", range.as_micros()),
            Frame::Rows(count) => format!("rows {count}"),
            Frame::AllRows => "all rows".to_owned(),
            Frame::Lag(count) => format!("lag {count}"),
        }
    }

    /// How far back it looks. A number of rows can go back by any time, and what follows cannot wait for that.
    fn reach(self, period: Option<Duration>) -> Duration {
        let range = if let Frame::Range(range) = self { Some(range) } else { None };
        range.into_iter().chain(period).min().unwrap_or_default()
    }

    fn words(self, function: Function, period: Option<Duration>) -> String {
        let (name, how_long) = (function.name(), period.map_or("good".to_owned(), spoken));
        match self {
            Frame::Range(range) => format!("each row's part in the {name}, for {}", spoken(range)),
            Frame::Rows(count) => {
                format!("the {name} of each key's last {} rows, for {how_long}", count.saturating_add(1))
            }
            Frame::AllRows => format!("the {name} of each key's rows, for {how_long}"),
            Frame::Lag(count) => format!("a value of each key's last {count} rows, for {how_long}"),
        }
    }
}

impl Stage {
    fn build(&self, builder: &Builder, sorted: Stream<Row, Key>) -> Stream<Row, Key> {
        let (own, name) = (Stage { lack: builder.heeded(&self.lack), ..self.clone() }, &self.name);
        let (aggregate, kind) = (self.aggregate.clone(), self.aggregate.result.kind);
        let Frame::Range(range) = self.frame else {
            let rows = sorted.process_with_timers(name, move |row, count, cx| [own.count(row, count, cx)], forget);
            let is_lag = matches!(self.frame, Frame::Lag(_));
            rows.present_state(name, move |total: &Option<Total>| {
                shown_object(total.iter().filter(|_| !is_lag).map(|it| aggregate.shown(it)))
            });
            rows.present_state(name, move |it: &Option<Scalar>| shown(Ok(it.as_ref().map(Scalar::value)), kind));
            return if is_lag { rows.queryable(EARLIER) } else { rows };
        };
        let sharer = self.aggregate.clone();
        let (totals, late) = sorted.rolling_of_sorted::<Total, Share>(name, range, move |row| sharer.share(row));
        builder.late(name, late);
        totals.present_state(name, move |total| shown_object([aggregate.shown(total)]));
        totals.try_map(&builder.name(name, "result"), move |Rolling { record, aggregates }, cx| {
            if own
                .lack
                .spoils(record.time_us.saturating_sub(range.as_micros() as u64).max(own.period_start_us(&record)))
            {
                cx.count(WITHHELD);
                return Ok(record);
            }
            Ok(record.with(own.aggregate.result.tag, own.aggregate.finish(&aggregates[0])?))
        })
    }

    fn period_start_us(&self, row: &Row) -> u64 {
        self.period.map_or(0, |period| row.time_us - row.time_us % period.as_micros() as u64)
    }

    /// Whether a frame that goes by the number of rows has all that it should. A new key looks like one whose rows were missed.
    fn is_full(&self, row: &Row, cx: &mut TimerContext<Key>) -> bool {
        let Some(end_us) = self.lack.end_us().filter(|end_us| *end_us >= self.period_start_us(row)) else {
            return true;
        };
        let (Frame::Rows(needed) | Frame::Lag(needed)) = self.frame else { return false };
        let mut since_gap = cx.value(SINCE_GAP);
        let count = since_gap.get().filter(|it| it.0 == end_us).map_or(0, |it| it.1);
        if row.time_us > end_us && count < needed {
            since_gap.set(&(end_us, count + 1));
        }
        row.time_us > end_us && count >= needed
    }

    /// For the frames that go by the number of rows.
    fn count(&self, row: Row, total: &mut Option<Total>, cx: &mut TimerContext<Key>) -> Row {
        if let (None, Some(period)) = (&total, self.period) {
            cx.set_event_timer_at_us(row.time_us.saturating_add(period.as_micros() as u64));
        }
        let (total, tag, is_full) = (total.get_or_insert_default(), self.aggregate.result.tag, self.is_full(&row, cx));
        if !is_full {
            cx.count(WITHHELD);
        }
        match self.frame {
            Frame::Lag(count) => {
                let mut earlier = cx.list(EARLIER);
                let lagging = if earlier.len() >= count { earlier.pop_front().flatten() } else { None };
                earlier.push(&self.aggregate.argument(&row).map(Scalar::from));
                return row.with(tag, lagging.as_ref().filter(|_| is_full).map(Scalar::value));
            }
            Frame::Rows(count) => {
                let (share, mut shares) = (self.aggregate.share(&row), cx.list(SHARES));
                if shares.len() > count {
                    shares.pop_front().iter().for_each(|oldest| total.retract(oldest));
                }
                shares.push(&share);
                total.add(&share);
            }
            Frame::AllRows | Frame::Range(_) => total.add_for_good(&self.aggregate.share(&row)),
        }
        if !is_full {
            return row;
        }
        row.with(tag, self.aggregate.finish(total).unwrap_or_else(|error| fail_record(error.to_string())))
    }
}

/// The key's period is over, so it gets no more rows.
fn forget(total: &mut Option<Total>, cx: &mut TimerContext<Key>) -> Option<Row> {
    *total = None;
    cx.list(EARLIER).clear();
    cx.list(SHARES).clear();
    cx.value(SINCE_GAP).clear();
    None
}
