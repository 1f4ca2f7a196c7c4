//! Lets through only the syntax that the oracle covers, while each word still has its place in the file.
//!
//! It also spells as plain calls what has a syntax of its own, such as `EXTRACT`, so that one table has all functions.
//! And it gives each aggregate its [place](super::split_place) as two more arguments.

use crate::expression::functions;
use crate::plan::aggregates;
use crate::refusal::{Refusal, Result, refuse};
use crate::types::Type;
use datafusion_sql::sqlparser::ast::{
    BinaryOperator, CastKind, CeilFloorKind, DataType, DateTimeField, Distinct, DuplicateTreatment, ExactNumberInfo,
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList, FunctionArguments, GroupByExpr, Ident,
    JoinConstraint, JoinOperator, NamedWindowExpr, ObjectName, Query, Select, SelectItem, SetExpr, SetOperator,
    SetQuantifier, Spanned, TableAlias, TableFactor, TableFunctionArgs, TrimWhereField, UnaryOperator, Value, VisitMut,
    VisitorMut, WindowFrameBound, WindowFrameUnits, WindowSpec, WindowType,
};
use datafusion_sql::sqlparser::tokenizer::Location;
use std::collections::BTreeSet;
use std::ops::ControlFlow;

/// The table functions that put rows in windows.
pub const WINDOWINGS: [&str; 3] = ["tumble", "hop", "session"];
/// Begins the name of a column or a subquery that its author has not named.
pub const UNNAMED: char = '#';
/// Planning and evaluating an expression recurse, on stacks of a fixed size.
const DEPTH_MAX: usize = 200;
const RETRACTS: &str = "it would have to take back rows that have been written";
const IS_UNBOUNDED: &str = "its state would have no bound";

