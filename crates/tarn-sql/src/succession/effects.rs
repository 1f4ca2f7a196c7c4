//! What each part of a plan does with the fields of a row, and so what comes of a field that a stored row lacks.

use super::filling::Lacks;
use super::traits::Mark;
use crate::expression::Typed;
use crate::expression::functions::LABELLED;
use crate::meaning::Meaning;
use crate::refusal::Result;
use crate::rows::Side;
use datafusion_common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion_expr::expr::{BinaryExpr, Case};
use datafusion_expr::utils::split_binary;
use datafusion_expr::{Expr, Operator};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Slots go by their ids.
#[derive(Default)]
pub struct Effect {
    pub conditions: Vec<Logic>,
    pub columns: Vec<(Arc<str>, Expr)>,
    /// One for each of those columns.
    pub marks: Vec<Mark>,
    /// Each result, with all that it depends on.
    pub aggregates: Vec<(Arc<str>, Vec<Arc<str>>)>,
    /// Those of a window, or of each side of a join.
    pub keys: Vec<Vec<Arc<str>>>,
    /// Whether it is an as-of join.
    pub has_table: bool,
    /// Those of its results, if it makes any of several rows.
    pub lacks: Option<Lacks>,
}

/// One way by which rows come from a source.
pub struct Path {
    pub source: String,
    pub hops: Vec<Hop>,
}

pub struct Hop {
    pub effect: Arc<Effect>,
    /// By which of its inputs the rows come.
    pub input: usize,
    /// Those that keep state.
    pub stages: Vec<String>,
    /// The stage in which they wait, if any.
    pub holder: Option<String>,
}

/// A condition, as far down as its `AND`s and `OR`s go.
#[derive(Clone)]
pub enum Logic {
    Test(Arc<Expr>, Meaning),
    All(Vec<Logic>),
    Any(Vec<Logic>),
}

/// The meanings of some conditions, of which a row must meet one.
pub type Clause = BTreeSet<String>;

/// How a value can differ from the true one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    None,
    /// It is right or null.
    Null,
    /// It is an aggregate that lacks some rows, as any does that has started empty.
    Partial,
    Wrong,
}

/// The slots that may be harmed in one row.
pub struct Harmed(BTreeMap<Arc<str>, Harm>);

impl Logic {
    pub fn of(test: &Typed) -> Logic {
        Logic::Test(Arc::new(test.expr.clone()), test.meaning)
    }

    pub fn read(condition: &Expr, typed: &impl Fn(&Expr) -> Result<Typed>) -> Result<Logic> {
        let parts =
            |op| split_binary(condition, op).into_iter().map(|it| Logic::read(it, typed)).collect::<Result<_>>();
        Ok(match condition {
            Expr::BinaryExpr(BinaryExpr { op: op @ Operator::And, .. }) => Logic::All(parts(*op)?),
            Expr::BinaryExpr(BinaryExpr { op: op @ Operator::Or, .. }) => Logic::Any(parts(*op)?),
            Expr::ScalarFunction(call) if call.name() == LABELLED => Logic::read(&call.args[0], typed)?,
            test => Logic::of(&typed(test)?),
        })
    }

    pub fn meaning(&self) -> Meaning {
        match self {
            Logic::Test(_, meaning) => *meaning,
            Logic::All(parts) => Meaning::of("all", parts.iter().map(Logic::meaning)),
            Logic::Any(parts) => Meaning::of("any", parts.iter().map(Logic::meaning)),
        }
    }

    pub fn tests(&self) -> Vec<&Expr> {
        match self {
            Logic::Test(test, _) => vec![test],
            Logic::All(parts) | Logic::Any(parts) => parts.iter().flat_map(Logic::tests).collect(),
        }
    }

    fn choices(&self) -> &[Logic] {
        if let Logic::Any(parts) = self { parts } else { std::slice::from_ref(self) }
    }

    pub fn clause(&self) -> Clause {
        self.choices().iter().map(|it| it.meaning().short()).collect()
    }
}

impl Harmed {
    pub fn lacking(fields: &[&str]) -> Harmed {
        Harmed(fields.iter().map(|id| (Arc::from(*id), Harm::Null)).collect())
    }

    /// Whether the row meets `condition` only by way of something that is harmed.
    pub fn decides(&self, condition: &Logic) -> bool {
        match condition {
            Logic::Test(..) => self.of_condition(condition) > Harm::None,
            Logic::All(parts) => parts.iter().any(|it| self.decides(it)),
            Logic::Any(parts) => parts.iter().all(|it| self.decides(it)),
        }
    }

    pub fn of_slot(&self, id: &str) -> Harm {
        self.0.get(id).copied().unwrap_or(Harm::None)
    }

