//! The scalar functions. One belongs here only once python/tests/sql_oracle generates it.

use super::{Typed, binary, case, doubles, patterns, texts, times, unify};
use crate::meaning::Meaning;
use crate::refusal::{Refusal, Result, refuse};
use crate::syntax::AS_OF;
use crate::types::{BIGINT, Type};
use datafusion_common::ScalarValue;
use datafusion_expr::expr::Case;
use datafusion_expr::{Expr, Operator, ScalarUDF, binary_expr, cast, lit};
use datafusion_functions::{core, datetime, math, regex, string, unicode};
use std::sync::Arc;
use std::time::Duration;

use Rule::{Fixed, Own};
use Type::{Boolean, Double, Text, Timestamp};

pub struct Function {
    /// State goes by the first.
    pub names: &'static [&'static str],
    rule: Rule,
}

enum Rule {
    /// The types that it takes, how many of those it needs, the type that it gives, and how it is worked out.
    Fixed(&'static [Type], usize, Type, fn(Vec<Expr>) -> Expr),
    /// The type that it gives, unless that follows its arguments, and what checks those and makes the call.
    Own(Option<Type>, fn(&str, Vec<Typed>) -> Result<Typed>),
}

const fn function(names: &'static [&'static str], rule: Rule) -> Function {
    Function { names, rule }
}

/// Each unit of time that has a fixed length, in microseconds.
const UNITS: [(&str, i64); 6] = [
    ("microsecond", 1),
    ("millisecond", 1000),
    ("second", 1_000_000),
    ("minute", 60_000_000),
    ("hour", 3_600_000_000),
    ("day", super::DAY_US),
];

/// Gives its first argument. The second is only for the planner to tell expressions apart by.
pub const LABELLED: &str = "with label";

