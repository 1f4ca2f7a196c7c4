//! Conversions between types. A number that loses digits is rounded, and one that does not fit is an error.

use super::{Typed, doubles, texts};
use crate::refusal::{Result, refuse};
use crate::types::{BIGINT, Type};
use datafusion_common::ScalarValue;
use datafusion_expr::{Expr, cast, lit, try_cast};
use datafusion_functions::{datetime, string};

impl Typed {
    /// A conversion that its author did not write, and that is no part of its meaning.
    pub fn widen(self, kind: Type) -> Result<Typed> {
        let (meaning, size) = (self.meaning, self.size);
        Ok(Typed { meaning, size, ..self.cast(kind, false)? })
    }

    /// As an operand of `what`, which takes a `kind`.
    pub fn expect(self, kind: Type, what: &str) -> Result<Typed> {
        let is_written_time = matches!(kind, Type::Timestamp | Type::Date) && self.as_text().is_some();
        if self.kind.common(kind) != Some(kind.widened()) && !is_written_time {
            refuse!("{what} takes {kind} here, and this is {}; add a CAST", self.kind);
        }
        self.widen(kind)
    }

    /// With `is_lenient`, a value that does not convert becomes null.
    pub fn cast(self, to: Type, is_lenient: bool) -> Result<Typed> {
        let convert = |expr: Expr, to: Type| {
            let narrow = if is_lenient { try_cast(expr, to.narrow_arrow()) } else { cast(expr, to.narrow_arrow()) };
            if to.narrow_arrow() == to.arrow() { narrow } else { cast(narrow, to.arrow()) }
        };
        let (from, expr) = (self.kind, self.expr.clone());
        let (expr, may_fail) = match (from, to) {
            _ if from == to || from.widened() == to => (expr, false),
            (Type::Null, _) => (lit(ScalarValue::try_from(&to.arrow())?), false),
            (Type::Integer { bits }, Type::Integer { bits: wanted }) if bits <= wanted => (expr, false),
            (Type::Integer { .. } | Type::Decimal { .. }, Type::Double) | (Type::Date, Type::Timestamp) => {
                (convert(expr, to), false)
            }
            (Type::Boolean, Type::Integer { .. }) | (Type::Integer { .. }, Type::Boolean) => (convert(expr, to), false),
            (Type::Boolean | Type::Integer { .. } | Type::Decimal { .. } | Type::Date, Type::Text) => {
                (convert(expr, to), false)
            }
            // Arrow would cut the fraction off, or refuse it.
            (Type::Decimal { .. } | Type::Text, Type::Integer { .. }) => {
                (convert(convert(expr, Type::decimal(0)), to), true)
            }
            (Type::Double, Type::Integer { .. }) => {
                (convert(convert(doubles::rounded_to_even(expr), BIGINT), to), true)
            }
            (Type::Integer { .. }, Type::Integer { .. }) | (Type::Timestamp, Type::Date) => (convert(expr, to), true),
            (Type::Integer { .. } | Type::Decimal { .. } | Type::Double, Type::Decimal { .. }) => {
                (convert(expr, to), true)
            }
            (Type::Text, Type::Decimal { .. }) => (convert(expr, to), true),
            (Type::Text, Type::Boolean | Type::Timestamp | Type::Date) => {
                (convert(texts::spelling(expr, to, is_lenient), to), true)
            }
            (Type::Text, Type::Double) if is_lenient => (doubles::finite_or_null(convert(expr, to)), false),
            (Type::Text, Type::Double) => (doubles::finite(convert(expr, to)), true),
            (Type::Timestamp, Type::Text) => {
                let text = datetime::to_char().call(vec![expr, lit("%Y-%m-%d %H:%M:%S%.6f")]);
                (["0", "."].into_iter().fold(text, |text, end| string::rtrim().call(vec![text, lit(end)])), true)
            }
            (Type::Double, Type::Text) => {
                refuse!("a CAST from DOUBLE to TEXT is not supported; cast it to a DECIMAL first")
            }
            _ => refuse!("a CAST from {from} to {to} is not supported"),
        };
        let label = format!("{}cast {to}", if is_lenient { "try_" } else { "" });
        Typed::made(&label, &[self], to, expr, may_fail && !is_lenient)
    }
}
