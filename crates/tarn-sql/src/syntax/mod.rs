//! A file's statements. DataFusion's parser reads them, and is only led through the few clauses that it does not know.

pub mod table;
mod vetting;
mod words;

pub use vetting::{UNNAMED, WINDOWINGS};

use crate::meaning::Meaning;
use crate::refusal::{Refusal, Result, refuse};
use datafusion_common::ScalarValue;
use datafusion_expr::Expr;
use datafusion_sql::sqlparser::ast::{Ident, Query};
use datafusion_sql::sqlparser::dialect::GenericDialect;
use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::parser::{IsOptional, Parser};
use datafusion_sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan, Whitespace};
use std::sync::Arc;
use table::Table;

/// The call that stands for `FOR SYSTEM_TIME AS OF` among a join's conditions.
pub const AS_OF: &str = "for system_time as of";

pub enum Statement {
    Table(Arc<Table>),
    View { name: Ident, query: Box<Query> },
    Insert { table: Ident, columns: Vec<Ident>, query: Box<Query> },
    Set { setting: Ident, value: String },
    Discard { stage: String, version: u32 },
}

pub struct Script {
    /// Each with the place where it starts.
    pub statements: Vec<(Location, Statement)>,
    /// Of its tokens, so that comments and layout make no difference.
    pub digest: Meaning,
}

impl Script {
    pub fn parse(text: &str) -> Result<Script> {
        let mut tokens = words::tokens_of(text)?;
        let hides_a_line = |it: &&TokenWithSpan| matches!(&it.token, Token::Whitespace(Whitespace::SingleLineComment { comment, .. }) if comment.trim_end().contains('\r'));
        if let Some(comment) = tokens.iter().find(hides_a_line) {
            let reason =
                "this comment has a carriage return, which looks like its end; save the file with one kind of line end";
            return Err(Refusal::new(reason).at(comment.span.start));
        }
        tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
        let digest = Meaning::of("", tokens.iter().map(|it| Meaning::of(format_args!("{:?}", it.to_string()), [])));
        let mut statements = Vec::new();
        for tokens in tokens.split(|it| it.token == Token::SemiColon).filter(|it| !it.is_empty()) {
            let (start, end) = (tokens[0].span.start, tokens[tokens.len() - 1].span.end);
            if let Some(pair) = tokens.windows(2).find(|it| {
                is_word(&it[0].token, "ASOF") && ["JOIN", "LEFT"].iter().any(|word| is_word(&it[1].token, word))
            }) {
                let reason = "ASOF JOIN is not supported; write a JOIN b FOR SYSTEM_TIME AS OF a.time ON a.key = b.key";
                return Err(Refusal::new(reason).at(pair[0].span.start));
            }
            let mut parser =
                Parser::new(&GenericDialect).with_tokens_with_locations(prepared(&with_versions_in_on(tokens)));
            let statement = parse_statement(&mut parser, tokens)
                .map_err(|refusal| refusal.at(parser.peek_token().span.start).at(end))?;
            let rest = parser.peek_token();
            if rest.token != Token::EOF {
                return Err(Refusal::new(format!("{rest} is not supported here; is a comma or a semicolon missing?"))
                    .at(rest.span.start));
            }
            statements.push((start, statement));
        }
        Ok(Script { statements, digest })
    }
}

fn parse_statement(parser: &mut Parser<'_>, tokens: &[TokenWithSpan]) -> Result<Statement> {
    let start = parser.peek_token().span.start;
    let query = |parser: &mut Parser<'_>| -> Result<_> {
        let mut query = parser.parse_query()?;
        words::check_aliases(&query, tokens)?;
        vetting::vet(&mut query).map_err(|refusal| refusal.at(start))?;
        Ok(query)
    };
    Ok(if parser.parse_keywords(&[Keyword::CREATE, Keyword::TABLE]) {
        Statement::Table(Table::parse(parser)?.into())
    } else if parser.parse_keywords(&[Keyword::CREATE, Keyword::VIEW]) {
        let name = parser.parse_identifier()?;
        parser.expect_keyword(Keyword::AS)?;
        Statement::View { name, query: query(parser)? }
    } else if parser.parse_keywords(&[Keyword::INSERT, Keyword::INTO]) {
        let table = parser.parse_identifier()?;
        let is_query = matches!(&parser.peek_nth_token(1).token, Token::Word(it) if [Keyword::SELECT, Keyword::WITH].contains(&it.keyword));
        let has_columns = !is_query && parser.peek_nth_token(1).token != Token::LParen;
        let columns =
            if has_columns { parser.parse_parenthesized_column_list(IsOptional::Optional, false)? } else { Vec::new() };
        Statement::Insert { table, columns, query: query(parser)? }
    } else if parser.parse_keyword(Keyword::SET) {
        let setting = parser.parse_identifier()?;
        parser.expect_token(&Token::Eq)?;
        Statement::Set { setting, value: parser.parse_literal_string()? }
    } else if parser.parse_keyword(Keyword::DISCARD) && take_word(parser, "STATE") {
        let stage = parser.parse_literal_string()?;
        parser.expect_keywords(&[Keyword::IN, Keyword::VERSION])?;
        let Ok(version @ 1..) = parser.parse_literal_uint()?.try_into() else { refuse!("versions count from 1") };
        Statement::Discard { stage, version }
    } else {
        let [first, second] = parser.peek_tokens().map(|it| it.to_string().to_uppercase());
        let words = if first == "CREATE" { format!("{first} {second}") } else { first };
        let known = "CREATE TABLE, CREATE VIEW, INSERT INTO, SET or DISCARD STATE";
        return Err(Refusal::new(format!("{words} is not supported as a statement; use {known}")).at(start));
    })
}