pub fn vet(query: &mut Query) -> Result<()> {
    query.visit(&mut Vetting::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Vetting {
    depth: usize,
    unnamed_count: usize,
}

fn flow(outcome: Result<()>) -> ControlFlow<Refusal> {
    outcome.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

fn unsupported(what: &str, why: &str, place: &impl Spanned) -> Refusal {
    let because = if why.is_empty() { "" } else { ": " };
    Refusal::new(format!("{what} is not supported{because}{why}")).at(place.span().start)
}

impl VisitorMut for Vetting {
    type Break = Refusal;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Refusal> {
        flow(vet_query(query))
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Refusal> {
        self.name_columns(select);
        flow(vet_select(select).map_err(|refusal| refusal.at(select.select_token.0.span.start)))
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Refusal> {
        // The planner forgets the place of a column that has no table's name.
        if let TableFactor::Derived { alias: alias @ None, .. } = factor {
            *alias = Some(TableAlias { explicit: true, name: self.made_up_name(), columns: Vec::new(), at: None });
        }
        flow(vet_table(factor).map_err(|refusal| refusal.at(factor.span().start)))
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Refusal> {
        self.depth += 1;
        if self.depth > DEPTH_MAX {
            let reason =
                format!("an expression is over {DEPTH_MAX} operators deep; use IN, or name a part of it in a view");
            return ControlFlow::Break(Refusal::new(reason));
        }
        flow(vet_expr(expr).map_err(|refusal| refusal.at(expr.span().start)))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Refusal> {
        self.depth -= 1;
        respell(expr);
        ControlFlow::Continue(())
    }
}

impl Vetting {
    fn made_up_name(&mut self) -> Ident {
        self.unnamed_count += 1;
        Ident::new(format!("{UNNAMED}{}", self.unnamed_count))
    }

    /// The planner wants a different name for each column, and SQL does not.
    fn name_columns(&mut self, select: &mut Select) {
        let mut seen = BTreeSet::new();
        for item in &mut select.projection {
            let SelectItem::UnnamedExpr(expr) = item else { continue };
            let name = match &*expr {
                Expr::Identifier(name) => Some(name),
                Expr::CompoundIdentifier(names) => names.last(),
                _ => None,
            };
            if !name.is_some_and(|name| seen.insert(name.value.to_ascii_lowercase())) {
                let expr = std::mem::replace(expr, Expr::value(Value::Null));
                *item = SelectItem::ExprWithAlias { expr, alias: self.made_up_name() };
            }
        }
    }
}

fn vet_query(query: &Query) -> Result<()> {
    if let Some(with) = query.with.as_ref().filter(|with| with.recursive) {
        return Err(unsupported("WITH RECURSIVE", "", with));
    }
    if let Some(order) = &query.order_by {
        return Err(unsupported("ORDER BY", "a stream has no end to sort up to", order));
    }
    if let Some(limit) = &query.limit_clause {
        return Err(unsupported("LIMIT", "", limit));
    }
    let others = [
        ("FETCH", query.fetch.is_some()),
        ("FOR", !query.locks.is_empty() || query.for_clause.is_some()),
        ("SETTINGS", query.settings.is_some()),
        ("FORMAT", query.format_clause.is_some()),
        ("|>", !query.pipe_operators.is_empty()),
    ];
    others.iter().find(|it| it.1).map_or_else(|| vet_body(&query.body), |it| Err(unsupported(it.0, "", query)))
}

fn vet_body(body: &SetExpr) -> Result<()> {
    match body {
        SetExpr::Select(_) | SetExpr::Query(_) => Ok(()),
        SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier: SetQuantifier::All, right } => {
            vet_body(left).and_then(|()| vet_body(right))
        }
        SetExpr::SetOperation { op: SetOperator::Union, set_quantifier, right, .. } => {
            Err(unsupported(format!("UNION {set_quantifier}").trim(), "use UNION ALL", &**right))
        }
        SetExpr::SetOperation { op: SetOperator::Intersect, right, .. } => {
            Err(unsupported("INTERSECT", IS_UNBOUNDED, &**right))
        }
        SetExpr::SetOperation { op, right, .. } => Err(unsupported(&op.to_string(), RETRACTS, &**right)),
        _ => Err(unsupported(body.to_string().split(' ').next().unwrap_or_default(), "", body)),
    }
}

fn vet_select(select: &Select) -> Result<()> {
    if select.distinct.as_ref().is_some_and(|it| *it != Distinct::All) {
        refuse!("SELECT DISTINCT is not supported: {IS_UNBOUNDED}. Group by a window instead");
    }
    let (GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers)) = &select.group_by;
    let others = [
        ("a SELECT without FROM", select.from.is_empty()),
        ("TOP", select.top.is_some()),
        ("SELECT INTO", select.into.is_some()),
        ("EXCLUDE", select.exclude.is_some()),
        ("LATERAL VIEW", !select.lateral_views.is_empty()),
        ("PREWHERE", select.prewhere.is_some()),
        ("CONNECT BY", !select.connect_by.is_empty()),
        ("CLUSTER BY", !select.cluster_by.is_empty()),
        ("DISTRIBUTE BY", !select.distribute_by.is_empty()),
        ("SORT BY", !select.sort_by.is_empty()),
        ("GROUP BY ALL", matches!(select.group_by, GroupByExpr::All(_))),
        ("GROUP BY ... WITH", !modifiers.is_empty()),
    ];
    if let Some((what, _)) = others.iter().find(|it| it.1) {
        refuse!("{what} is not supported");
    }
    for item in &select.projection {
        if let SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) = item
            && let Some(word) = options.to_string().split_whitespace().next()
        {
            return Err(unsupported(&format!("* {word}"), "", item));
        }
    }
    for join in select.from.iter().flat_map(|it| &it.joins) {
        use JoinOperator::{Inner, Join, Left, LeftOuter};
        match &join.join_operator {
            Join(on) | Inner(on) | Left(on) | LeftOuter(on) if matches!(on, JoinConstraint::On(_)) => {}
            Join(_) | Inner(_) | Left(_) | LeftOuter(_) => return Err(unsupported("a JOIN without ON", "", join)),
            _ => {
                let words = join.to_string();
                return Err(unsupported(words.split_inclusive("JOIN").next().unwrap_or_default().trim(), "", join));
            }
        }
    }
    select.named_window.iter().try_for_each(|named| match &named.1 {
        NamedWindowExpr::WindowSpec(window) => vet_window(window).map_err(|refusal| refusal.at(named.0.span.start)),
        NamedWindowExpr::NamedWindow(other) => {
            Err(unsupported("a window that names another", "", &Expr::Identifier(other.clone())))
        }
    })
}

fn vet_window(window: &WindowSpec) -> Result<()> {
    if window.window_name.is_some() {
        refuse!("a window that extends another is not supported");
    }
    let Some(frame) = &window.window_frame else { return Ok(()) };
    match (&frame.units, &frame.start_bound, &frame.end_bound) {
        (WindowFrameUnits::Groups, ..) => refuse!("GROUPS is not supported; use RANGE or ROWS"),
        (_, WindowFrameBound::Following(_), _) | (.., Some(WindowFrameBound::Following(_))) => {
            refuse!("FOLLOWING is not supported")
        }
        (.., Some(WindowFrameBound::Preceding(_))) => refuse!("a frame that ends before CURRENT ROW is not supported"),
        _ => Ok(()),
    }
}

fn vet_table(factor: &mut TableFactor) -> Result<()> {
    if let TableFactor::TableFunction { expr: Expr::Function(call), alias } = factor
        && let FunctionArguments::List(list) = &mut call.args
    {
        *factor = TableFactor::Table {
            name: call.name.clone(),
            alias: alias.take(),
            args: Some(TableFunctionArgs { args: std::mem::take(&mut list.args), settings: None }),
            with_hints: Vec::new(),
            version: None,
            with_ordinality: false,
            partitions: Vec::new(),
            json_path: None,
            sample: None,
            index_hints: Vec::new(),
        };
    }
    match factor {
        TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } => {
            refuse!("TABLESAMPLE is not supported; use WHERE random() < 0.1")
        }
        TableFactor::Table {
            name,
            args,
            with_hints,
            version: None,
            with_ordinality: false,
            partitions,
            json_path: None,
            index_hints,
            ..
        } if with_hints.is_empty() && partitions.is_empty() && index_hints.is_empty() => {
            let Some(TableFunctionArgs { args, .. }) = args else { return Ok(()) };
            if !WINDOWINGS.contains(&&*name.to_string().to_lowercase()) {
                refuse!("the table function {name} is not supported; there are TUMBLE, HOP and SESSION");
            }
            *args = std::mem::take(args).into_iter().flat_map(unwrapped).collect();
            Ok(())
        }
        TableFactor::Derived { lateral: false, .. } => Ok(()),
        TableFactor::Derived { .. } | TableFactor::Function { .. } => refuse!("LATERAL is not supported"),
        TableFactor::UNNEST { .. } => refuse!("UNNEST is not supported"),
        TableFactor::MatchRecognize { .. } => refuse!("MATCH_RECOGNIZE is not supported"),
        TableFactor::Pivot { .. } => refuse!("PIVOT is not supported"),
        TableFactor::Unpivot { .. } => refuse!("UNPIVOT is not supported"),
        other => refuse!("{} is not supported in FROM", excerpt(other)),
    }
}

/// The columns in a `DESCRIPTOR(...)` or in brackets, or else the argument itself.
fn unwrapped(argument: FunctionArg) -> Vec<FunctionArg> {
    match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Tuple(columns))) => columns.into_iter().map(unnamed).collect(),
        FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Function(Function {
            name,
            args: FunctionArguments::List(list),
            ..
        }))) if name.to_string().eq_ignore_ascii_case("descriptor") => list.args,
        other => vec![other],
    }
}

