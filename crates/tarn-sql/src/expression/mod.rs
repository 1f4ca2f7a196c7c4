//! Expressions: their types, and what they mean.
//!
//! The planner has found what each name refers to. This module gives each operator the types and the meaning that it has in
//! DuckDB, by building it of DataFusion's expressions, which then do all the evaluating. It refuses what no rule here covers.

mod casts;
mod doubles;
pub mod functions;
mod guarded;
mod patterns;
pub mod program;
mod texts;
mod times;

use crate::meaning::Meaning;
use crate::refusal::{Result, refuse};
use crate::rows::Slot;
use crate::types::{BIGINT, DIGITS_MAX, Type};
use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::{DataType, IntervalMonthDayNano, TimeUnit};
use datafusion_common::{Column, DFSchema, ScalarValue};
use datafusion_expr::expr::{Between, BinaryExpr, Case, Cast, InList, Like, ScalarFunction, TryCast};
use datafusion_expr::{Expr, Operator, binary_expr, cast, lit};
use std::time::Duration;

const DAY_US: i64 = 86_400_000_000;
/// Some operators repeat an operand, so an expression can be far larger than its text.
const SIZE_MAX: usize = 100_000;
/// Begins the name of each column that the stage's context fills, and no slot's.
const AMBIENT: &str = "@";
const NOW: &str = "@now";

/// An expression over the slots of one stream.
#[derive(Clone, Debug)]
pub struct Typed {
    /// Its type is `kind.arrow()`.
    pub expr: Expr,
    pub kind: Type,
    pub meaning: Meaning,
    /// How many operators and operands its author wrote, counting those behind the columns that it names.
    pub size: usize,
    /// Whether it fails for some rows.
    pub may_fail: bool,
}

impl Typed {
    pub fn of_slot(slot: &Slot) -> Typed {
        Typed { meaning: slot.meaning, ..Typed::column(&slot.id, slot.kind) }
    }

    pub fn null() -> Typed {
        Typed::literal(ScalarValue::Null, Type::Null)
    }

    fn column(name: &str, kind: Type) -> Typed {
        let expr = Expr::Column(Column::new_unqualified(name));
        Typed { expr, kind, meaning: Meaning::of(name, []), size: 1, may_fail: false }
    }

    fn literal(value: ScalarValue, kind: Type) -> Typed {
        // How DataFusion prints a value is no stored format.
        let words = match &value {
            _ if value.is_null() => "null".to_owned(),
            ScalarValue::Decimal128(Some(digits), _, scale) => format!("{digits}e-{scale}"),
            ScalarValue::IntervalMonthDayNano(Some(it)) => format!("{} months {} us", it.months, fixed_part_us(it)),
            ScalarValue::Boolean(Some(it)) => format!("{kind} {it}"),
            ScalarValue::Int64(Some(it)) => format!("{kind} {it}"),
            ScalarValue::Utf8(Some(it)) => format!("{kind} {it}"),
            other => unreachable!("{other:?} can only be written as a cast"),
        };
        Typed { expr: lit(value), kind, meaning: Meaning::of(words, []), size: 1, may_fail: false }
    }

    /// What the operator `label` makes of `operands`. One that has only literals is worked out now.
    fn made(label: &str, operands: &[Typed], kind: Type, expr: Expr, may_fail: bool) -> Result<Typed> {
        let size = 1 + operands.iter().map(|it| it.size).sum::<usize>();
        if size > SIZE_MAX {
            refuse!("this expression is too large; name its parts in a view");
        }
        let is_constant = !expr.any_column_refs();
        let folded = is_constant.then(|| program::evaluate_constant(&expr)).transpose()?;
        Ok(Typed {
            expr: folded.map_or(expr, lit),
            kind,
            meaning: Meaning::of(label, operands.iter().map(|it| it.meaning)),
            size,
            may_fail: !is_constant && (may_fail || operands.iter().any(|it| it.may_fail)),
        })
    }

    /// Whether it reads the clock or draws a random number, and so must be worked out only once for a row.
    pub fn is_ambient(&self) -> bool {
        self.expr.column_refs().iter().any(|column| column.name.starts_with(AMBIENT))
    }

    /// The name of the slot that it is no more than.
    pub fn slot_id(&self) -> Option<&str> {
        self.expr.try_as_col().map(|column| column.name.as_str()).filter(|name| !name.starts_with(AMBIENT))
    }

    pub fn as_text(&self) -> Option<&str> {
        self.expr.as_literal()?.try_as_str().flatten()
    }

