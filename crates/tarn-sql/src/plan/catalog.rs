//! The tables, views and functions that DataFusion's planner may refer to.
//!
//! The planner is only told each function's name and roughly its type. [`crate::expression`] checks the calls.

use super::aggregates;
use crate::expression::functions;
use crate::refusal::Result;
use crate::syntax::WINDOWINGS;
use crate::types::{BIGINT, Type};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion_common::config::ConfigOptions;
use datafusion_common::{DataFusionError, Diagnostic, ScalarValue, Span, TableReference, internal_err, plan_err};
use datafusion_expr::function::AccumulatorArgs;
use datafusion_expr::logical_plan::builder::LogicalTableSource;
use datafusion_expr::planner::{
    ContextProvider, PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, ColumnarValue, Expr, HigherOrderUDF, LogicalPlan, LogicalPlanBuilder,
    ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TableSource, TypeSignature, Volatility, WindowUDF, lit,
};
use datafusion_sql::planner::{NullOrdering, ParserOptions, SqlToRel};
use datafusion_sql::sqlparser::ast::{
    self, FunctionArg, FunctionArgExpr, ObjectName, Query, Spanned, Statement, TableFactor,
};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The columns that a windowing function adds. The first is planned as a call of that function.
pub const WINDOW_COLUMNS: [&str; 3] = ["window_start", "window_end", "window_time"];

pub struct Catalog {
    schemas: BTreeMap<String, Arc<LogicalTableSource>>,
    options: ConfigOptions,
    planners: [Arc<dyn RelationPlanner>; 1],
}

impl Catalog {
    pub fn new() -> Catalog {
        Catalog { schemas: BTreeMap::new(), options: ConfigOptions::default(), planners: [Arc::new(Windowing)] }
    }

    pub fn add(&mut self, name: &str, columns: impl Iterator<Item = (String, Type)>) {
        let schema = Schema::new(Vec::from_iter(columns.map(|(name, kind)| Field::new(name, kind.arrow(), true))));
        self.schemas.insert(name.to_owned(), Arc::new(LogicalTableSource::new(schema.into())));
    }

    pub fn plan(&self, query: Box<Query>) -> Result<LogicalPlan> {
        let options = ParserOptions::new()
            .with_parse_float_as_decimal(true)
            .with_collect_spans(true)
            .with_map_string_types_to_utf8view(false)
            .with_default_null_ordering(NullOrdering::NullsLast);
        Ok(SqlToRel::new_with_options(self, options).sql_statement_to_plan(Statement::Query(query))?)
    }
}

impl ContextProvider for Catalog {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>, DataFusionError> {
        match self.schemas.get(name.table()).filter(|_| name.schema().is_none()) {
            Some(source) => Ok(source.clone()),
            None => plan_err!("there is no table or view {name}"),
        }
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        &self.planners
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        functions::named(name).map(|it| Arc::new(ScalarUDF::from(Declared::new(name, it.result()))))
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        aggregates::Function::named(name).map(|it| Arc::new(AggregateUDF::from(Declared::new(name, it.result()))))
    }

    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_window_meta(&self, _: &str) -> Option<Arc<WindowUDF>> {
        None
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        &self.options
    }

    fn udf_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udaf_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udwf_names(&self) -> Vec<String> {
        Vec::new()
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Declared {
    name: String,
    /// Or else it gives what its last arguments have in common.
    result: Option<Type>,
    signature: Signature,
}

impl Declared {
    fn new(name: &str, result: Option<Type>) -> Declared {
        let volatility = if name == "random" { Volatility::Volatile } else { Volatility::Immutable };
        let signature = Signature::one_of(vec![TypeSignature::Nullary, TypeSignature::VariadicAny], volatility);
        Declared { name: name.to_owned(), result, signature }
    }

    fn result(&self, arguments: &[DataType]) -> DataType {
        let mut kinds = arguments.iter().filter_map(Type::of);
        let common = match &*self.name {
            name if aggregates::Function::named(name).is_some() => kinds.next(),
            "if" => kinds.skip(1).reduce(|one, other| one.common(other).unwrap_or(one)),
            _ => kinds.reduce(|one, other| one.common(other).unwrap_or(one)),
        };
        self.result.or(common).unwrap_or(BIGINT).arrow()
    }
}

impl ScalarUDFImpl for Declared {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType, DataFusionError> {
        Ok(self.result(arguments))
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue, DataFusionError> {
        internal_err!("{} is only declared", self.name)
    }
}

impl AggregateUDFImpl for Declared {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType, DataFusionError> {
        Ok(self.result(arguments))
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>, DataFusionError> {
        internal_err!("{} is only declared", self.name)
    }
}

/// Plans `TUMBLE(t, ...)` and its kin as the columns of `t`, and then the [`WINDOW_COLUMNS`].
#[derive(Debug)]
struct Windowing;

impl RelationPlanner for Windowing {
    fn plan_relation(
        &self,
        mut factor: TableFactor,
        cx: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning, DataFusionError> {
        let span = Span::try_from_sqlparser_span(factor.span());
        let TableFactor::Table { name, alias, args: arguments @ Some(_), .. } = &mut factor else {
            return Ok(RelationPlanning::Original(factor.into()));
        };
        let function = name.to_string().to_lowercase();
        assert!(WINDOWINGS.contains(&&*function), "other table functions have been refused");
        let plain =
            |argument| if let FunctionArg::Unnamed(FunctionArgExpr::Expr(it)) = argument { Some(it) } else { None };
        let arguments: Option<Vec<_>> = arguments.take().into_iter().flat_map(|it| it.args).map(plain).collect();
        let Some([ast::Expr::Identifier(table), arguments @ ..]) = arguments.as_deref() else {
            let reason = format!("{name} takes the name of a table or a view, and then arguments without names");
            return Err(DataFusionError::Plan(reason.clone()).with_diagnostic(Diagnostic::new_error(reason, span)));
        };
        let alias = alias.take();
        *name = ObjectName::from(vec![table.clone()]);
        let input = cx.plan(factor)?;
        let arguments =
            arguments.iter().map(|it| cx.sql_to_expr(it.clone(), input.schema())).collect::<Result<_, _>>()?;
        let call = ScalarUDF::from(Declared::new(&function, Some(Type::Timestamp))).call(arguments);
        let qualifier = input.schema().iter().find_map(|(qualifier, _)| qualifier.cloned());
        let unknown = || lit(ScalarValue::TimestampMicrosecond(None, None));
        let added = [call, unknown(), unknown()]
            .into_iter()
            .zip(WINDOW_COLUMNS)
            .map(|(it, name)| it.alias_qualified(qualifier.clone(), name));
        // Those of an earlier window give way.
        let own =
            input.schema().columns().into_iter().filter(|it| !WINDOW_COLUMNS.contains(&it.name())).map(Expr::Column);
        let plan = LogicalPlanBuilder::from(input).project(own.chain(added))?.build()?;
        Ok(RelationPlanning::Planned(PlannedRelation::new(plan, alias).into()))
    }
}
