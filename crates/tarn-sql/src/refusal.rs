//! Why a file cannot run, and where in it the cause is.

use crate::syntax::split_place;
use datafusion_common::{DataFusionError, SchemaError};
use datafusion_expr::Expr;
use datafusion_sql::sqlparser::parser::ParserError;
use datafusion_sql::sqlparser::tokenizer::Location;
use std::fmt::Display;

pub(crate) type Result<T, E = Refusal> = std::result::Result<T, E>;

/// A line and a column, both from 1.
pub(crate) type Place = (u64, u64);

/// Why a file of SQL cannot run.
#[derive(Debug)]
pub struct Refusal {
    reason: String,
    place: Option<Place>,
}

/// Returns a refusal that has no place yet.
macro_rules! refuse {
    ($($words:tt)*) => { return Err($crate::refusal::Refusal::new(format!($($words)*))) };
}
pub(crate) use refuse;

impl Refusal {
    pub(crate) fn new(reason: impl Display) -> Refusal {
        Refusal { reason: reason.to_string(), place: None }
    }

    /// Gives it this place, unless it has a more exact one.
    pub(crate) fn at(self, Location { line, column }: Location) -> Refusal {
        Refusal { place: self.place.or((line > 0).then_some((line, column))), ..self }
    }

    /// The same for the first column that `expr` names. The planner keeps the place of nothing else, but an aggregate brings its own.
    pub(crate) fn near(self, expr: &Expr) -> Refusal {
        match expr {
            Expr::AggregateFunction(call) => return self.at(split_place(&call.params.args).1),
            Expr::WindowFunction(call) => return self.at(split_place(&call.params.args).1),
            _ => {}
        }
        let spans = expr.column_refs().into_iter().filter_map(|column| column.spans.first());
        Refusal { place: self.place.or(spans.map(|span| (span.start.line, span.start.column)).min()), ..self }
    }

    /// As a compiler shows an error: the file, line and column, the reason, and the line with a mark under it.
    pub fn show(&self, file: &str, text: &str) -> String {
        let Some((line, column)) = self.place else { return format!("{file}: {}", self.reason) };
        let source = text.lines().nth(line as usize - 1).unwrap_or_default().replace('\t', " ");
        format!("{file}, line {line}, column {column}: {}\n    {source}\n    {:>2$}", self.reason, "^", column as usize)
    }
}

impl From<ParserError> for Refusal {
    fn from(error: ParserError) -> Refusal {
        let (ParserError::ParserError(words) | ParserError::TokenizerError(words)) = error else {
            return Refusal::new("the query is nested too deeply; move some of it into views");
        };
        let located = words.rsplit_once(" at Line: ").and_then(|(reason, place)| {
            let (line, column) = place.split_once(", Column: ")?;
            Some(Refusal::new(reason).at(Location::new(line.parse().ok()?, column.parse().ok()?)))
        });
        located.unwrap_or_else(|| Refusal::new(words))
    }
}

impl From<DataFusionError> for Refusal {
    fn from(error: DataFusionError) -> Refusal {
        let first = error.iter().next().unwrap_or(&error);
        let (diagnostic, cause) = (first.diagnostic(), first.find_root());
        let mut reason = diagnostic.map_or_else(|| cause.message().into_owned(), |it| it.message.clone());
        let mut span = diagnostic.and_then(|it| it.span);
        if let DataFusionError::SchemaError(error, _) = cause
            && let SchemaError::FieldNotFound { field, valid_fields } = &**error
        {
            let names =
                Vec::from_iter(valid_fields.iter().map(|it| it.name.as_str()).filter(|it| !it.starts_with('#')));
            reason = format!("there is no column {} here, only {}", field.flat_name(), names.join(", "));
            span = span.or(field.spans.first());
        }
        Refusal { reason, place: span.map(|span| (span.start.line, span.start.column)) }
    }
}
