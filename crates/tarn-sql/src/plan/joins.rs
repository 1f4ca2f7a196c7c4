//! Joins on equal keys: of rows whose times are within some bounds of each other, or with a table as it was.

use super::relation::{Keeping, Redo, Relation};
use super::stream::{Builder, Flow, Kept, Node, each_branch};
use super::{Compiler, Site, spoken};
use crate::expression::program::DROPPED_US;
use crate::expression::{Scope, Typed, functions, unify};
use crate::meaning::Meaning;
use crate::refusal::{Refusal, Result, refuse};
use crate::rows::debezium::Changes;
use crate::rows::text::{Key, key_of};
use crate::rows::{Row, Side, Slot};
use crate::succession::effects::Effect;
use crate::succession::filling::{Lack, Lacks};
use crate::syntax::{AS_OF, UNNAMED};
use datafusion_common::tree_node::{Transformed, TreeNode};
use datafusion_common::{Column, DFSchemaRef};
use datafusion_expr::expr::{Between, BinaryExpr};
use datafusion_expr::utils::split_conjunction;
use datafusion_expr::{Expr, JoinType, LogicalPlan, Operator, logical_plan};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;
use tarn::{Change, Stream, Timed};

/// One of the two relations, with what the planner knows of it.
struct Operand {
    relation: Relation,
    schema: DFSchemaRef,
}

/// What the conditions of a join say.
#[derive(Default)]
struct Conditions {
    keys: [Vec<Typed>; 2],
    /// The least and the most that the right time may be after the left.
    least_us: Option<i64>,
    most_us: Option<i64>,
    /// A left join keeps the rows that fail these, but they match nothing.
    left_guards: Vec<Typed>,
    others: Vec<Expr>,
    /// How many have been read, and how many of those are applied to each side before the join.
    read_count: usize,
    moved_counts: [usize; 2],
    guarded: Vec<Guarded>,
}

/// A condition on one side that may fail, and follows one that only the join can apply.
struct Guarded {
    condition: Expr,
    side: usize,
    /// Its place among that side's filters, and the one that it would have among the others.
    filter: usize,
    other: usize,
}

/// How rows are matched, beside their keys.
#[derive(Clone, Copy)]
enum Matching {
    /// The least and the most that the right time may be after the left.
    Interval(i64, i64),
    /// With the last right row that is no later.
    AsOf,
}