/// The syntax is respelt with those that have a space in their names.
pub const ALL: &[Function] = &[
    function(&[LABELLED], Own(None, |name, all| exactly(name, all).map(|[value, _]| value))),
    function(&["now", "current_timestamp"], Own(Some(Timestamp), no_arguments)),
    function(
        &[AS_OF],
        Own(Some(Boolean), |_, _| refuse!("with FOR SYSTEM_TIME AS OF, ON supports only equal keys, joined by AND")),
    ),
    function(&["random"], Own(Some(Double), no_arguments)),
    function(&["coalesce", "ifnull"], Own(None, coalesce)),
    function(&["nullif"], Own(None, nullif)),
    function(&["if"], Own(None, choose)),
    function(&["greatest"], Own(None, |name, all| extreme(name, all, core::greatest()))),
    function(&["least"], Own(None, |name, all| extreme(name, all, core::least()))),
    // Numbers.
    function(&["/"], Fixed(&[Double, Double], 2, Double, |it| infix(it, Operator::Divide))),
    function(&["//"], Fixed(&[BIGINT, BIGINT], 2, BIGINT, |it| infix(it, Operator::Divide))),
    function(&["mod"], Own(None, |name, all| exactly(name, all).and_then(|[a, b]| binary(a, Operator::Modulo, b)))),
    function(&["abs"], Own(None, |name, all| of_number(name, all, math::abs()))),
    function(&["floor"], Own(None, |name, all| whole(name, all, math::floor()))),
    function(&["ceil", "ceiling"], Own(None, |name, all| whole(name, all, math::ceil()))),
    function(&["round"], Own(None, round)),
    function(&["sign"], Fixed(&[Double], 1, BIGINT, |it| integer(math::signum().call(it)))),
    function(&["sqrt"], Fixed(&[Double], 1, Double, |it| math::sqrt().call(it))),
    function(&["exp"], Fixed(&[Double], 1, Double, |it| math::exp().call(it))),
    function(&["ln"], Fixed(&[Double], 1, Double, |it| math::ln().call(it))),
    function(&["log10"], Fixed(&[Double], 1, Double, |it| math::log10().call(it))),
    function(&["log2"], Fixed(&[Double], 1, Double, |it| math::log2().call(it))),
    function(&["power", "pow"], Fixed(&[Double, Double], 2, Double, |it| math::power().call(it))),
    function(&["sin"], Fixed(&[Double], 1, Double, |it| math::sin().call(it))),
    function(&["cos"], Fixed(&[Double], 1, Double, |it| math::cos().call(it))),
    function(&["asin"], Fixed(&[Double], 1, Double, |it| math::asin().call(it))),
    function(&["acos"], Fixed(&[Double], 1, Double, |it| math::acos().call(it))),
    function(&["atan"], Fixed(&[Double], 1, Double, |it| math::atan().call(it))),
    function(&["radians"], Fixed(&[Double], 1, Double, |it| math::radians().call(it))),
    // Text.
    function(&["||"], Own(Some(Text), |name, all| joined(name, all, |it| infix(it, Operator::StringConcat)))),
    function(&["concat"], Own(Some(Text), |name, all| joined(name, all, |it| string::concat().call(it)))),
    function(&["length", "char_length"], Fixed(&[Text], 1, BIGINT, |it| integer(unicode::character_length().call(it)))),
    function(&["lower"], Fixed(&[Text], 1, Text, |it| string::lower().call(it))),
    function(&["upper"], Fixed(&[Text], 1, Text, |it| string::upper().call(it))),
    function(&["trim"], Fixed(&[Text, Text], 1, Text, |it| string::btrim().call(texts::or_spaces(it)))),
    function(&["ltrim"], Fixed(&[Text, Text], 1, Text, |it| string::ltrim().call(texts::or_spaces(it)))),
    function(&["rtrim"], Fixed(&[Text, Text], 1, Text, |it| string::rtrim().call(texts::or_spaces(it)))),
    function(&["left"], Fixed(&[Text, BIGINT], 2, Text, |it| unicode::left().call(it))),
    function(&["right"], Fixed(&[Text, BIGINT], 2, Text, |it| unicode::right().call(it))),
    function(&["substring", "substr"], Fixed(&[Text, BIGINT, BIGINT], 2, Text, substring)),
    function(&["lpad"], Own(Some(Text), |name, all| pad(name, all, unicode::lpad()))),
    function(&["rpad"], Own(Some(Text), |name, all| pad(name, all, unicode::rpad()))),
    function(&["replace"], Fixed(&[Text, Text, Text], 3, Text, |it| string::replace().call(it))),
    function(&["split_part"], Own(Some(Text), split_part)),
    function(&["strpos", "instr"], Fixed(&[Text, Text], 2, BIGINT, |it| integer(unicode::strpos().call(it)))),
    function(&["contains"], Fixed(&[Text, Text], 2, Boolean, |it| string::contains().call(it))),
    function(&["starts_with"], Fixed(&[Text, Text], 2, Boolean, |it| string::starts_with().call(it))),
    function(&["ends_with"], Fixed(&[Text, Text], 2, Boolean, |it| string::ends_with().call(it))),
    function(&["regexp_matches"], Own(Some(Boolean), regexp_matches)),
    function(&["regexp_extract"], Own(Some(Text), regexp_extract)),
    // Times.
    function(&["date_part"], Own(Some(BIGINT), date_part)),
    function(&["year"], Own(Some(BIGINT), named_part)),
    function(&["month"], Own(Some(BIGINT), named_part)),
    function(&["day"], Own(Some(BIGINT), named_part)),
    function(&["hour"], Own(Some(BIGINT), named_part)),
    function(&["minute"], Own(Some(BIGINT), named_part)),
    function(&["second"], Own(Some(BIGINT), named_part)),
    function(&["date_trunc"], Own(Some(Timestamp), date_trunc)),
    function(&["date_diff"], Own(Some(BIGINT), date_diff)),
    function(&["strftime"], Own(Some(Text), strftime)),
    function(&["epoch_us"], Fixed(&[Timestamp], 1, BIGINT, |mut it| integer(it.remove(0)))),
    function(
        &["epoch"],
        Fixed(&[Timestamp], 1, Double, |mut it| cast(integer(it.remove(0)), Double.arrow()) / lit(1e6)),
    ),
    function(&["make_timestamp"], Fixed(&[BIGINT], 1, Timestamp, |mut it| cast(it.remove(0), Timestamp.arrow()))),
];

pub fn named(name: &str) -> Option<&'static Function> {
    ALL.iter().find(|it| it.names.contains(&name))
}

impl Function {
    /// What it gives, unless that follows its arguments.
    pub fn result(&self) -> Option<Type> {
        match self.rule {
            Fixed(_, _, result, _) => Some(result),
            Own(result, _) => result,
        }
    }
}

