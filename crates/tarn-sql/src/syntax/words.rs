//! Divides a file into words as DuckDB does, and refuses those that the parser would wrongly take for a column's name.

use super::is_word;
use crate::refusal::{Refusal, Result};
use datafusion_sql::sqlparser::ast::{Ident, Query, Select, SelectItem, Visit, Visitor};
use datafusion_sql::sqlparser::dialect::{Dialect, GenericDialect};
use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use std::any::TypeId;
use std::ops::ControlFlow;

/// The words of [`GenericDialect`], but a number may have underscores, and no comment is code.
#[derive(Debug)]
struct Words;

impl Dialect for Words {
    fn dialect(&self) -> TypeId {
        GenericDialect.dialect()
    }

    fn is_identifier_start(&self, letter: char) -> bool {
        GenericDialect.is_identifier_start(letter)
    }

    fn is_identifier_part(&self, letter: char) -> bool {
        GenericDialect.is_identifier_part(letter)
    }

    fn supports_numeric_literal_underscores(&self) -> bool {
        true
    }

    fn supports_nested_comments(&self) -> bool {
        true
    }

    // Each of the others is known so that it can be refused.
    fn supports_pipe_operator(&self) -> bool {
        true
    }

    fn supports_quote_delimited_string(&self) -> bool {
        true
    }

    fn supports_string_escape_constant(&self) -> bool {
        true
    }

    fn supports_unicode_string_literal(&self) -> bool {
        true
    }
}

pub fn tokens_of(text: &str) -> Result<Vec<TokenWithSpan>> {
    let tokens = Tokenizer::new(&Words, text).tokenize_with_location();
    let mut tokens = tokens.map_err(|error| Refusal::new(error.message).at(error.location))?;
    for it in &mut tokens {
        if let Token::Number(digits, _) = &mut it.token {
            digits.retain(|digit| digit != '_');
        }
    }
    Ok(tokens)
}

/// Makes plain names of the words in a statement that are keywords only to other dialects.
pub fn free_names(tokens: &mut [TokenWithSpan]) {
    for at in 2..tokens.len() {
        let has_operand = matches!(tokens.get(at + 1).map(|it| &it.token), Some(Token::LParen | Token::Number(..)));
        let is_lateral = is_word(&tokens[at - 1].token, "LATERAL");
        if let Token::Word(word) = &mut tokens[at].token
            && [Keyword::USER, Keyword::VIEW, Keyword::TOP, Keyword::VALUES].contains(&word.keyword)
            && !(has_operand || is_lateral)
        {
            word.keyword = Keyword::NoKeyword;
        }
    }
}

/// `tokens` are those of the query's statement.
pub fn check_aliases(query: &Query, tokens: &[TokenWithSpan]) -> Result<()> {
    // The parser keeps no place for a name in single quotes.
    let is_text = |it: &TokenWithSpan| matches!(it.token, Token::SingleQuotedString(_));
    if let Some(pair) = tokens.windows(2).find(|pair| pair.iter().all(is_text)) {
        return Err(refusal_of(&pair[1], "join texts with ||"));
    }
    query.visit(&mut Aliases(tokens)).break_value().map_or(Ok(()), Err)
}

fn refusal_of(name: &TokenWithSpan, remedy: &str) -> Refusal {
    Refusal::new(format!("{name} would be taken for the column's name; {remedy}, or put AS before a name"))
        .at(name.span.start)
}

struct Aliases<'a>(&'a [TokenWithSpan]);

impl Aliases<'_> {
    /// Refuses an alias that was meant as the end of its expression.
    fn refusal(&self, alias: &Ident) -> Option<Refusal> {
        let at = self.0.iter().position(|it| it.span == alias.span)?;
        let [.., earlier, last, own] = &self.0[..=at] else { return None };
        let remedy = match &last.token {
            word if is_word(word, "AS") => return None,
            _ if is_word(&own.token, "ISNULL") || is_word(&own.token, "NOTNULL") => "write IS NULL or IS NOT NULL",
            Token::Number(..) if last.span.end == own.span.start => "write only digits in a number",
            Token::Number(..) | Token::SingleQuotedString(_) if is_word(&earlier.token, "INTERVAL") => {
                "give the interval a unit such as SECOND or DAY"
            }
            _ => return None,
        };
        Some(refusal_of(own, remedy))
    }
}

impl Visitor for Aliases<'_> {
    type Break = Refusal;

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Refusal> {
        let refusal_for = |item: &SelectItem| match item {
            SelectItem::ExprWithAlias { alias, .. } => self.refusal(alias),
            _ => None,
        };
        select.projection.iter().find_map(refusal_for).map_or(ControlFlow::Continue(()), ControlFlow::Break)
    }
}
