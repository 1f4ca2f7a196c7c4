//! Interval joins: equal keys, and times that are within some bounds of each other.

use super::relation::{Keeping, Relation};
use super::stream::{Flow, Kept, Node, each_branch};
use super::{Compiler, Site, spoken};
use crate::expression::{Scope, Typed, functions, unify};
use crate::meaning::Meaning;
use crate::refusal::{Result, refuse};
use crate::rows::{Row, Side};
use datafusion_common::DFSchema;
use datafusion_expr::expr::{Between, BinaryExpr};
use datafusion_expr::utils::split_conjunction;
use datafusion_expr::{Expr, JoinType, LogicalPlan, Operator, logical_plan};
use std::convert::Infallible;
use std::time::Duration;
use tarn::Timed;

/// One of the two relations, with what the planner knows of it.
struct Operand<'a> {
    relation: Relation,
    schema: &'a DFSchema,
}

/// What the conditions of a join say.
#[derive(Default)]
struct Conditions {
    keys: [Vec<Typed>; 2],
    /// The least and the most that the right time may be after the left.
    least_us: Option<i64>,
    most_us: Option<i64>,
    others: Vec<Expr>,
}

impl Compiler {
    /// `also` are the conditions of a `WHERE`, which an inner join may take as its own.
    pub(super) fn join(&mut self, site: &Site, plan: &logical_plan::Join, also: &[&Expr]) -> Result<Relation> {
        let is_left = plan.join_type == JoinType::Left;
        let mut sides = [self.operand(site, &plan.left)?, self.operand(site, &plan.right)?];
        let all = Vec::from_iter(plan.filter.iter().flat_map(split_conjunction).chain(also.iter().copied()));
        let mut conditions = Conditions::default();
        for condition in &all {
            conditions.add(&mut sides, condition, is_left).map_err(|refusal| refusal.near(condition))?;
        }
        let (least_us, most_us) =
            conditions.check(is_left).map_err(|refusal| all.iter().fold(refusal, |it, expr| it.near(expr)))?;

        let mut keys = Vec::new();
        for (index, (side, own)) in sides.iter_mut().zip(&conditions.keys).enumerate() {
            // A null equals nothing, but is a key like any other.
            if index == 1 || !is_left {
                own.iter().try_for_each(|key| side.relation.filter(key.is_not_null()?))?;
            }
            keys.push(side.relation.settle(&site.scope, own, Keeping::All)?);
        }
        let [left, right] = sides.map(|it| it.relation);
        let parts = conditions.keys.iter().flatten().map(|it| it.meaning).chain([left.rows, right.rows]);
        let rows = Meaning::of(format_args!("join {is_left} {least_us} {most_us}"), parts);
        let qualifiers = [&plan.left, &plan.right]
            .map(|it| it.schema().iter().last().and_then(|it| it.0).map(ToString::to_string).unwrap_or_default());
        let stage = self.claim(format!("{}.join-{}", site.scope, qualifiers[1]), rows);
        let (left_joined, right_joined) =
            (left.joined(Side::Left, &qualifiers[0])?, right.joined(Side::Right, &qualifiers[1])?);
        let slots = [&left_joined.slots[..], &right_joined.slots].concat();
        let longest = Duration::from_micros(least_us.unsigned_abs().max(most_us.unsigned_abs()));
        let kept = Kept::new(&stage, format!("the rows of both sides, for {}", spoken(longest)), rows).holding(&slots);

        // The stage's bounds have 0 between them. To get that, one side is taken to be later than it is.
        let (left_shift_us, right_shift_us) = (least_us.max(0), (-most_us).max(0));
        let [before, after] = [left_shift_us - right_shift_us - least_us, most_us - left_shift_us + right_shift_us]
            .map(|it| Duration::from_micros(it as u64));
        let node = Node::new(vec![left.node, right.node], vec![kept], move |builder, inputs| {
            let mut streams =
                inputs.into_iter().zip([left_shift_us, right_shift_us]).zip(&keys).map(|((flow, shift_us), keys)| {
                    let shift = move |row: Row| Row { time_us: row.time_us + shift_us as u64, ..row };
                    if shift_us == 0 { flow } else { each_branch!(flow, |stream| stream.convert(shift)) }.key_by(keys)
                });
            let [left, right] = [(); 2].map(|()| streams.next().expect("it has two sides"));
            let (pairs, late) = left.interval_join(&stage, right, before, after);
            builder.late(&stage, late);
            Flow::keyed(pairs.convert(|pair| joined(&pair.left, Some(&pair.right), pair.event_time_us())))
        });

        let times = match (least_us, most_us) {
            _ if is_left => Vec::new(),
            (0.., _) => right_joined.times,
            (_, ..=0) => left_joined.times,
            _ => left_joined
                .times
                .iter()
                .flat_map(|one| right_joined.times.iter().map(|other| functions::greatest_of(*one, *other)))
                .collect(),
        };
        let mut output = Relation {
            columns: [left_joined.columns, right_joined.columns].concat(),
            ..Relation::of(node, Vec::new(), rows, times)
        };
        output.set_slots(slots)?;
        for condition in &conditions.others {
            output
                .filter(Scope::typed(&plan.schema, &output.columns, condition)?)
                .map_err(|refusal| refusal.near(condition))?;
        }
        Ok(output)
    }