impl Compiler {
    /// `also` are the conditions of a `WHERE`, which an inner interval join takes as its own if `ON` lacks keys or bounds.
    pub(super) fn join(&mut self, site: &Site, plan: &logical_plan::Join, also: &[&Expr]) -> Result<Relation> {
        let is_left = plan.join_type == JoinType::Left;
        let on = Vec::from_iter(plan.filter.iter().flat_map(split_conjunction));
        let is_as_of = matches!(on[..], [Expr::ScalarFunction(call), ..] if call.name() == AS_OF);
        let changing =
            table_in(&plan.right).filter(|_| is_as_of).and_then(|it| Some((it, self.changes_of(it)?.clone())));
        let left = self.relation(site, &plan.left)?;
        let right = match &changing {
            Some((name, _)) => self.read_any(name)?,
            None => self.relation(site, &plan.right)?,
        };
        let mut sides = [(left, &plan.left), (right, &plan.right)]
            .map(|(relation, plan)| Operand { relation, schema: plan.schema().clone() });
        let mut conditions = Conditions::default();
        let matching = conditions.read(&mut sides, &on, also, is_left);
        let matching = matching.map_err(|refusal| on.iter().chain(also).fold(refusal, |it, expr| it.near(expr)))?;
        if let Some((name, Changes { key, join_key, .. })) = &changing {
            // By any other column, a row that has changed would stay under its old value too.
            let joined = BTreeSet::from_iter(conditions.keys[1].iter().map(|it| it.meaning));
            if joined != key.iter().map(|it| it.slot.meaning).collect() {
                let refusal = Refusal::new(format!(
                    "table {name} must be joined by the columns of its PRIMARY KEY, with values of their types, and by no \
                     others; use WHERE for those"
                ));
                return Err(on.iter().skip(1).fold(refusal, |it, expr| it.near(expr)));
            }
            let column_of = |joined: &Typed| key.iter().find(|it| it.slot.meaning == joined.meaning);
            join_key
                .get_or_init(|| conditions.keys[1].iter().filter_map(column_of).map(|it| it.slot.clone()).collect());
        }
        let exists = changing.map(|(_, changes)| changes.exists.tag);

        let mut keys = Vec::new();
        for (index, (side, own)) in sides.iter_mut().zip(&conditions.guarded_keys()?).enumerate() {
            // A null equals nothing, but is a key like any other.
            if index == 1 || !is_left {
                own.iter().try_for_each(|key| side.relation.filter(key.is_not_null()?))?;
            }
            keys.push(side.relation.settle(&site.scope, own, Keeping::All)?);
        }
        let qualifiers = sides.each_ref().map(|it| {
            it.schema
                .iter()
                .last()
                .and_then(|it| it.0)
                .map(ToString::to_string)
                .filter(|it| !it.starts_with(UNNAMED))
                .unwrap_or_else(|| "subquery".to_owned())
        });
        let [mut left, mut right] = sides.map(|it| it.relation);
        if is_left {
            // This key shows whether a row has a match. Every right row has it, since it is part of the join's definition.
            right.computed.remove(&keys[1][0].id);
        }
        left.forget_computed();
        right.forget_computed();
        let parts = conditions.keys.iter().flatten().map(|it| it.meaning).chain([left.rows, right.rows]);
        let (definition, words) = matching.words();
        let rows = Meaning::of(format_args!("{definition} {is_left}"), parts);
        let stage = self.claim(format!("{}.join-{}", site.scope, qualifiers[1]), rows);
        let (left, mut right) = (left.joined(Side::Left, &qualifiers[0])?, right.joined(Side::Right, &qualifiers[1])?);
        if is_left {
            // For a row with no match, even a constant must be null.
            let has_match = Typed::of_slot(&keys[1][0].joined(Side::Right, &qualifiers[1])).is_not_null()?;
            for column in right.values().filter(|it| it.slot_id().is_none()) {
                *column = column.clone().only_if(has_match.clone())?;
            }
        }
        let times = match matching {
            Matching::AsOf => left.times,
            _ if is_left => Vec::new(),
            Matching::Interval(0.., _) => right.times,
            Matching::Interval(_, ..=0) => left.times,
            _ => left
                .times
                .iter()
                .flat_map(|one| right.times.iter().map(|other| functions::greatest_of(*one, *other)))
                .collect(),
        };
        let slots = [left.slots, right.slots].concat();
        let mut kept = Kept { reach: matching.reach(), ..Kept::new(&stage, words, rows).holding(&slots) };
        if is_as_of {
            kept.has_table = true;
            kept.table_sources = &right.node.sources(true) - &left.node.sources(false);
        }
        let given = [&left.node.lacks, &right.node.lacks];
        let of_keys = given.iter().zip(&keys).map(|(lacks, own)| lacks.of_slots(own.iter().map(|it| &it.id)));
        let lack = of_keys.fold(Lack::of(&stage).and(&given[1].rows), |lack, it| lack.and(&it));
        let unmatched = is_left.then(|| lack.clone());
        let effect = Effect {
            lacks: Some(Lacks::joined(given, lack, matching.reach().unwrap_or_default())),
            keys: keys.iter().map(|own| own.iter().map(|it| it.id.clone()).collect()).collect(),
            has_table: is_as_of,
            ..Effect::default()
        };
        let node = Node::new(vec![left.node, right.node], vec![kept], effect, move |builder, inputs| {
            let sides = inputs.into_iter().zip(matching.shifts_us()).zip(&keys).map(|((flow, shift_us), keys)| {
                let shift = move |row: Row| Row { time_us: row.time_us + shift_us as u64, ..row };
                if shift_us == 0 { flow } else { each_branch!(flow, |stream| stream.convert(shift)) }
                    .key_by(builder, keys)
            });
            let Ok(sides) = <[_; 2]>::try_from(Vec::from_iter(sides)) else { unreachable!("a join has two sides") };
            Flow::keyed(matching.build(builder, &stage, sides, keys[1].clone(), exists, unmatched.as_ref()))
        });

        let mut output =
            Relation { columns: [left.columns, right.columns].concat(), ..Relation::of(node, Vec::new(), rows, times) };
        output.set_slots(slots)?;
        output.history = [left.history, right.history].concat();
        output.redo(&site.scope)?;
        conditions.others.iter().try_for_each(|it| output.filter_by(&plan.schema, it))?;
        Ok(output)
    }
}

