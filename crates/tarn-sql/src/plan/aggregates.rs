//! Aggregate functions. Each is exact, so its result does not depend on the order in which rows come and go.

use super::exact_sum::ExactSum;
use crate::expression::Typed;
use crate::meaning::Meaning;
use crate::refusal::{Result, refuse};
use crate::rows::{Row, Slot, Value, double_of, text};
use crate::types::{BIGINT, DIGITS_MAX, Type};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use tarn::interpreter::fail_record;
use tarn::{Accumulator, Error};

/// Neither a sum of such doubles nor one of their squares can overflow, which would spoil it for the rows to come.
const SUMMAND_MAX: f64 = 1e130;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Function {
    Count,
    CountDistinct,
    Sum,
    Mean,
    Min,
    Max,
    Spread {
        is_sample: bool,
        is_root: bool,
    },
    /// No aggregate, but it is planned as one.
    Lag,
}

/// State goes by the first name that a function has here.
pub const NAMES: [(&str, Function); 14] = [
    ("count", Function::Count),
    // Its frame has all the rows up to the current one.
    ("row_number", Function::Count),
    ("count distinct", Function::CountDistinct),
    ("sum", Function::Sum),
    ("avg", Function::Mean),
    ("min", Function::Min),
    ("max", Function::Max),
    ("var_samp", Function::Spread { is_sample: true, is_root: false }),
    ("variance", Function::Spread { is_sample: true, is_root: false }),
    ("var_pop", Function::Spread { is_sample: false, is_root: false }),
    ("stddev_samp", Function::Spread { is_sample: true, is_root: true }),
    ("stddev", Function::Spread { is_sample: true, is_root: true }),
    ("stddev_pop", Function::Spread { is_sample: false, is_root: true }),
    ("lag", Function::Lag),
];

/// A call whose argument has yet to be computed.
pub struct Call {
    pub function: Function,
    /// It is null for the rows that the call's `FILTER` leaves out.
    pub argument: Typed,
    pub result: Type,
    pub meaning: Meaning,
}

/// A call, as a stage makes it.
#[derive(Clone)]
pub struct Aggregate {
    function: Function,
    /// Unless every row counts.
    argument: Option<Slot>,
    pub result: Slot,
}

/// A [`Value`] that is kept.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scalar {
    Word(i64),
    Wide(i128),
    Text(Bytes),
}

/// What one row adds to an aggregate.
#[derive(Clone, Serialize, Deserialize)]
pub enum Share {
    Nothing,
    One,
    Exact(i128),
    Double(f64),
    /// It counts together with its square.
    Moments(f64),
    Least(Scalar),
    Greatest(Scalar),
    Distinct(Scalar),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Total {
    /// Of the shares that are not nothing.
    count: u64,
    rest: Rest,
}

#[derive(Clone, Default, Serialize, Deserialize)]
enum Rest {
    #[default]
    Nothing,
    /// The sum, and how many times it has wrapped around.
    Exact(i128, i64),
    Double(ExactSum),
    Moments(ExactSum, ExactSum),
    /// The extreme, and then each later value that would be the extreme once those before it had gone.
    Least(VecDeque<Scalar>),
    Greatest(VecDeque<Scalar>),
    Distinct(BTreeMap<Scalar, u64>),
}

impl Function {
    pub fn named(name: &str) -> Option<Function> {
        NAMES.iter().find(|it| it.0 == name).map(|it| it.1)
    }

    pub fn name(self) -> &'static str {
        NAMES.iter().find(|it| it.1 == self).expect("each has a name").0
    }

    /// What it gives, unless that follows its argument.
    pub fn result(self) -> Option<Type> {
        match self {
            Function::Count | Function::CountDistinct => Some(BIGINT),
            Function::Mean | Function::Spread { .. } => Some(Type::Double),
            Function::Sum | Function::Min | Function::Max | Function::Lag => None,
        }
    }
}

impl Call {
    pub fn new(name: &str, is_distinct: bool, arguments: Vec<Typed>, filter: Option<Typed>) -> Result<Call> {
        let function =
            if is_distinct { Function::CountDistinct } else { Function::named(name).expect("it has been vetted") };
        let Ok([mut argument]) = <[Typed; 1]>::try_from(arguments) else { refuse!("{name} takes one argument") };
        let takes_numbers = matches!(function, Function::Sum | Function::Mean | Function::Spread { .. });
        if takes_numbers && !argument.kind.is_number() && argument.kind != Type::Null {
            refuse!("{name} takes a number, and this is {}", argument.kind);
        }
        let kind = match (function, argument.kind) {
            (Function::Spread { .. }, _) => Type::Double,
            (_, Type::Null) => BIGINT,
            (_, kind) => kind.widened(),
        };
        argument = argument.widen(kind)?;
        if let Some(filter) = filter {
            argument = argument.only_if(filter)?;
        }
        let meaning = Meaning::of(function.name(), [argument.meaning]);
        Ok(Call { function, result: function.result().unwrap_or(kind), argument, meaning })
    }

