//! `CREATE TABLE`: a stream's columns, its watermark and its options.

use super::{is_word, take_word};
use crate::expression::duration_of;
use crate::meaning::Meaning;
use crate::refusal::{Refusal, Result, refuse};
use crate::rows::{Slot, avro, debezium};
use crate::types::Type;
use datafusion_sql::sqlparser::ast::{BinaryOperator, ColumnOption, Expr, Ident, Value};
use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::parser::{IsOptional, Parser};
use datafusion_sql::sqlparser::tokenizer::Token;
use std::time::Duration;
use tarn::backfill::wire::DecimalField;
use tarn::{StartingOffsets, Watermarks};

const OPTIONS: &str = "stream, format, avro_schema, debezium_columns, debezium_tables, skip_messages, timestamp_unit, \
                       idle_after, starting_offsets and postgres_table";

#[derive(Default)]
pub struct Table {
    /// In lower case.
    pub name: String,
    pub stream: String,
    pub columns: Vec<Column>,
    pub watermark: Option<Watermark>,
    /// What a number in a column of times counts.
    pub unit_us: Option<i64>,
    pub idle_after: Option<Duration>,
    pub starting_offsets: Option<StartingOffsets>,
    /// Unless it is in JSON.
    pub avro: Option<avro::Schema>,
    /// If it is from Debezium.
    pub changes: Option<debezium::Changes>,
    /// Where its rows go, instead of to a stream.
    pub postgres_table: Option<String>,
}

#[derive(Clone)]
pub struct Column {
    pub slot: Slot,
    pub is_required: bool,
}

pub struct Watermark {
    pub column: usize,
    pub lag: Duration,
}

impl Column {
    /// A value that is about to be written.
    #[inline]
    pub fn checked<T>(&self, value: Option<T>) -> Result<Option<T>, String> {
        match value {
            None if self.is_required => Err(format!("column {} is null, and must not be", self.slot.name)),
            value => Ok(value),
        }
    }
}