impl Matching {
    /// Its part of the join's definition, and what the stage keeps.
    fn words(self) -> (String, String) {
        let Matching::Interval(least_us, most_us) = self else {
            let kept = "each key's last right row, for good, and other rows until the watermark passes them";
            return ("as of".to_owned(), kept.to_owned());
        };
        let longest = spoken(self.reach().unwrap_or_default());
        (format!("join {least_us} {most_us}"), format!("the rows of both sides, for {longest}"))
    }

    fn reach(self) -> Option<Duration> {
        let Matching::Interval(least_us, most_us) = self else { return None };
        Some(Duration::from_micros(least_us.unsigned_abs().max(most_us.unsigned_abs())))
    }

    /// The stage's bounds have 0 between them. To get that, one side is taken to be later than it is.
    fn shifts_us(self) -> [i64; 2] {
        if let Matching::Interval(least_us, most_us) = self { [least_us.max(0), (-most_us).max(0)] } else { [0, 0] }
    }

    /// If `exists` is given, a right row that lacks that tag is a deletion. A left join has what its `unmatched` rows depend on.
    fn build(
        self,
        builder: &Builder,
        stage: &str,
        [left, right]: [Stream<Row, Key>; 2],
        right_keys: Vec<Slot>,
        exists: Option<u32>,
        unmatched: Option<&Lack>,
    ) -> Stream<Row, Key> {
        let is_left = unmatched.is_some();
        let Matching::Interval(least_us, most_us) = self else {
            let changes = right.convert(move |row| Change {
                key: key_of(&row, &right_keys),
                time_us: row.time_us,
                value: exists.is_none_or(|tag| row.get(tag).is_some()).then_some(row),
            });
            let join = move |left: Row, right: Option<&Row>| {
                joined(&left, right, if is_left || right.is_some() { left.time_us } else { DROPPED_US })
            };
            let (rows, late) = left.join_as_of(stage, changes, Duration::ZERO, join);
            builder.late(stage, late);
            return rows.filter(&builder.name(stage, "result"), |row, _| row.time_us != DROPPED_US);
        };
        let [left_shift_us, right_shift_us] = self.shifts_us();
        let offset_us = left_shift_us - right_shift_us;
        let [before, after] = [offset_us - least_us, most_us - offset_us].map(|it| Duration::from_micros(it as u64));
        let (rows, late) = if let Some(lack) = unmatched.map(|it| builder.heeded(it)) {
            let (pairs, late) = left.left_interval_join(stage, right, before, after);
            // Its match may be among the rows that the join has missed.
            let is_doubtful = move |left: &Row| lack.spoils(left.time_us.saturating_sub(least_us.unsigned_abs()));
            let rows = pairs.convert_some(move |pair| {
                (pair.right.is_some() || !is_doubtful(&pair.left))
                    .then(|| joined(&pair.left, pair.right.as_ref(), pair.time_us))
            });
            (rows, late)
        } else {
            let (pairs, late) = left.interval_join(stage, right, before, after);
            (pairs.convert(|pair| joined(&pair.left, Some(&pair.right), pair.event_time_us())), late)
        };
        builder.late(stage, late.convert(|row| row.into_inner()));
        rows
    }
}

/// The name of the table or view that `plan` reads, if it does nothing else.
fn table_in(plan: &LogicalPlan) -> Option<&str> {
    match plan {
        LogicalPlan::TableScan(scan) => Some(scan.table_name.table()),
        LogicalPlan::SubqueryAlias(alias) => table_in(&alias.input),
        _ => None,
    }
}

fn joined(left: &Row, right: Option<&Row>, time_us: u64) -> Row {
    let Ok(row) = Row::build::<Infallible>(|fields| {
        Side::Left.append(left, fields);
        right.into_iter().for_each(|right| Side::Right.append(right, fields));
        Ok(time_us)
    });
    row
}

impl Relation {
    /// As one side of a join shows it. Its conditions are part of the join's definition, and so are not applied again.
    fn joined(mut self, side: Side, qualifier: &str) -> Result<Relation> {
        let rename = |expr| match expr {
            Expr::Column(column) => Ok(Transformed::yes(Expr::Column(Column::new_unqualified(side.id(&column.name))))),
            other => Ok(Transformed::no(other)),
        };
        for value in self.values() {
            value.expr = std::mem::take(&mut value.expr).transform_up(rename)?.data;
            value.meaning = side.meaning(value.meaning);
        }
        self.history.retain_mut(|step| {
            let Redo::Columns(columns) = step else { return false };
            columns.iter_mut().for_each(|(slot, _)| *slot = slot.joined(side, qualifier));
            true
        });
        Ok(Relation {
            slots: self.slots.iter().map(|it| it.joined(side, qualifier)).collect(),
            times: self.times.into_iter().map(|it| side.meaning(it)).collect(),
            ..self
        })
    }