/// An aggregate's own arguments, and its place in the file. Without that, the planner would give `sum((a + b) * c)` and
/// `sum(a + b * c)` one name, and refuse to have both.
pub fn split_place(arguments: &[Expr]) -> (&[Expr], Location) {
    let (own, place) = arguments.split_last_chunk::<2>().expect("each aggregate has been given its place");
    let [line, column] =
        place.each_ref().map(|it| if let Expr::Literal(ScalarValue::Int64(Some(it)), _) = it { *it as u64 } else { 0 });
    (own, Location::new(line, column))
}

fn is_word(token: &Token, word: &str) -> bool {
    matches!(token, Token::Word(it) if it.quote_style.is_none() && it.value.eq_ignore_ascii_case(word))
}

/// Takes the next token if it is this word, which need be none of the parser's keywords.
fn take_word(parser: &mut Parser<'_>, word: &str) -> bool {
    let is_next = is_word(&parser.peek_token().token, word);
    if is_next {
        parser.advance_token();
    }
    is_next
}

/// Makes `SESSION(TABLE t PARTITION BY k, ...)` the plain call `SESSION(t, k, ...)`. Names are the same in any case, even
/// in quotes, but a table's columns keep their spelling for JSON.
fn prepared(tokens: &[TokenWithSpan]) -> Vec<TokenWithSpan> {
    let keeps_case = tokens.get(1).is_some_and(|it| is_word(&it.token, "TABLE"));
    let (mut prepared, mut rest) = (Vec::<TokenWithSpan>::new(), tokens);
    while let [first, later @ ..] = rest {
        let is_windowing_at = |back: usize| {
            let call = prepared.len().checked_sub(back).map(|at| &prepared[at..]);
            call.is_some_and(|it| {
                WINDOWINGS.iter().any(|name| is_word(&it[0].token, name)) && it[1].token == Token::LParen
            })
        };
        rest = later;
        if is_word(&first.token, "TABLE") && is_windowing_at(2) {
            continue;
        }
        let mut token = first.clone();
        if is_word(&first.token, "PARTITION")
            && is_windowing_at(3)
            && rest.first().is_some_and(|it| is_word(&it.token, "BY"))
        {
            (token.token, rest) = (Token::Comma, &rest[1..]);
        }
        if let Token::Word(word) = &mut token.token
            && word.quote_style.is_some()
            && !keeps_case
        {
            word.value = word.value.to_ascii_lowercase();
        }
        prepared.push(token);
    }
    words::free_names(&mut prepared);
    prepared
}

/// Makes `t FOR SYSTEM_TIME AS OF a.at ON ...` into `t ON` [`AS_OF`]`(a.at) AND ...`, which the planner lets through.
fn with_versions_in_on(tokens: &[TokenWithSpan]) -> Vec<TokenWithSpan> {
    let mut tokens = tokens.to_vec();
    let is_clause =
        |words: &[TokenWithSpan]| words.iter().zip(AS_OF.split(' ')).all(|(it, word)| is_word(&it.token, word));
    while let Some(start) = tokens.windows(4).position(is_clause)
        && let Some(on) = (start + 5..tokens.len()).take(5).find(|at| is_word(&tokens[*at].token, "ON"))
    {
        let end = start + if tokens[start + 5].token == Token::Period { 7 } else { 5 };
        let span = tokens[start].span;
        let made = |token| TokenWithSpan::new(token, span);
        let call = [made(Token::make_word(AS_OF, None)), made(Token::LParen)]
            .into_iter()
            .chain(tokens[start + 4..end.min(on)].to_vec());
        tokens.splice(on + 1..on + 1, call.chain([made(Token::RParen), made(Token::make_keyword("AND"))]));
        tokens.drain(start..end.min(on));
    }
    tokens
}