impl Table {
    /// Reads what follows `CREATE TABLE`.
    pub fn parse(parser: &mut Parser<'_>) -> Result<Table> {
        let name = parser.parse_identifier()?.value;
        let mut table = Table { name: name.to_ascii_lowercase(), stream: name, ..Table::default() };
        let (mut watermarks, mut key, mut debezium) = (Vec::new(), Vec::new(), debezium::Options::default());
        // Where the first thing is that only a table from Debezium may have, and the format if it is one.
        let (mut misplaced, mut is_debezium_avro) = (None, None);
        parser.expect_token(&Token::LParen)?;
        loop {
            let [first, second] = parser.peek_tokens_with_location();
            if is_word(&second.token, "FOR") && take_word(parser, "WATERMARK") {
                parser.advance_token();
                let column = parser.parse_identifier()?;
                parser.expect_keyword(Keyword::AS)?;
                watermarks.push((column, parser.parse_expr()?));
            } else if parser.parse_keywords(&[Keyword::PRIMARY, Keyword::KEY]) {
                key.extend(parser.parse_parenthesized_column_list(IsOptional::Mandatory, false)?);
                let _ = parser.parse_keywords(&[Keyword::NOT, Keyword::ENFORCED]);
                misplaced.get_or_insert(("PRIMARY KEY", first.span.start));
            } else {
                let name = table.add_column(parser).map_err(|refusal| refusal.at(first.span.start))?;
                if let Some(name) = name {
                    key.push(name);
                    misplaced.get_or_insert(("PRIMARY KEY", first.span.start));
                }
                if take_word(parser, "METADATA") {
                    let is_time =
                        parser.parse_keyword(Keyword::FROM) && parser.parse_literal_string()? == "source.timestamp";
                    if !is_time || debezium.commit_time.replace(table.columns.len() - 1).is_some() {
                        let reason = "only one column may have METADATA, and only FROM 'source.timestamp'";
                        return Err(Refusal::new(reason).at(first.span.start));
                    }
                    take_word(parser, "VIRTUAL");
                    misplaced.get_or_insert(("METADATA", first.span.start));
                }
            }
            if !parser.consume_token(&Token::Comma) {
                break;
            }
        }
        parser.expect_token(&Token::RParen)?;
        for (column, expr) in watermarks {
            table.add_watermark(&column, &expr).map_err(|refusal| refusal.at(column.span.start))?;
        }
        for column in key {
            let Some(index) = table.position(&column.value).filter(|it| Some(*it) != debezium.commit_time) else {
                return Err(Refusal::new(format!("the database's table has no column {column}")).at(column.span.start));
            };
            table.columns[index].is_required = true;
            debezium.key.push(table.columns[index].clone());
        }
        if parser.parse_keyword(Keyword::WITH) {
            parser.expect_token(&Token::LParen)?;
            let mut options = parser.parse_comma_separated(|parser| {
                let option = parser.parse_identifier()?;
                parser.expect_token(&Token::Eq)?;
                Ok((option, parser.parse_literal_string()?))
            })?;
            parser.expect_token(&Token::RParen)?;
            let has_schema = options.iter().any(|(option, _)| option.value.eq_ignore_ascii_case("avro_schema"));
            // A schema is checked against the other options.
            options.sort_by_key(|(option, _)| option.value.eq_ignore_ascii_case("avro_schema"));
            for (option, value) in options {
                match (&*option.value.to_ascii_lowercase(), &*value) {
                    ("format", "avro") if has_schema => continue,
                    ("format" | "postgres_table", _) if has_schema => {
                        return Err(
                            Refusal::new(format!("this {option} does not go with avro_schema")).at(option.span.start)
                        );
                    }
                    ("format", "debezium-json") => is_debezium_avro = Some(false),
                    ("format", "debezium-avro" | "debezium-avro-confluent") => is_debezium_avro = Some(true),
                    ("debezium_columns", _) => {
                        debezium.columns = Some(value);
                        misplaced.get_or_insert(("debezium_columns", option.span.start));
                    }
                    ("debezium_tables", _) => {
                        debezium.tables = Some(value);
                        misplaced.get_or_insert(("debezium_tables", option.span.start));
                    }
                    ("skip_messages", _) => {
                        debezium.skipped = Some(value);
                        misplaced.get_or_insert(("skip_messages", option.span.start));
                    }
                    _ => table.set(&option.value, value).map_err(|refusal| refusal.at(option.span.start))?,
                }
            }
        }
        match (is_debezium_avro, misplaced) {
            (Some(is_avro), _) => table.changes = Some(debezium::Changes::new(&table, is_avro, debezium)?),
            (None, Some((what, place))) => {
                let reason =
                    format!("{what} is supported only in a table from Debezium, since other rows are only appended");
                return Err(Refusal::new(reason).at(place));
            }
            (None, None) => {}
        }
        Ok(table)
    }

    pub fn watermarks(&self) -> Option<Watermarks> {
        let lagging = Watermarks::lagging(self.watermark.as_ref()?.lag);
        Some(self.idle_after.into_iter().fold(lagging, Watermarks::idle_after))
    }

    pub fn decimals(&self) -> Vec<DecimalField> {
        let decimal = |Column { slot, .. }: &Column| match slot.kind {
            Type::Decimal { digits, scale } => Some(DecimalField { name: slot.name.to_string(), digits, scale }),
            _ => None,
        };
        self.columns.iter().filter_map(decimal).collect()
    }

    pub fn names(&self) -> impl Iterator<Item = &str> + Clone {
        self.columns.iter().map(|it| &*it.slot.name)
    }

    pub fn position(&self, column: &str) -> Option<usize> {
        self.columns.iter().position(|it| it.slot.name.eq_ignore_ascii_case(column))
    }