fn vet_expr(expr: &mut Expr) -> Result<()> {
    use BinaryOperator as Op;
    const WHOLE: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
    match expr {
        Expr::Identifier(name) if name.value.starts_with('@') && name.quote_style.is_none() => {
            refuse!("the variable {name} is not supported")
        }
        Expr::CompoundIdentifier(names) if names.len() > 2 => refuse!("a field of a column is not supported"),
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Nested(_) | Expr::Case { .. } => {}
        Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::IsDistinctFrom(..) | Expr::IsNotDistinctFrom(..) => {}
        Expr::IsTrue(_) | Expr::IsNotTrue(_) | Expr::IsFalse(_) | Expr::IsNotFalse(_) => {}
        Expr::InList { .. } | Expr::Between { .. } | Expr::Position { .. } | Expr::Extract { .. } => {}
        Expr::Substring { substring_from: Some(_), .. } => {}
        Expr::Trim { trim_characters, .. } if trim_characters.as_ref().is_none_or(|it| it.len() == 1) => {}
        Expr::Ceil { field, .. } | Expr::Floor { field, .. } if *field == WHOLE => {}
        Expr::Like { any: false, escape_char: None, .. } | Expr::ILike { any: false, escape_char: None, .. } => {}
        Expr::Like { any: false, .. } | Expr::ILike { any: false, .. } => refuse!("ESCAPE is not supported"),
        Expr::UnaryOp { op: UnaryOperator::Not | UnaryOperator::Minus, .. } => {}
        Expr::BinaryOp { op, .. } => match op {
            Op::Plus
            | Op::Minus
            | Op::Multiply
            | Op::Divide
            | Op::DuckIntegerDivide
            | Op::Modulo
            | Op::StringConcat => {}
            Op::Eq | Op::NotEq | Op::Lt | Op::LtEq | Op::Gt | Op::GtEq | Op::And | Op::Or => {}
            _ => refuse!("the operator {op} is not supported"),
        },
        Expr::Value(literal) => match literal.value {
            Value::Number(..) | Value::SingleQuotedString(_) | Value::Boolean(_) | Value::Null => {}
            _ => refuse!("the literal {literal} is not supported"),
        },
        Expr::TypedString(typed) => drop(Type::parse(&typed.data_type)?),
        Expr::Cast {
            kind: CastKind::Cast | CastKind::TryCast | CastKind::DoubleColon,
            data_type,
            format: None,
            ..
        } => {
            Type::parse(data_type)?;
        }
        Expr::Interval(interval) if interval.last_field.is_none() && matches!(*interval.value, Expr::Value(_)) => {}
        Expr::Function(call) => vet_call(call)?,
        Expr::InSubquery { .. } | Expr::Exists { .. } | Expr::Subquery(_) | Expr::AnyOp { .. } | Expr::AllOp { .. } => {
            let what = match expr {
                Expr::InSubquery { .. } => "IN with a subquery",
                Expr::Exists { .. } => "EXISTS",
                Expr::Subquery(_) => "a subquery outside FROM",
                _ => "a comparison with ANY or ALL",
            };
            refuse!("{what} is not supported: {RETRACTS}")
        }
        other => refuse!("{} is not supported", excerpt(other)),
    }
    Ok(())
}

