//! From the plan that DataFusion makes of a query to a [`Relation`], one operator at a time.

pub mod aggregates;
mod catalog;
mod exact_sum;
mod joins;
mod over;
mod relation;
mod statements;
pub mod stream;
mod windows;

use crate::expression::{Scope, Typed};
use crate::meaning::Meaning;
use crate::refusal::{Result, refuse};
use crate::rows::Slot;
use crate::succession::effects::Effect;
use crate::syntax::{UNNAMED, WINDOWINGS};
use crate::types::Type;
use datafusion_expr::utils::split_conjunction;
use datafusion_expr::{Expr, JoinType, LogicalPlan, Projection, Union};
use relation::{Keeping, Redo, Relation};
pub use statements::Compiler;
use std::collections::BTreeMap;
use std::time::Duration;
use stream::{Flow, Node};
use windows::Windowing;

/// A larger column is computed once, and not wherever it is named. Otherwise a chain of views could double it at each.
const INLINED_SIZE_MAX: usize = 200;

/// Begins the id of each slot of a union. The rest is its name, whatever it means.
const UNION: &str = "union ";

const UNGROUPED: &str =
    "HOP and SESSION are supported only with GROUP BY window_start, window_end, in the same statement";

/// Where in the file a part of a plan is.
#[derive(Clone, Default)]
struct Site {
    /// The view, or the table that is inserted into.
    statement: String,
    /// That, and then the innermost subquery that has a name. The names of stages begin with it.
    scope: String,
    /// The author's name for each aggregate that is a whole column of the `SELECT`, by the planner's name for it.
    aliases: BTreeMap<String, String>,
}

/// A relation, and the windows that its rows are in, if they have yet to be grouped.
type Lowered = (Relation, Option<Windowing>);

fn spoken(duration: Duration) -> String {
    humantime::format_duration(duration).to_string()
}

impl Compiler {
    fn relation(&mut self, site: &Site, plan: &LogicalPlan) -> Result<Relation> {
        match self.lower(site, plan)? {
            (_, Some(windowing)) if windowing.needs_grouping() => refuse!("{UNGROUPED}"),
            (relation, _) => Ok(relation),
        }
    }

    fn lower(&mut self, site: &Site, plan: &LogicalPlan) -> Result<Lowered> {
        let relation = match plan {
            LogicalPlan::TableScan(scan) => self.read(scan.table_name.table())?,
            LogicalPlan::SubqueryAlias(alias) if alias.alias.table().starts_with(UNNAMED) => {
                return self.lower(site, &alias.input);
            }
            LogicalPlan::SubqueryAlias(alias) => {
                // A query of `WITH` is planned anew wherever it is named.
                if let Some((_, lowered)) = self.subqueries.iter().find(|(known, _)| known == plan) {
                    return Ok(lowered.clone());
                }
                let scope = format!("{}.{}", site.statement, alias.alias.table());
                let mut lowered = self.lower(&Site { scope: scope.clone(), ..site.clone() }, &alias.input)?;
                lowered.0.share(&scope)?;
                self.subqueries.push((plan.clone(), lowered.clone()));
                return Ok(lowered);
            }
            LogicalPlan::Projection(projection) => return self.project(site, projection),
            LogicalPlan::Filter(filter) => {
                let conditions = split_conjunction(&filter.predicate);
                if let LogicalPlan::Join(join) = &*filter.input
                    && join.join_type == JoinType::Inner
                {
                    return Ok((self.join(site, join, &conditions)?, None));
                }
                let (mut relation, windowing) = self.lower(site, &filter.input)?;
                for condition in conditions {
                    relation.filter_by(filter.input.schema(), condition)?;
                }
                return Ok((relation, windowing));
            }
            LogicalPlan::Window(_) => {
                // The planner has one of these for each order.
                let (mut calls, mut input) = (Vec::new(), plan);
                while let LogicalPlan::Window(window) = input {
                    let names = window.schema.fields()[window.input.schema().fields().len()..]
                        .iter()
                        .map(|it| it.name().as_str());
                    calls.splice(..0, names.zip(&window.window_expr));
                    input = &window.input;
                }
                let relation = self.relation(site, input)?;
                self.over(site, relation, input.schema(), &calls)?
            }
            LogicalPlan::Aggregate(aggregate) => {
                let (relation, windowing) = self.lower(site, &aggregate.input)?;
                let grouped = self.group(site, relation, windowing, aggregate);
                grouped.map_err(|refusal| {
                    aggregate.group_expr.iter().chain(&aggregate.aggr_expr).fold(refusal, |it, expr| it.near(expr))
                })?
            }
            LogicalPlan::Union(union) => self.union(site, union)?,
            LogicalPlan::Join(join) => self.join(site, join, &[])?,
            other => refuse!("{} is not supported", other.display()),
        };
        Ok((relation, None))
    }