    /// The argument, unless it is enough to count the rows.
    pub fn needed(&self) -> Option<&Typed> {
        let is_constant = self.argument.expr.as_literal().is_some_and(|it| !it.is_null());
        (self.function != Function::Count || !is_constant).then_some(&self.argument)
    }

    /// `arguments` has a slot for each call that has [needed](Self::needed) one.
    pub fn aggregate(&self, arguments: &mut impl Iterator<Item = Slot>, result: Slot) -> Aggregate {
        Aggregate { function: self.function, argument: self.needed().and_then(|_| arguments.next()), result }
    }
}

impl From<Value<'_>> for Scalar {
    fn from(value: Value<'_>) -> Scalar {
        match value {
            Value::Word(word) => Scalar::Word(word),
            Value::Wide(wide) => Scalar::Wide(wide),
            Value::Text(text) => Scalar::Text(Bytes::copy_from_slice(text)),
        }
    }
}

impl Scalar {
    pub fn value(&self) -> Value<'_> {
        match self {
            Scalar::Word(word) => Value::Word(*word),
            Scalar::Wide(wide) => Value::Wide(*wide),
            Scalar::Text(text) => Value::Text(text),
        }
    }
}

impl Aggregate {
    /// The id of its result, and those of its argument and of the `keys` that its rows are grouped by.
    pub fn reading(&self, keys: &[Arc<str>]) -> (Arc<str>, Vec<Arc<str>>) {
        (self.result.id.clone(), self.argument.iter().map(|it| &it.id).chain(keys).cloned().collect())
    }

    pub fn argument<'a>(&self, row: &'a Row) -> Option<Value<'a>> {
        row.get(self.argument.as_ref()?.tag)
    }

    #[inline]
    pub fn share(&self, row: &Row) -> Share {
        let Some(slot) = &self.argument else { return Share::One };
        let Some(value) = row.get(slot.tag) else { return Share::Nothing };
        let summand = |word| match double_of(word) {
            number if number.abs() <= SUMMAND_MAX => number,
            number => fail_record(format!("{number:e} is too large to be summed in {}", self.result.name)),
        };
        match (self.function, value) {
            (Function::Count, _) => Share::One,
            (Function::CountDistinct, _) => Share::Distinct(value.into()),
            (Function::Min, _) => Share::Least(value.into()),
            (Function::Max, _) => Share::Greatest(value.into()),
            (Function::Spread { .. }, Value::Word(word)) => Share::Moments(summand(word)),
            (_, Value::Word(word)) if slot.kind == Type::Double => Share::Double(summand(word)),
            (_, Value::Word(word)) => Share::Exact(word.into()),
            (_, Value::Wide(wide)) => Share::Exact(wide),
            (_, Value::Text(_)) => unreachable!("text is not summed"),
        }
    }

    /// Its name and its value, for `tarn state`.
    pub fn shown(&self, total: &Total) -> (&str, Box<RawValue>) {
        (&self.result.name, text::shown(self.finish(total), self.result.kind))
    }

    pub fn finish<'a>(&self, Total { count, rest }: &'a Total) -> Result<Option<Value<'a>>, Error> {
        let overflow = || format!("the sum in {} does not fit in a {}", self.result.name, self.result.kind);
        Ok(Some(match (self.function, rest) {
            (Function::Count, _) => Value::Word(*count as i64),
            (Function::CountDistinct, Rest::Distinct(values)) => Value::Word(values.len() as i64),
            (Function::CountDistinct, _) => Value::Word(0),
            (Function::Mean, Rest::Exact(sum, wraps)) => {
                let scale = self.argument.as_ref().map_or(0, |it| it.kind.scale());
                Value::double(
                    (*wraps as f64 * 2f64.powi(128) + *sum as f64) / (*count as f64 * 10f64.powi(scale.into())),
                )
            }
            (_, Rest::Exact(sum, 0)) if self.result.kind == BIGINT => {
                Value::Word((*sum).try_into().map_err(|_| overflow())?)
            }
            (_, Rest::Exact(sum, 0)) if sum.unsigned_abs() < 10u128.pow(DIGITS_MAX.into()) => Value::Wide(*sum),
            (_, Rest::Exact(..)) => return Err(overflow().into()),
            (Function::Mean, Rest::Double(sum)) => Value::double(sum.value() / *count as f64),
            (_, Rest::Double(sum)) => Value::double(sum.value()),
            (Function::Spread { is_sample, is_root }, Rest::Moments(sum, squares)) if *count > u64::from(is_sample) => {
                let (count, mut deviations) = (*count as f64, ExactSum::default());
                squares.parts().for_each(|square| deviations.add_product(count, square));
                sum.parts().for_each(|one| sum.parts().for_each(|other| deviations.add_product(-one, other)));
                let variance = deviations.value().max(0.0) / (count * (count - f64::from(u8::from(is_sample))));
                Value::double(if is_root { variance.sqrt() } else { variance })
            }
            (_, Rest::Least(values) | Rest::Greatest(values)) => return Ok(values.front().map(Scalar::value)),
            _ => return Ok(None),
        }))
    }
}