fn vet_call(call: &Function) -> Result<()> {
    let name = call.name.to_string().to_lowercase();
    let is_aggregate = aggregates::Function::named(&name).is_some();
    if WINDOWINGS.contains(&&*name) {
        refuse!(
            "{}() belongs in FROM, as in FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(at), INTERVAL '1' MINUTE))",
            call.name
        );
    }
    if !is_aggregate && functions::named(&name).is_none() {
        refuse!("the function {name} is not supported");
    }
    let (is_distinct, has_clauses, arguments) = match &call.args {
        FunctionArguments::List(it) => {
            (it.duplicate_treatment == Some(DuplicateTreatment::Distinct), !it.clauses.is_empty(), &it.args[..])
        }
        FunctionArguments::Subquery(_) => refuse!("a subquery outside FROM is not supported"),
        FunctionArguments::None => (false, false, &[][..]),
    };
    let is_plain = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => name == "count" && !is_distinct,
        argument => matches!(argument, FunctionArg::Unnamed(FunctionArgExpr::Expr(_))),
    };
    let others = [
        ("DISTINCT", is_distinct && name != "count"),
        ("FILTER", call.filter.is_some() && (!is_aggregate || name == "lag" || name == "row_number")),
        ("OVER", call.over.is_some() && !is_aggregate),
        ("a call without OVER", call.over.is_none() && (name == "lag" || name == "row_number")),
        ("WITHIN GROUP", !call.within_group.is_empty()),
        ("IGNORE NULLS or RESPECT NULLS", call.null_treatment.is_some()),
        ("a clause among the arguments", has_clauses || call.parameters != FunctionArguments::None),
        ("a named argument or *", !arguments.iter().all(is_plain)),
    ];
    if let Some((what, _)) = others.iter().find(|it| it.1) {
        refuse!("{what} is not supported for {name}");
    }
    if let Some(WindowType::WindowSpec(window)) = &call.over { vet_window(window) } else { Ok(()) }
}

fn excerpt(syntax: &impl ToString) -> String {
    syntax.to_string().chars().take(60).collect()
}

fn unnamed(expr: Expr) -> FunctionArg {
    FunctionArg::Unnamed(FunctionArgExpr::Expr(expr))
}

fn call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let args = arguments.into_iter().map(unnamed).collect();
    Expr::Function(Function {
        name: ObjectName::from(vec![Ident::new(name)]),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList { duplicate_treatment: None, args, clauses: Vec::new() }),
        within_group: Vec::new(),
        filter: None,
        null_treatment: None,
        over: None,
    })
}