pub fn call(name: &str, arguments: Vec<Typed>) -> Result<Typed> {
    let function = named(name).ok_or_else(|| Refusal::new(format!("the function {name} is not supported")))?;
    let (parameters, needed_count, result, make) = match function.rule {
        Own(_, make) => return make(function.names[0], arguments),
        Fixed(parameters, needed_count, result, make) => (parameters, needed_count, result, make),
    };
    if !(needed_count..=parameters.len()).contains(&arguments.len()) {
        refuse!("{name} takes ({})", Vec::from_iter(parameters.iter().map(Type::to_string)).join(", "));
    }
    let arguments =
        arguments.into_iter().zip(parameters).map(|(it, kind)| it.expect(*kind, name)).collect::<Result<Vec<_>>>()?;
    made(function.names[0], &arguments, result, make(exprs(&arguments)))
}

fn made(name: &str, arguments: &[Typed], kind: Type, expr: Expr) -> Result<Typed> {
    let may_fail = kind.is_number() || name == "substring";
    Typed::made(name, arguments, kind, if kind == Double { doubles::finite(expr) } else { expr }, may_fail)
}

fn exprs(arguments: &[Typed]) -> Vec<Expr> {
    arguments.iter().map(|it| it.expr.clone()).collect()
}

fn exactly<const N: usize>(name: &str, arguments: Vec<Typed>) -> Result<[Typed; N]> {
    arguments
        .try_into()
        .map_err(|_| Refusal::new(format!("{name} takes {N} argument{}", if N == 1 { "" } else { "s" })))
}

fn infix(operands: Vec<Expr>, op: Operator) -> Expr {
    operands.into_iter().reduce(|left, right| binary_expr(left, op, right)).expect("it has two operands")
}

fn integer(expr: Expr) -> Expr {
    cast(expr, BIGINT.arrow())
}

fn either(condition: Expr, then: Expr, otherwise: Expr) -> Expr {
    Expr::Case(Case::new(None, vec![(condition.into(), then.into())], Some(otherwise.into())))
}

fn text(text: &str) -> Typed {
    Typed::literal(text.into(), Text)
}

fn no_arguments(name: &str, _: Vec<Typed>) -> Result<Typed> {
    refuse!("{name} takes no arguments")
}

fn coalesce(name: &str, mut arguments: Vec<Typed>) -> Result<Typed> {
    let Some(last) = arguments.pop() else { refuse!("{name} needs an argument") };
    if arguments.is_empty() {
        return Ok(last);
    }
    let branches = arguments.into_iter().map(|it| Ok((it.is_not_null()?, it)));
    case(branches.collect::<Result<_>>()?, Some(last))
}

fn nullif(name: &str, arguments: Vec<Typed>) -> Result<Typed> {
    let [value, other] = exactly(name, arguments)?;
    case(vec![(binary(value.clone(), Operator::Eq, other)?, Typed::null())], Some(value))
}

fn choose(name: &str, arguments: Vec<Typed>) -> Result<Typed> {
    let [condition, then, otherwise] = exactly(name, arguments)?;
    case(vec![(condition, then)], Some(otherwise))
}

fn extreme(name: &str, arguments: Vec<Typed>, function: Arc<ScalarUDF>) -> Result<Typed> {
    if arguments.is_empty() {
        refuse!("{name} needs an argument");
    }
    let (kind, mut arguments) = unify(name, arguments)?;
    // A join's event time is known by its meaning, in whichever order its author has the sides.
    arguments.sort_by_key(|it| it.meaning);
    Typed::made(name, &arguments, kind, function.call(exprs(&arguments)), false)
}

/// What `greatest` of two values means.
pub fn greatest_of(one: Meaning, other: Meaning) -> Meaning {
    Meaning::of("greatest", [one.min(other), one.max(other)])
}

fn number(name: &str, argument: Typed) -> Result<Typed> {
    match argument.kind {
        Type::Null => argument.widen(BIGINT),
        kind if kind.is_number() => argument.widen(kind.widened()),
        kind => refuse!("{name} takes a number, and this is {kind}"),
    }
}

fn of_number(name: &str, arguments: Vec<Typed>, function: Arc<ScalarUDF>) -> Result<Typed> {
    let [argument] = exactly(name, arguments)?;
    let arguments = [number(name, argument)?];
    made(name, &arguments, arguments[0].kind, function.call(exprs(&arguments)))
}