    fn project(&mut self, site: &Site, Projection { expr: exprs, input, schema, .. }: &Projection) -> Result<Lowered> {
        let aliases = exprs.iter().rev().filter_map(|expr| match expr {
            Expr::Alias(it) if !it.name.starts_with(UNNAMED) => {
                Some((it.expr.try_as_col()?.name.clone(), it.name.clone()))
            }
            _ => None,
        });
        let (mut relation, mut windowing) = self.lower(&Site { aliases: aliases.collect(), ..site.clone() }, input)?;
        let mut columns = Vec::new();
        for expr in exprs {
            if let Expr::Alias(alias) = expr
                && let Expr::ScalarFunction(call) = &*alias.expr
                && WINDOWINGS.contains(&call.name())
            {
                if windowing.is_some_and(|it| it.needs_grouping()) {
                    refuse!("{UNGROUPED}");
                }
                let (read, added) =
                    Windowing::read(&mut relation, input.schema(), call).map_err(|refusal| refusal.near(expr))?;
                windowing = Some(read);
                columns.extend(added);
                break;
            }
            columns.push(Scope::typed(input.schema(), &relation.columns, expr)?);
        }
        let is_computed_now = |it: &Typed| it.is_ambient() || it.size > INLINED_SIZE_MAX;
        let named = columns.iter().zip(schema.fields()).filter(|(it, _)| is_computed_now(it));
        let wanted = Vec::from_iter(named.map(|(it, field)| (field.name().clone(), it.clone())));
        if !wanted.is_empty() {
            wanted.iter().try_for_each(|(_, it)| refuse_pending(it))?;
            let slots = relation.settle_named(&site.scope, wanted.clone(), Keeping::All)?;
            let defined = slots.iter().cloned().zip(wanted.into_iter().map(|(_, value)| value));
            let large = defined.filter(|(slot, _)| relation.computed.contains(&slot.id));
            relation.history.push(Redo::Columns(large.collect()));
            columns
                .iter_mut()
                .filter(|it| is_computed_now(it))
                .zip(&slots)
                .for_each(|(it, slot)| *it = Typed::of_slot(slot));
        }
        Ok((Relation { columns, ..relation }, windowing))
    }

    fn union(&mut self, site: &Site, plan: &Union) -> Result<Relation> {
        let mut branches = plan.inputs.iter().map(|it| self.relation(site, it)).collect::<Result<Vec<_>>>()?;
        let rows = Meaning::of("union", branches.iter().map(|it| it.rows));
        let (mut slots, mut times) = (Vec::new(), Vec::new());
        for (index, field) in plan.schema.fields().iter().enumerate() {
            let mut kind = Type::Null;
            for other in branches.iter().map(|it| it.columns[index].kind) {
                let Some(common) = kind.common(other) else {
                    refuse!("column {} of this UNION ALL mixes {kind} with {other}; add a CAST", index + 1)
                };
                kind = common;
            }
            let meaning = Meaning::of("union", branches.iter().map(|it| it.columns[index].meaning));
            let name =
                if field.name().starts_with(UNNAMED) { format!("{UNNAMED}{index}") } else { field.name().clone() };
            let twin_count = slots.iter().filter(|it: &&Slot| *it.name == *name).count();
            slots.push(Slot::new(&format!("{UNION}{name}{}", "'".repeat(twin_count)), &name, kind, meaning));
            times.extend(branches.iter().all(|it| it.is_time(&it.columns[index])).then_some(meaning));
        }
        for branch in &mut branches {
            let outputs =
                slots.iter().zip(&branch.columns).map(|(slot, it)| Ok((slot.clone(), it.clone().widen(slot.kind)?)));
            branch.compute(&site.scope, Vec::new(), outputs.collect::<Result<_>>()?)?;
        }
        let inputs = branches.into_iter().map(|it| it.node).collect();
        let node = Node::new(inputs, Vec::new(), Effect::default(), |_, inputs| {
            Flow(inputs.into_iter().flat_map(|it| it.0).collect())
        });
        Ok(Relation::of(node, slots, rows, times))
    }
}

fn refuse_pending(value: &Typed) -> Result<()> {
    if Windowing::is_pending(value) {
        refuse!("the bounds of a HOP or a SESSION have values only after GROUP BY; use HAVING");
    }
    Ok(())
}