/// How tightly it binds.
fn rank_of(op: &BinaryOperator) -> u8 {
    match op {
        BinaryOperator::Or => 0,
        BinaryOperator::And => 1,
        BinaryOperator::Plus | BinaryOperator::Minus => 3,
        BinaryOperator::Multiply | BinaryOperator::Modulo => 4,
        _ => 2,
    }
}

/// Labels an operand whose operator is below `rank`. The planner's names have no brackets, so it would give `(n + 1) * 2` and
/// `n + 1 * 2` one name, and refuse to group by both.
fn bracketed(operand: Expr, rank: u8) -> Expr {
    match operand {
        Expr::Nested(inner) => Expr::Nested(bracketed(*inner, rank).into()),
        Expr::BinaryOp { ref op, .. } if rank_of(op) < rank => {
            call(functions::LABELLED, [operand, Expr::value(Value::Null)])
        }
        other => other,
    }
}

fn respell(place: &mut Expr) {
    use BinaryOperator::{Divide, DuckIntegerDivide, StringConcat};
    let text = |text: String| Expr::value(Value::SingleQuotedString(text));
    *place = match std::mem::replace(place, Expr::value(Value::Null)) {
        Expr::BinaryOp { left, op: op @ (Divide | DuckIntegerDivide | StringConcat), right } => {
            call(&op.to_string(), [*left, *right])
        }
        Expr::BinaryOp { left, op, right } => {
            // On the right, the same rank needs brackets too, unless the order makes no difference.
            let own = rank_of(&op);
            let of_right = own + u8::from(!matches!(op, BinaryOperator::And | BinaryOperator::Or));
            Expr::BinaryOp { left: bracketed(*left, own).into(), op, right: bracketed(*right, of_right).into() }
        }
        Expr::UnaryOp { op: op @ UnaryOperator::Not, expr } => {
            Expr::UnaryOp { op, expr: bracketed(*expr, rank_of(&BinaryOperator::Eq)).into() }
        }
        // The planner would call a function that DuckDB lacks.
        Expr::Trim { trim_where: Some(TrimWhereField::Both), trim_what, expr, trim_characters } => {
            Expr::Trim { trim_where: None, trim_what, expr, trim_characters }
        }
        Expr::Position { expr, r#in } => call("strpos", [*r#in, *expr]),
        Expr::Extract { field, expr, .. } => call("date_part", [text(field.to_string().replace('\'', "")), *expr]),
        Expr::Substring { expr, substring_from, substring_for, .. } => {
            call("substring", [Some(expr), substring_from, substring_for].into_iter().flatten().map(|it| *it))
        }
        // The planner would make it a decimal.
        Expr::Value(literal) if matches!(&literal.value, Value::Number(digits, _) if digits.contains(['e', 'E'])) => {
            Expr::Cast {
                kind: CastKind::Cast,
                expr: text(literal.to_string()).into(),
                data_type: DataType::Double(ExactNumberInfo::None),
                format: None,
            }
        }
        // The planner would give `x` and `CAST(x AS DATE)` one name, and refuse to group by both.
        Expr::Cast { kind, expr, data_type, format } => Expr::Cast {
            kind,
            expr: call(functions::LABELLED, [*expr, text(data_type.to_string())]).into(),
            data_type,
            format,
        },
        Expr::Interval(mut interval) => {
            if let Expr::Value(amount) = &*interval.value
                && let Value::Number(digits, _) = &amount.value
            {
                *interval.value = text(digits.clone());
            }
            Expr::Interval(interval)
        }
        Expr::Function(mut function) => {
            if let FunctionArguments::List(list) = &mut function.args
                && let [star @ FunctionArg::Unnamed(FunctionArgExpr::Wildcard)] = &mut list.args[..]
            {
                *star = unnamed(Expr::value(Value::Number("1".into(), false)));
            }
            if let FunctionArguments::List(list) = &mut function.args
                && aggregates::Function::named(&function.name.to_string().to_lowercase()).is_some()
            {
                let Location { line, column } = function.name.span().start;
                list.args.extend([line, column].map(|it| unnamed(Expr::value(Value::Number(it.to_string(), false)))));
            }
            Expr::Function(function)
        }
        other => other,
    }
}