fn whole(name: &str, arguments: Vec<Typed>, function: Arc<ScalarUDF>) -> Result<Typed> {
    let [argument] = exactly(name, arguments)?;
    let arguments = [number(name, argument)?];
    match arguments[0].kind {
        Double => made(name, &arguments, Double, function.call(exprs(&arguments))),
        Type::Decimal { .. } => {
            made(name, &arguments, Type::decimal(0), cast(function.call(exprs(&arguments)), Type::decimal(0).arrow()))
        }
        _ => Ok(arguments[0].clone()),
    }
}

fn round(name: &str, mut arguments: Vec<Typed>) -> Result<Typed> {
    if arguments.len() == 1 {
        arguments.push(Typed::literal(0i64.into(), BIGINT));
    }
    let [argument, digits] = exactly(name, arguments)?;
    let Some(scale @ 0..=38) = digits.as_integer() else {
        refuse!("{name} takes a constant number of digits, from 0 to 38")
    };
    let argument = number(name, argument)?;
    match argument.kind {
        Double => made(name, &[argument.clone(), digits], Double, doubles::rounded(argument.expr, scale as u8)),
        kind if kind.scale() > scale as u8 => argument.cast(Type::decimal(scale as u8), false),
        _ => Ok(argument),
    }
}

fn joined(name: &str, arguments: Vec<Typed>, make: fn(Vec<Expr>) -> Expr) -> Result<Typed> {
    if arguments.is_empty() {
        refuse!("{name} needs an argument");
    }
    let arguments = arguments.into_iter().map(|it| it.widen(Text)).collect::<Result<Vec<_>>>()?;
    made(name, &arguments, Text, make(exprs(&arguments)))
}

/// A negative start counts from the end.
fn substring(arguments: Vec<Expr>) -> Expr {
    let forwards = unicode::substr().call(arguments.clone());
    if matches!(arguments[1].as_literal(), Some(ScalarValue::Int64(Some(0..)))) {
        return forwards;
    }
    let length = integer(unicode::character_length().call(vec![arguments[0].clone()]));
    let mut backwards = arguments.clone();
    backwards[1] = length + arguments[1].clone() + lit(1i64);
    either(arguments[1].clone().lt(lit(0i64)), unicode::substr().call(backwards), forwards)
}

/// A length from a row could ask for any amount of memory.
fn pad(name: &str, arguments: Vec<Typed>, function: Arc<ScalarUDF>) -> Result<Typed> {
    let [subject, length, filling] = exactly(name, arguments)?;
    if !matches!(length.as_integer(), Some(0..=1000)) || filling.as_text().is_none_or(str::is_empty) {
        refuse!("{name} takes a constant length of up to 1000, and a constant filling that is not empty");
    }
    let arguments = [subject.expect(Text, name)?, length, filling];
    made(name, &arguments, Text, function.call(exprs(&arguments)))
}

fn split_part(name: &str, arguments: Vec<Typed>) -> Result<Typed> {
    let [whole, separator, index] = exactly(name, arguments)?;
    if separator.as_text().is_none_or(str::is_empty) || index.as_integer().is_none_or(|it| it == 0) {
        refuse!("{name} takes a constant separator that is not empty, and a constant position that is not 0");
    }
    let arguments = [whole.expect(Text, name)?, separator, index];
    made(name, &arguments, Text, string::split_part().call(exprs(&arguments)))
}

/// The pattern of a regular expression, if it is a valid one.
fn pattern_of(name: &str, argument: &Typed) -> Result<String> {
    let Some(pattern) = argument.as_text() else { refuse!("{name} takes a constant pattern") };
    patterns::translated(pattern)
}

fn regexp_matches(name: &str, arguments: Vec<Typed>) -> Result<Typed> {
    let [subject, pattern] = exactly(name, arguments)?;
    let (translated, subject) = (pattern_of(name, &pattern)?, subject.expect(Text, name)?);
    let expr = regex::regexp_like().call(vec![subject.expr.clone(), lit(translated)]);
    made(name, &[subject, pattern], Boolean, expr)
}

fn regexp_extract(name: &str, mut arguments: Vec<Typed>) -> Result<Typed> {
    if arguments.len() == 2 {
        arguments.push(Typed::literal(0i64.into(), BIGINT));
    }
    let [subject, pattern, group] = exactly(name, arguments)?;
    let Some(number @ 0..=9) = group.as_integer() else { refuse!("{name} takes a constant group, from 0 to 9") };
    let subject = subject.expect(Text, name)?;
    let expr = patterns::extracted(subject.expr.clone(), &pattern_of(name, &pattern)?, number as usize)?;
    made(name, &[subject, pattern, group], Text, expr)
}