    fn operand<'a>(&mut self, site: &Site, plan: &'a LogicalPlan) -> Result<Operand<'a>> {
        let mut relation = self.relation(site, plan)?;
        // Each column becomes a slot, since for a row with no match even a constant must be null.
        let slots = relation.settle(&site.scope, &relation.columns.clone(), Keeping::All)?;
        relation.columns = slots.iter().map(Typed::of_slot).collect();
        Ok(Operand { relation, schema: plan.schema() })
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
    /// As one side of a join shows it. Its columns must all be slots.
    fn joined(&self, side: Side, qualifier: &str) -> Result<Relation> {
        let slots = Vec::from_iter(self.slots.iter().map(|it| it.joined(side, qualifier)));
        let place_of =
            |column: &Typed| self.slots.iter().position(|it| Some(&*it.id) == column.slot_id()).expect("it is a slot");
        let columns = Vec::from_iter(self.columns.iter().map(|it| Typed::of_slot(&slots[place_of(it)])));
        let times =
            self.columns.iter().zip(&columns).filter(|(own, _)| self.is_time(own)).map(|(_, it)| it.meaning).collect();
        Ok(Relation { slots, columns, times, periods: Vec::new(), ..self.clone() })
    }
}

impl Operand<'_> {
    /// The expression's value, if it has columns and they are all of this side.
    fn typed(&self, expr: &Expr) -> Result<Option<Typed>> {
        let columns = expr.column_refs();
        let is_own = !columns.is_empty() && columns.iter().all(|it| self.schema.has_column(it));
        is_own.then(|| Scope::typed(self.schema, &self.relation.columns, expr)).transpose()
    }

    /// How far the expression is after this side's event time, if it is that time give or take an interval.
    fn offset_us(&self, expr: &Expr) -> Result<Option<i64>> {
        if let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) = expr
            && !right.any_column_refs()
        {
            let length_us = Scope::typed(self.schema, &[], right)?.as_fixed_us();
            let sign = if *op == Operator::Plus { 1 } else { -1 };
            return Ok(self
                .offset_us(left)?
                .zip(length_us)
                .and_then(|(offset_us, length_us)| offset_us.checked_add(sign * length_us)));
        }
        Ok(self.typed(expr)?.filter(|it| self.relation.is_time(it)).map(|_| 0))
    }
}

impl Conditions {
    fn add(&mut self, sides: &mut [Operand<'_>; 2], condition: &Expr, is_left: bool) -> Result<()> {
        if let Expr::Between(Between { expr, negated: false, low, high }) = condition {
            let halves = [(**expr).clone().gt_eq((**low).clone()), (**expr).clone().lt_eq((**high).clone())];
            return halves.iter().try_for_each(|half| self.add(sides, half, is_left));
        }
        if let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition
            && let Some(swapped) = op.swap()
            && (self.compare(sides, left, *op, right)? || self.compare(sides, right, swapped, left)?)
        {
            return Ok(());
        }
        // A condition on one side spares the join some rows. But a left join keeps every left row.
        for side in sides.iter_mut().skip(usize::from(is_left)) {
            if let Some(own) = side.typed(condition)?.filter(|it| !it.is_ambient()) {
                return side.relation.filter(own);
            }
        }
        if is_left {
            refuse!(
                "in a LEFT JOIN, ON supports only equal keys, bounds on the times, and conditions on the right side alone"
            );
        }
        self.others.push(condition.clone());
        Ok(())
    }

    /// Takes `of_right op of_left`, if that is a bound on the times or an equality of keys.
    fn compare(
        &mut self,
        [left, right]: &[Operand<'_>; 2],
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
            return Ok(true);
        }
        let Some((left, right)) = left.typed(of_left)?.zip(right.typed(of_right)?).filter(|_| op == Operator::Eq)
        else {
            return Ok(false);
        };
        self.keys.iter_mut().zip(unify("=", vec![left, right])?.1).for_each(|(keys, key)| keys.push(key));
        Ok(true)
    }

    fn check(&self, is_left: bool) -> Result<(i64, i64)> {
        let name = if is_left { "LEFT JOIN" } else { "JOIN" };
        match self.least_us.zip(self.most_us) {
            None => refuse!(
                "a {name} without bounds on both sides' event times is not supported: its state would have no bound. Add some, \
                 as in b.at BETWEEN a.at AND a.at + INTERVAL '1' HOUR"
            ),
            Some((least_us, most_us)) if least_us > most_us => refuse!("no times are within the bounds of this {name}"),
            Some(_) if self.keys[0].is_empty() => {
                refuse!("a {name} without equal keys is not supported; add some, as in a.card = b.card")
            }
            Some(bounds) => Ok(bounds),
        }
    }
}