    pub fn of_condition(&self, condition: &Logic) -> Harm {
        match condition {
            // To a condition, false is no worse than null.
            Logic::Test(test, _) if let Expr::IsNotNull(it) | Expr::IsTrue(it) | Expr::IsFalse(it) = &**test => {
                self.of(it)
            }
            Logic::Test(test, _) => self.of(test),
            Logic::All(parts) | Logic::Any(parts) => {
                parts.iter().map(|it| self.of_condition(it)).fold(Harm::None, Ord::max)
            }
        }
    }

    /// Whether the unharmed parts of `condition` pass each row that met all the `former` clauses, as in `old OR new`. If those
    /// are not known, it is enough that there is such a part.
    pub fn passes_as_before(&self, condition: &Logic, former: Option<&BTreeSet<Clause>>) -> bool {
        let is_sound = |part: &&Logic| self.of_condition(part) == Harm::None;
        let sound = Clause::from_iter(condition.choices().iter().filter(is_sound).map(|it| it.meaning().short()));
        former.map_or(!sound.is_empty(), |former| former.iter().any(|clause| clause.is_subset(&sound)))
            || condition.choices().iter().any(|choice| match choice {
                Logic::All(parts) => parts.iter().all(|it| self.passes_as_before(it, former)),
                _ => false,
            })
    }

    /// Takes the row through `hop`, whose conditions it has met.
    pub fn pass(&mut self, Hop { effect, input, .. }: &Hop) {
        let columns = effect.columns.iter().map(|(id, expr)| (id.clone(), self.of(expr)));
        let aggregates = effect.aggregates.iter().map(|(id, read)| {
            let harm = read.iter().map(|it| self.of_slot(it)).fold(Harm::None, Ord::max);
            (id.clone(), if harm == Harm::Null { Harm::Partial } else { harm })
        });
        let made = Vec::from_iter(columns.chain(aggregates));
        self.0.extend(made);
        if effect.keys.len() == 2 {
            let side = [Side::Left, Side::Right][*input];
            self.0 = self.0.iter().map(|(id, harm)| (side.id(id).into(), *harm)).collect();
        }
    }

    fn of(&self, expr: &Expr) -> Harm {
        match expr {
            Expr::Column(column) => return self.of_slot(&column.name),
            Expr::Case(case @ Case { expr: None, .. }) => return self.of_case(case),
            _ => {}
        }
        let mut harm = Harm::None;
        let visit = |operand| {
            harm = harm.max(self.of(operand));
            Ok(TreeNodeRecursion::Continue)
        };
        expr.apply_children(visit).expect("the visit cannot fail");
        if harm == Harm::None || passes_null_on(expr) { harm } else { Harm::Wrong }
    }

    fn of_case(&self, Case { when_then_expr: branches, else_expr, .. }: &Case) -> Harm {
        let results = Vec::from_iter(branches.iter().map(|(_, then)| &**then).chain(else_expr.as_deref()));
        let harms = Vec::from_iter(results.iter().map(|it| self.of(it)));
        let of_results = harms.iter().copied().fold(Harm::None, Ord::max);
        let is_coalesce = branches
            .iter()
            .all(|(when, then)| matches!(&**when, Expr::IsNotNull(it) if it.column_refs() == then.column_refs()));
        let is_null = |result: &Expr| result.as_literal().is_some_and(|it| it.is_null());
        if is_coalesce {
            let sound = results.iter().zip(&harms).filter(|(it, harm)| **harm == Harm::None && !is_null(it));
            return match (of_results, sound.map(|(it, _)| it.any_column_refs()).max()) {
                // Its author has said what stands in.
                (Harm::Null, Some(true)) => Harm::None,
                (Harm::Null, Some(false)) => Harm::Wrong,
                (harm, _) => harm,
            };
        }
        match branches.iter().map(|(when, _)| self.of(when)).fold(Harm::None, Ord::max) {
            Harm::None => of_results,
            harm if branches.len() == 1 && else_expr.as_deref().is_none_or(is_null) => harm.max(of_results),
            _ => Harm::Wrong,
        }
    }
}

/// Whether an operand that is null, and should not be, leaves the result right or null.
fn passes_null_on(expr: &Expr) -> bool {
    match expr {
        Expr::BinaryExpr(it) => !matches!(it.op, Operator::IsDistinctFrom | Operator::IsNotDistinctFrom),
        Expr::ScalarFunction(call) => !["concat", "greatest", "least"].contains(&call.name()),
        _ => matches!(expr, Expr::Not(_) | Expr::Cast(_) | Expr::TryCast(_) | Expr::InList(_) | Expr::Like(_)),
    }
}