    pub fn as_integer(&self) -> Option<i64> {
        if let ScalarValue::Int64(number) = self.expr.as_literal()? { *number } else { None }
    }

    /// The length of an interval that has no months.
    pub fn as_fixed_us(&self) -> Option<i64> {
        match self.expr.as_literal()? {
            ScalarValue::IntervalMonthDayNano(Some(it)) if it.months == 0 => Some(fixed_part_us(it)),
            _ => None,
        }
    }

    pub fn condition(self) -> Result<Typed> {
        match self.kind {
            Type::Boolean | Type::Null => self.widen(Type::Boolean),
            other => refuse!("a condition must be BOOLEAN, and this is {other}"),
        }
    }

    pub fn is_not_null(&self) -> Result<Typed> {
        Typed::made("is not null", std::slice::from_ref(self), Type::Boolean, self.expr.clone().is_not_null(), false)
    }

    /// Its value where `condition` is true, and else null.
    pub fn only_if(self, condition: Typed) -> Result<Typed> {
        case(vec![(condition, self)], None)
    }
}

fn fixed_part_us(interval: &IntervalMonthDayNano) -> i64 {
    i64::from(interval.days).saturating_mul(DAY_US).saturating_add(interval.nanoseconds / 1000)
}

/// The length of an interval such as `5 SECOND`.
pub fn duration_of(words: &str) -> Result<Duration> {
    let has_unit = words.contains(|it: char| it.is_ascii_alphabetic());
    match parse_interval_month_day_nano(words) {
        Ok(it) if has_unit && it.months == 0 && fixed_part_us(&it) >= 0 => {
            Ok(Duration::from_micros(fixed_part_us(&it) as u64))
        }
        _ => refuse!("{} is no length of time; give days or a shorter unit, as in INTERVAL '5' SECOND", words.trim()),
    }
}

/// What the names in an expression stand for.
pub struct Scope<'a> {
    schema: &'a DFSchema,
    /// One for each of the schema's fields.
    columns: &'a [Typed],
    random_count: usize,
}

impl<'a> Scope<'a> {
    pub fn typed(schema: &'a DFSchema, columns: &'a [Typed], expr: &Expr) -> Result<Typed> {
        Scope { schema, columns, random_count: 0 }.visit(expr)
    }

    fn visit(&mut self, expr: &Expr) -> Result<Typed> {
        self.translate(expr).map_err(|refusal| refusal.near(expr))
    }