    /// Its columns, and the definitions of the large ones.
    fn values(&mut self) -> impl Iterator<Item = &mut Typed> {
        let large = self.history.iter_mut().filter_map(|it| if let Redo::Columns(all) = it { Some(all) } else { None });
        self.columns.iter_mut().chain(large.flatten().map(|(_, value)| value))
    }
}

impl Operand {
    /// The expression's value, if it has columns and they are all of this side.
    fn typed(&self, expr: &Expr) -> Result<Option<Typed>> {
        let columns = expr.column_refs();
        let is_own = !columns.is_empty() && columns.iter().all(|it| self.schema.has_column(it));
        is_own.then(|| Scope::typed(&self.schema, &self.relation.columns, expr)).transpose()
    }

    /// How far the expression is after this side's event time, if it is that time give or take an interval.
    fn offset_us(&self, expr: &Expr) -> Result<Option<i64>> {
        if let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) = expr
            && !right.any_column_refs()
        {
            let length_us = Scope::typed(&self.schema, &[], right)?.as_fixed_us();
            let sign = if *op == Operator::Plus { 1 } else { -1 };
            return Ok(self
                .offset_us(left)?
                .zip(length_us)
                .and_then(|(offset_us, length_us)| offset_us.checked_add(sign * length_us)));
        }
        Ok(self.typed(expr)?.and_then(|it| self.relation.offset_us(&it)))
    }
}

impl Conditions {
    fn read(&mut self, sides: &mut [Operand; 2], on: &[&Expr], also: &[&Expr], is_left: bool) -> Result<Matching> {
        let matching = match on {
            [Expr::ScalarFunction(call), rest @ ..] if call.name() == AS_OF => {
                self.others.extend(also.iter().copied().cloned());
                self.read_as_of(sides, &call.args[0], rest)?
            }
            _ => {
                let mut add = |own: &mut Self, all: &[&Expr]| {
                    all.iter().try_for_each(|it| own.add(sides, it, is_left).map_err(|refusal| refusal.near(it)))
                };
                add(self, on)?;
                // What the join takes decides its state, and then cannot be changed freely.
                if self.least_us.and(self.most_us).is_some() && !self.keys[0].is_empty() {
                    self.others.extend(also.iter().copied().cloned());
                } else {
                    add(self, also)?;
                }
                match self.least_us.zip(self.most_us) {
                    None => refuse!(
                        "a JOIN without bounds on both sides' event times is not supported: its state would have no bound. Add \
                         some, as in b.at BETWEEN a.at AND a.at + INTERVAL '1' HOUR, or use FOR SYSTEM_TIME AS OF"
                    ),
                    Some((least_us, most_us)) if least_us > most_us => {
                        refuse!("no times are within the bounds of this JOIN")
                    }
                    Some((least_us, most_us)) => Matching::Interval(least_us, most_us),
                }
            }
        };
        if self.keys[0].is_empty() {
            refuse!("a JOIN without equal keys is not supported; add some, as in a.card = b.card");
        }
        self.keys[0][0] = self.guard(&self.keys[0][0])?;
        // They still count among the rows of their sides, and so in the join's definition.
        for Guarded { condition, side, filter, other } in self.guarded.drain(..).rev() {
            sides[side].relation.filters.remove(filter);
            self.others.insert(other, condition);
        }
        Ok(matching)
    }

    /// A key of the left side, or null for a row that can match nothing.
    fn guard(&self, key: &Typed) -> Result<Typed> {
        // The first ends up outermost, and so guards the others.
        self.left_guards.iter().rev().try_fold(key.clone(), |key, guard| key.only_if(guard.clone()))
    }

    /// The keys as they are computed. One null key is enough to match nothing, and the definition has only that one guarded.
    fn guarded_keys(&self) -> Result<[Vec<Typed>; 2]> {
        let mut keys = self.keys.clone();
        for key in keys[0].iter_mut().skip(1).filter(|it| it.may_fail) {
            *key = self.guard(key)?;
        }
        Ok(keys)
    }

