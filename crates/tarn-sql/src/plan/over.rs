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
use crate::rows::text::Key;
use crate::rows::{Row, Slot};
use crate::syntax::{UNNAMED, split_place};
use datafusion_common::{DFSchema, ScalarValue};
use datafusion_expr::expr::WindowFunction;
use datafusion_expr::{Expr, WindowFrameBound, WindowFrameUnits};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use tarn::collections::ListState;
use tarn::{Accumulator, Rolling, Stream};

const SHARES: ListState<Share> = ListState::new("frame");
const EARLIER: ListState<Option<Scalar>> = ListState::new("earlier");

#[derive(Clone, Copy)]
enum Frame {
    Range(Duration),
    /// How many come before the current one.
    Rows(usize),
    Lag(usize),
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
        let mut keys = input.settle(&site.scope, &wanted, Keeping::All)?;
        let ties =
            keys.split_off(order.keys.len()).into_iter().zip(&order.ties).map(|(slot, it)| (slot.tag, it.1, it.2));
        let (ties, order) = (Vec::from_iter(ties), order.meaning());
        let stage = self.claim(format!("{}.{name}", site.scope), Meaning::of("", [order, input.rows]));
        let kept = Kept::new(&stage, "each row, until the watermark passes it".to_owned(), order).holding(&input.slots);
        input.node = Node::new(vec![input.node.clone()], vec![kept], move |builder, mut inputs| {
            let ties = ties.clone();
            let (sorted, late) = inputs.remove(0).key_by(&keys).sort_by_time(&stage, move |row| tie_of(row, &ties));
            builder.late(&stage, late);
            Flow::keyed(sorted)
        });

        // A range releases rows of equal time in an order of its own.
        columns.sort_by_key(|it| (matches!(it.frame, Frame::Range(_)), it.alias.is_none()));
        let wanted = Vec::from_iter(columns.iter().filter_map(|it| it.call.needed().cloned()));
        let mut arguments = input.settle(&site.scope, &wanted, Keeping::All)?.into_iter();
        let (mut results, mut kept, mut stages) = (Vec::<(usize, Typed)>::new(), Vec::new(), Vec::new());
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
            kept.push(Kept::new(&stage, frame.words(call.function), meaning));
            stages.push((stage, call.aggregate(&mut arguments, slot), frame));
        }
        input.node = Node::new(vec![input.node.clone()], kept, move |builder, mut inputs| {
            let add = |stream, (stage, aggregate, frame): &(String, Aggregate, Frame)| {
                frame.build(builder, stream, stage, aggregate.clone())
            };
            Flow::keyed(stages.iter().fold(inputs.remove(0).into_keyed(), add))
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
    let frame = match (&params.window_frame.units, &params.window_frame.start_bound) {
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
        _ => refuse!(
            "OVER without a frame means UNBOUNDED PRECEDING, which is not supported: its state would have no bound. Add one \
             such as RANGE INTERVAL '1' HOUR PRECEDING"
        ),
    };
    if matches!(frame, Frame::Range(_)) && !ties.is_empty() {
        refuse!("with RANGE, ORDER BY takes the event time alone");
    }
    let order = Order {
        keys: params.partition_by.iter().map(typed).collect::<Result<_>>()?,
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
            Frame::Lag(count) => format!("lag {count}"),
        }
    }

    fn words(self, function: Function) -> String {
        match self {
            Frame::Range(range) => format!("each row's part in a {}, for {}", function.name(), spoken(range)),
            Frame::Rows(count) => {
                format!("a {} of each key's last {} rows, for good", function.name(), count.saturating_add(1))
            }
            Frame::Lag(count) => format!("a value of each key's last {count} rows, for good"),
        }
    }

    fn build(self, builder: &Builder, sorted: Stream<Row, Key>, stage: &str, aggregate: Aggregate) -> Stream<Row, Key> {
        let tag = aggregate.result.tag;
        match self {
            Frame::Range(range) => {
                let sharer = aggregate.clone();
                let (totals, late) = sorted.rolling_with::<Total, Share>(stage, [range], move |row| sharer.share(row));
                builder.late(stage, late);
                totals.try_map(&builder.name(stage, "result"), move |Rolling { record, aggregates }, _| {
                    Ok(record.with(tag, aggregate.finish(&aggregates[0])?))
                })
            }
            Frame::Rows(count) => sorted.try_process(stage, move |row, total: &mut Total, cx| {
                let (share, mut shares) = (aggregate.share(&row), cx.list(SHARES));
                if shares.len() > count {
                    shares.pop_front().iter().for_each(|oldest| total.retract(oldest));
                }
                shares.push(&share);
                total.add(&share);
                Ok([row.with(tag, aggregate.finish(total)?)])
            }),
            Frame::Lag(count) => sorted.process(stage, move |row, (): &mut (), cx| {
                let mut earlier = cx.list(EARLIER);
                let lagging = if earlier.len() >= count { earlier.pop_front().flatten() } else { None };
                earlier.push(&aggregate.argument(&row).map(Scalar::from));
                [row.with(tag, lagging.as_ref().map(Scalar::value))]
            }),
        }
    }
}