    /// Gives its name if it is the primary key.
    fn add_column(&mut self, parser: &mut Parser<'_>) -> Result<Option<Ident>> {
        if is_word(&parser.peek_nth_token_ref(1).token, "AS") {
            refuse!("a computed column is not supported; compute it in a view");
        }
        let written = parser.parse_column_def()?;
        let (name, kind) = (&written.name.value, Type::parse(&written.data_type)?);
        if self.position(name).is_some() {
            refuse!("table {} has two columns named {name}", self.name);
        }
        let (mut is_required, mut is_key) = (false, false);
        for option in written.options {
            match option.option {
                ColumnOption::NotNull => is_required = true,
                ColumnOption::PrimaryKey(_) => is_key = true,
                ColumnOption::Null | ColumnOption::Comment(_) => {}
                other => refuse!("{other} is not supported for a column"),
            }
        }
        let id = format!("{}.{}", self.name, name.to_ascii_lowercase());
        let meaning = Meaning::of(format_args!("{id} {}", kind.widened()), []);
        self.columns.push(Column { slot: Slot::new(&id, name, kind, meaning), is_required });
        Ok(is_key.then_some(written.name))
    }

    fn add_watermark(&mut self, column: &Ident, expr: &Expr) -> Result<()> {
        let Some(index) = self.position(&column.value).filter(|it| self.columns[*it].slot.kind == Type::Timestamp)
        else {
            refuse!("table {} has no TIMESTAMP column {column} to have a watermark", self.name)
        };
        let is_column =
            |expr: &Expr| matches!(expr, Expr::Identifier(it) if it.value.eq_ignore_ascii_case(&column.value));
        let lag = match expr {
            _ if is_column(expr) => Duration::ZERO,
            Expr::BinaryOp { left, op: BinaryOperator::Minus, right }
                if let Expr::Interval(interval) = &**right
                    && let Expr::Value(amount) = &*interval.value
                    && let Value::SingleQuotedString(amount) | Value::Number(amount, _) = &amount.value
                    && is_column(left)
                    && interval.last_field.is_none() =>
            {
                let unit = interval.leading_field.as_ref().map(ToString::to_string).unwrap_or_default();
                duration_of(&format!("{amount} {unit}"))?
            }
            _ => refuse!("a watermark must be like {column} - INTERVAL '5' SECOND"),
        };
        if self.watermark.replace(Watermark { column: index, lag }).is_some() {
            refuse!("table {} has two watermarks", self.name);
        }
        self.columns[index].is_required = true;
        Ok(())
    }

    fn set(&mut self, option: &str, value: String) -> Result<()> {
        match (&*option.to_ascii_lowercase(), &*value) {
            ("stream", _) => self.stream = value,
            ("postgres_table", _) => self.postgres_table = Some(value),
            ("format", "json") => {}
            ("format", _) => {
                refuse!(
                    "the format '{value}' is not supported; give 'json', 'debezium-json' or 'debezium-avro', or an avro_schema"
                )
            }
            ("avro_schema", _) => self.avro = Some(avro::Schema::new(&value, self)?),
            ("timestamp_unit", "s") => self.unit_us = Some(1_000_000),
            ("timestamp_unit", "ms") => self.unit_us = Some(1000),
            ("timestamp_unit", "us") => self.unit_us = Some(1),
            ("timestamp_unit", _) => refuse!("timestamp_unit must be 's', 'ms' or 'us'"),
            ("idle_after", _) if self.watermark.is_none() => refuse!("idle_after needs a watermark"),
            ("idle_after", _) => {
                let quiet = humantime::parse_duration(&value);
                self.idle_after = Some(quiet.map_err(|_| Refusal::new("idle_after must be a duration, like '30s'"))?);
            }
            ("starting_offsets", _) => self.starting_offsets = Some(value.parse().map_err(Refusal::new)?),
            _ => refuse!("a table has no option {option}, only {OPTIONS}"),
        }
        Ok(())
    }
}