    /// Has a condition applied to one side before the join, which spares that some rows.
    fn move_before(
        &mut self,
        sides: &mut [Operand; 2],
        side: usize,
        own: Typed,
        condition: &Expr,
        is_left: bool,
    ) -> Result<()> {
        // A left join could not tell afterwards whether a row has no match left.
        if own.may_fail && !is_left && self.moved_counts[side] + 1 < self.read_count {
            let (filter, other) = (sides[side].relation.filters.len(), self.others.len());
            self.guarded.push(Guarded { condition: condition.clone(), side, filter, other });
        }
        self.moved_counts[side] += 1;
        sides[side].relation.filter(own)
    }

    fn read_as_of(&mut self, sides: &[Operand; 2], time: &Expr, on: &[&Expr]) -> Result<Matching> {
        if sides[0].offset_us(time)? != Some(0) || sides[1].relation.times.is_empty() {
            refuse!("FOR SYSTEM_TIME AS OF takes the left side's event time, and the right side needs a WATERMARK too");
        }
        for condition in on {
            let is_key = match condition {
                Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
                    self.equate(sides, right, left)? || self.equate(sides, left, right)?
                }
                _ => false,
            };
            if !is_key {
                return Err(
                    Refusal::new("with FOR SYSTEM_TIME AS OF, ON supports only equal keys; use WHERE").near(condition)
                );
            }
        }
        Ok(Matching::AsOf)
    }

    fn add(&mut self, sides: &mut [Operand; 2], condition: &Expr, is_left: bool) -> Result<()> {
        if let Expr::Between(Between { expr, negated: false, low, high }) = condition {
            let halves = [(**expr).clone().gt_eq((**low).clone()), (**expr).clone().lt_eq((**high).clone())];
            return halves.iter().try_for_each(|half| self.add(sides, half, is_left));
        }
        self.read_count += 1;
        if let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition
            && let Some(swapped) = op.swap()
            && (self.compare(sides, left, *op, right)? || self.compare(sides, right, swapped, left)?)
        {
            return Ok(());
        }
        let of_right = match condition.any_column_refs() {
            true => sides[1].typed(condition)?,
            false => Some(Scope::typed(&sides[1].schema, &[], condition)?),
        };
        // A draw must be made for each pair.
        match [sides[0].typed(condition)?, of_right].map(|own| own.filter(|it| !it.is_ambient())) {
            [_, Some(own)] => self.move_before(sides, 1, own, condition, is_left)?,
            [Some(own), _] if is_left => self.left_guards.push(own),
            [Some(own), _] => self.move_before(sides, 0, own, condition, is_left)?,
            _ if is_left => {
                refuse!("in a LEFT JOIN, ON supports only equal keys, bounds on the times, and conditions on one side")
            }
            _ => self.others.push(condition.clone()),
        }
        Ok(())
    }

    /// Takes `of_right op of_left`, if that is a bound on the times or an equality of keys.
    fn compare(
        &mut self,
        sides @ [left, right]: &[Operand; 2],
        of_right: &Expr,
        op: Operator,
        of_left: &Expr,
    ) -> Result<bool> {
        if let Some((right_us, left_us)) = right.offset_us(of_right)?.zip(left.offset_us(of_left)?) {
            let bound_us = left_us.saturating_sub(right_us);
            let (least_us, most_us) = match op {
                Operator::Eq => (Some(bound_us), Some(bound_us)),
                Operator::GtEq => (Some(bound_us), None),
                Operator::Gt => (Some(bound_us.saturating_add(1)), None),
                Operator::LtEq => (None, Some(bound_us)),
                Operator::Lt => (None, Some(bound_us.saturating_sub(1))),
                _ => return Ok(false),
            };
            self.least_us = self.least_us.max(least_us);
            self.most_us = self.most_us.into_iter().chain(most_us).min();
            if op != Operator::Eq {
                return Ok(true);
            }
        }
        Ok(op == Operator::Eq && self.equate(sides, of_right, of_left)?)
    }

    fn equate(&mut self, [left, right]: &[Operand; 2], of_right: &Expr, of_left: &Expr) -> Result<bool> {
        let keys = left.typed(of_left)?.zip(right.typed(of_right)?);
        let Some((left, right)) = keys.filter(|(left, right)| !left.is_ambient() && !right.is_ambient()) else {
            return Ok(false);
        };
        let keys = unify("=", vec![left, right])?.1;
        // A key is computed before the join, and so must whatever guards it be.
        self.guarded.retain(|it| !keys[it.side].may_fail);
        self.keys.iter_mut().zip(keys).for_each(|(keys, key)| keys.push(key));
        Ok(true)
    }
}