    fn visit_all<'e>(&mut self, all: impl IntoIterator<Item = &'e Expr>) -> Result<Vec<Typed>> {
        all.into_iter().map(|it| self.visit(it)).collect()
    }

    fn translate(&mut self, expr: &Expr) -> Result<Typed> {
        let test = |label: &str, operand: Typed, make: fn(Expr) -> Expr| {
            Typed::made(label, std::slice::from_ref(&operand), Type::Boolean, make(operand.expr.clone()), false)
        };
        match expr {
            Expr::Alias(alias) => self.visit(&alias.expr),
            Expr::Column(column) => Ok(self.columns[self.schema.index_of_column(column)?].clone()),
            Expr::Literal(value, _) => match Type::of(&value.data_type()) {
                Some(kind) => Ok(Typed::literal(value.cast_to(&kind.arrow())?, kind.widened())),
                None => refuse!("a number has over {DIGITS_MAX} digits"),
            },
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => binary(self.visit(left)?, *op, self.visit(right)?),
            Expr::Negative(it) => binary(Typed::literal(0i64.into(), BIGINT), Operator::Minus, self.visit(it)?),
            Expr::Not(it) => test("not", self.visit(it)?.condition()?, datafusion_expr::not),
            Expr::IsNull(it) => test("is null", self.visit(it)?, Expr::is_null),
            Expr::IsNotNull(it) => self.visit(it)?.is_not_null(),
            Expr::IsTrue(it) => test("is true", self.visit(it)?.condition()?, Expr::is_true),
            Expr::IsFalse(it) => test("is false", self.visit(it)?.condition()?, Expr::is_false),
            Expr::IsNotTrue(it) => test("is not true", self.visit(it)?.condition()?, Expr::is_not_true),
            Expr::IsNotFalse(it) => test("is not false", self.visit(it)?.condition()?, Expr::is_not_false),
            Expr::Between(Between { expr, negated, low, high }) => {
                let value = self.visit(expr)?;
                let above = binary(value.clone(), Operator::GtEq, self.visit(low)?)?;
                let within = binary(above, Operator::And, binary(value, Operator::LtEq, self.visit(high)?)?)?;
                if *negated { test("not", within, datafusion_expr::not) } else { Ok(within) }
            }
            Expr::InList(InList { expr, list, negated }) => {
                let (_, operands) = unify("IN", self.visit_all(std::iter::once(&**expr).chain(list))?)?;
                let list = operands[1..].iter().map(|it| it.expr.clone()).collect();
                let expr = operands[0].expr.clone().in_list(list, *negated);
                Typed::made(if *negated { "not in" } else { "in" }, &operands, Type::Boolean, expr, false)
            }
            Expr::Like(Like { negated, expr, pattern, case_insensitive, .. }) => {
                let operands =
                    [self.visit(expr)?.expect(Type::Text, "LIKE")?, self.visit(pattern)?.expect(Type::Text, "LIKE")?];
                let [subject, pattern] =
                    operands.clone().map(|it| if *case_insensitive { texts::lowered(it.expr) } else { it.expr });
                // To Arrow a backslash is an escape, and to SQL it is not.
                let pattern = datafusion_functions::string::replace().call(vec![pattern, lit("\\"), lit("\\\\")]);
                let pattern = Typed::made("", &[], Type::Text, pattern, false)?.expr;
                let like = Like::new(*negated, subject.into(), pattern.into(), None, false);
                Typed::made(
                    &format!("like {negated} {case_insensitive}"),
                    &operands,
                    Type::Boolean,
                    Expr::Like(like),
                    false,
                )
            }
            Expr::Case(Case { expr, when_then_expr, else_expr }) => {
                let subject = expr.as_deref().map(|it| self.visit(it)).transpose()?;
                let mut branches = Vec::new();
                for (when, then) in when_then_expr {
                    let when = self.visit(when)?;
                    let when =
                        if let Some(subject) = &subject { binary(subject.clone(), Operator::Eq, when)? } else { when };
                    branches.push((when, self.visit(then)?));
                }
                case(branches, else_expr.as_deref().map(|it| self.visit(it)).transpose()?)
            }
            Expr::Cast(Cast { expr: operand, field }) | Expr::TryCast(TryCast { expr: operand, field }) => {
                let Some(kind) = Type::of(field.data_type()) else { refuse!("this type is not supported") };
                let cast = self.visit(operand)?.cast(kind, matches!(expr, Expr::TryCast(_)))?;
                if !matches!(field.data_type(), DataType::Timestamp(TimeUnit::Millisecond, _)) {
                    return Ok(cast);
                }
                let rounded = Typed::made("", &[], kind, times::rounded_to_milliseconds(cast.expr.clone()), false)?;
                Ok(Typed { expr: rounded.expr, meaning: cast.meaning.rounded(), ..cast })
            }
            Expr::ScalarFunction(ScalarFunction { func, args }) => match (func.name(), &args[..]) {
                ("now" | "current_timestamp", []) => Ok(Typed::column(NOW, Type::Timestamp)),
                ("random", []) => {
                    self.random_count += 1;
                    Ok(Typed::column(&format!("{AMBIENT}random {}", self.random_count), Type::Double))
                }
                (name, _) => functions::call(name, self.visit_all(args)?),
            },
            Expr::AggregateFunction(_) | Expr::WindowFunction(_) => {
                refuse!("an aggregate cannot stand here; compute it in a subquery")
            }
            other => refuse!("{other} is not supported"),
        }
    }
}

/// Gives the operands of `what` one type. Text in quotes may stand for a time.
pub fn unify(what: &str, operands: Vec<Typed>) -> Result<(Type, Vec<Typed>)> {
    let has_times = operands.iter().any(|it| matches!(it.kind, Type::Timestamp | Type::Date));
    let mut kind = Type::Null;
    for operand in operands.iter().filter(|it| !(has_times && it.as_text().is_some())) {
        let Some(common) = kind.common(operand.kind).filter(|it| *it != Type::Interval) else {
            refuse!(
                "{what} cannot mix {} with {}; add a CAST",
                if kind == Type::Null { operand.kind } else { kind },
                operand.kind
            )
        };
        kind = common;
    }
    let kind = if kind == Type::Null { BIGINT } else { kind };
    Ok((kind, operands.into_iter().map(|it| it.widen(kind)).collect::<Result<_>>()?))
}