/// The one of `known` that `unit` names, perhaps in the plural.
fn unit_of<'a>(name: &str, unit: &Typed, known: &[&'a str]) -> Result<&'a str> {
    let written = unit.as_text().unwrap_or_default().to_ascii_lowercase();
    let found = known.iter().find(|it| **it == written.strip_suffix('s').unwrap_or(&written));
    found
        .copied()
        .ok_or_else(|| Refusal::new(format!("{name} does not support the unit '{written}', only {}", known.join(", "))))
}

fn date_part(name: &str, arguments: Vec<Typed>) -> Result<Typed> {
    let [unit, time] = exactly(name, arguments)?;
    match unit_of(
        name,
        &unit,
        &["year", "quarter", "month", "week", "day", "doy", "dow", "hour", "minute", "second", "epoch"],
    )? {
        "epoch" => call("epoch", vec![time]),
        unit => named_part(unit, vec![time]),
    }
}

fn named_part(unit: &str, arguments: Vec<Typed>) -> Result<Typed> {
    let [time] = exactly(unit, arguments)?;
    let arguments = [text(unit), time.expect(Timestamp, unit)?];
    made("date_part", &arguments, BIGINT, integer(datetime::date_part().call(exprs(&arguments))))
}

fn date_trunc(name: &str, arguments: Vec<Typed>) -> Result<Typed> {
    let [unit, time] = exactly(name, arguments)?;
    let unit =
        unit_of(name, &unit, &["year", "quarter", "month", "week", "day", "hour", "minute", "second", "millisecond"])?;
    let arguments = [text(unit), time.expect(Timestamp, name)?];
    let by_calendar = times::truncated_by_calendar(arguments[1].expr.clone(), unit);
    made(name, &arguments, Timestamp, by_calendar.unwrap_or_else(|| datetime::date_trunc().call(exprs(&arguments))))
}

/// What each expression means that cuts `time` down to a period of a fixed length, with that length.
pub fn periods_of(time: Meaning) -> impl Iterator<Item = (Meaning, Duration)> {
    let truncated = UNITS.map(|(unit, us)| (Meaning::of("date_trunc", [text(unit).meaning, time]), us));
    let date = (Meaning::of(format_args!("cast {}", Type::Date), [time]), super::DAY_US);
    truncated.into_iter().chain([date]).map(|(meaning, us)| (meaning, Duration::from_micros(us as u64)))
}

/// The first microsecond of the tumbling window that an event time is in, the first after it, and its last.
pub fn tumbling_bounds(time: &Typed, length: Duration) -> Result<[Typed; 3]> {
    let (us, length_us) = (integer(time.expr.clone()), length.as_micros() as i64);
    let bound = |offset_us: i64| {
        let expr = cast(us.clone() / lit(length_us) * lit(length_us) + lit(offset_us), Timestamp.arrow());
        Typed::made(&format!("tumble {length_us} {offset_us}"), std::slice::from_ref(time), Timestamp, expr, false)
    };
    Ok([bound(0)?, bound(length_us)?, bound(length_us - 1)?])
}

/// How many boundaries of the unit lie between two times.
fn date_diff(name: &str, arguments: Vec<Typed>) -> Result<Typed> {
    let [unit, from, to] = exactly(name, arguments)?;
    let unit = unit_of(name, &unit, &UNITS.map(|it| it.0))?;
    let unit_us = UNITS.iter().find(|it| it.0 == unit).map_or(1, |it| it.1);
    let arguments = [text(unit), from.expect(Timestamp, name)?, to.expect(Timestamp, name)?];
    let start = |time: &Typed| integer(datetime::date_trunc().call(vec![lit(unit), time.expr.clone()]));
    made(name, &arguments, BIGINT, (start(&arguments[2]) - start(&arguments[1])) / lit(unit_us))
}

fn strftime(name: &str, arguments: Vec<Typed>) -> Result<Typed> {
    let [time, format] = exactly(name, arguments)?;
    let is_known =
        |format: &str| format.split('%').skip(1).all(|rest| rest.starts_with(['Y', 'm', 'd', 'H', 'M', 'S']));
    if !format.as_text().is_some_and(is_known) {
        refuse!("{name} takes a constant format, with no fields but %Y, %m, %d, %H, %M and %S");
    }
    let arguments = [time.expect(Timestamp, name)?, format];
    made(name, &arguments, Text, datetime::to_char().call(exprs(&arguments)))
}