fn add_wrapping(sum: &mut i128, wraps: &mut i64, number: i128) {
    let has_wrapped;
    (*sum, has_wrapped) = sum.overflowing_add(number);
    *wraps += if has_wrapped { number.signum() as i64 } else { 0 };
}

fn add_candidate(candidates: &mut VecDeque<Scalar>, value: &Scalar, is_beaten: impl Fn(&Scalar) -> bool) {
    while candidates.pop_back_if(|last| is_beaten(last)).is_some() {}
    candidates.push_back(value.clone());
}

impl Accumulator<Share> for Total {
    #[inline]
    fn add(&mut self, share: &Share) {
        if self.count == 0 {
            self.rest = match share {
                Share::Nothing | Share::One => Rest::Nothing,
                Share::Exact(_) => Rest::Exact(0, 0),
                Share::Double(_) => Rest::Double(ExactSum::default()),
                Share::Moments(_) => Rest::Moments(ExactSum::default(), ExactSum::default()),
                Share::Least(_) => Rest::Least(VecDeque::new()),
                Share::Greatest(_) => Rest::Greatest(VecDeque::new()),
                Share::Distinct(_) => Rest::Distinct(BTreeMap::new()),
            };
        }
        match (&mut self.rest, share) {
            (_, Share::Nothing) => return,
            (_, Share::One) => {}
            (Rest::Exact(sum, wraps), Share::Exact(number)) => add_wrapping(sum, wraps, *number),
            (Rest::Double(sum), Share::Double(number)) => sum.add(*number),
            (Rest::Moments(sum, squares), Share::Moments(number)) => {
                sum.add(*number);
                squares.add_product(*number, *number);
            }
            (Rest::Least(candidates), Share::Least(value)) => add_candidate(candidates, value, |it| it > value),
            (Rest::Greatest(candidates), Share::Greatest(value)) => add_candidate(candidates, value, |it| it < value),
            (Rest::Distinct(counts), Share::Distinct(value)) => *counts.entry(value.clone()).or_default() += 1,
            _ => unreachable!("all shares of one aggregate are of one kind"),
        }
        self.count += 1;
    }

    #[inline]
    fn retract(&mut self, share: &Share) {
        match (&mut self.rest, share) {
            (_, Share::Nothing) => return,
            (_, Share::One) => {}
            (Rest::Exact(sum, wraps), Share::Exact(number)) => add_wrapping(sum, wraps, -number),
            (Rest::Double(sum), Share::Double(number)) => sum.add(-number),
            (Rest::Moments(sum, squares), Share::Moments(number)) => {
                sum.add(-number);
                squares.add_product(-number, *number);
            }
            (Rest::Least(candidates), Share::Least(value)) | (Rest::Greatest(candidates), Share::Greatest(value)) => {
                candidates.pop_front_if(|first| first == value);
            }
            (Rest::Distinct(counts), Share::Distinct(value)) => match counts.get_mut(value) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(counts.remove(value)),
            },
            _ => unreachable!("only what was added is taken out"),
        }
        self.count -= 1;
        if self.count == 0 {
            self.rest = Rest::Nothing;
        }
    }
}

impl Total {
    /// Adds a share that will never be taken out, so that of an extreme only the best need be kept.
    #[inline]
    pub fn add_for_good(&mut self, share: &Share) {
        match (&mut self.rest, share) {
            (Rest::Least(best), Share::Least(value)) if *value >= best[0] => {}
            (Rest::Greatest(best), Share::Greatest(value)) if *value <= best[0] => {}
            _ => self.add(share),
        }
    }

    /// For totals that have only been [added to for good](Self::add_for_good).
    pub fn merge(&mut self, other: Total) {
        self.count += other.count;
        match (&mut self.rest, other.rest) {
            (_, Rest::Nothing) => {}
            (own @ Rest::Nothing, more) => *own = more,
            (Rest::Exact(sum, wraps), Rest::Exact(more, more_wraps)) => {
                add_wrapping(sum, wraps, more);
                *wraps += more_wraps;
            }
            (Rest::Double(sum), Rest::Double(more)) => sum.merge(&more),
            (Rest::Moments(sum, squares), Rest::Moments(more, more_squares)) => {
                sum.merge(&more);
                squares.merge(&more_squares);
            }
            (Rest::Least(best), Rest::Least(other)) => *best = std::mem::take(best).min(other),
            (Rest::Greatest(best), Rest::Greatest(other)) => *best = std::mem::take(best).max(other),
            (Rest::Distinct(counts), Rest::Distinct(more)) => counts.extend(more),
            _ => unreachable!("all totals of one aggregate are of one kind"),
        }
    }
}