fn case(branches: Vec<(Typed, Typed)>, otherwise: Option<Typed>) -> Result<Typed> {
    let (conditions, mut results): (Vec<_>, Vec<_>) = branches.into_iter().unzip();
    let conditions = conditions.into_iter().map(Typed::condition).collect::<Result<Vec<_>>>()?;
    results.push(otherwise.unwrap_or_else(|| Typed::literal(ScalarValue::Null, Type::Null)));
    if results.iter().all(|it| it.kind == Type::Null) {
        return Ok(results.swap_remove(0));
    }
    let (kind, results) = unify("CASE", results)?;
    let pairs =
        conditions.iter().zip(&results).map(|(when, then)| (when.expr.clone().into(), then.expr.clone().into()));
    let expr = Expr::Case(Case::new(None, pairs.collect(), results.last().map(|it| it.expr.clone().into())));
    Typed::made("case", &[conditions, results].concat(), kind, expr, false)
}

pub fn binary(left: Typed, op: Operator, right: Typed) -> Result<Typed> {
    use Operator::{And, Minus, Modulo, Multiply, Or, Plus};
    let label = word_of(op);
    match (left.kind, op, right.kind) {
        (_, And | Or, _) => logical(left.condition()?, op, right.condition()?),
        (Type::Timestamp | Type::Date, Plus | Minus, Type::Interval) => shift(left, op, right),
        (Type::Interval, Plus, Type::Timestamp | Type::Date) => shift(right, op, left),
        (Type::Timestamp | Type::Date, Minus, Type::Timestamp | Type::Date) => {
            refuse!("subtracting times is not supported; use date_diff('second', earlier, later)")
        }
        (_, Plus | Minus | Multiply | Modulo, _) => arithmetic(left, op, right),
        _ => {
            let (_, operands) = unify(label, vec![left, right])?;
            let expr = binary_expr(operands[0].expr.clone(), op, operands[1].expr.clone());
            Typed::made(label, &operands, Type::Boolean, expr, false)
        }
    }
}

/// The left side [guards](guarded) the right.
fn logical(left: Typed, op: Operator, right: Typed) -> Result<Typed> {
    let second = if right.may_fail { guarded::mark(right.expr.clone()) } else { right.expr.clone() };
    let expr = binary_expr(left.expr.clone(), op, second);
    Typed::made(word_of(op), &[left, right], Type::Boolean, expr, false)
}

/// What goes into a meaning. How DataFusion prints an operator is no stored format.
fn word_of(op: Operator) -> &'static str {
    match op {
        Operator::Eq => "=",
        Operator::NotEq => "!=",
        Operator::Lt => "<",
        Operator::LtEq => "<=",
        Operator::Gt => ">",
        Operator::GtEq => ">=",
        Operator::Plus => "+",
        Operator::Minus => "-",
        Operator::Multiply => "*",
        Operator::Modulo => "%",
        Operator::And => "AND",
        Operator::Or => "OR",
        Operator::IsDistinctFrom => "IS DISTINCT FROM",
        Operator::IsNotDistinctFrom => "IS NOT DISTINCT FROM",
        other => unreachable!("{other} has been refused, or respelt as a call"),
    }
}

fn shift(time: Typed, op: Operator, interval: Typed) -> Result<Typed> {
    let time = time.widen(Type::Timestamp)?;
    let expr = match interval.as_fixed_us() {
        // Arrow would go through the calendar for each row.
        Some(us) => cast(binary_expr(cast(time.expr.clone(), BIGINT.arrow()), op, lit(us)), Type::Timestamp.arrow()),
        None => binary_expr(time.expr.clone(), op, interval.expr.clone()),
    };
    Typed::made(word_of(op), &[time, interval], Type::Timestamp, expr, false)
}

fn arithmetic(left: Typed, op: Operator, right: Typed) -> Result<Typed> {
    if let Some(other) = [left.kind, right.kind].into_iter().find(|it| !it.is_number() && *it != Type::Null) {
        refuse!("{op} takes numbers, and this is {other}");
    }
    let (kind, operands) = match left.kind.common(right.kind) {
        Some(Type::Decimal { .. }) if op == Operator::Multiply => {
            let scales = [left.kind.scale(), right.kind.scale()];
            if scales[0] + scales[1] > DIGITS_MAX {
                refuse!("this product would have over {DIGITS_MAX} digits after the point; round a factor first");
            }
            let operands = vec![left.widen(Type::decimal(scales[0]))?, right.widen(Type::decimal(scales[1]))?];
            (Type::decimal(scales[0] + scales[1]), operands)
        }
        _ => unify(word_of(op), vec![left, right])?,
    };
    let expr = binary_expr(operands[0].expr.clone(), op, operands[1].expr.clone());
    let expr = match kind {
        Type::Double => doubles::finite(expr),
        Type::Decimal { .. } => cast(expr, kind.arrow()),
        _ => expr,
    };
    Typed::made(word_of(op), &operands, kind, expr, true)
}
