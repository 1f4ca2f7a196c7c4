//! Compiles a file of SQL onto Tarn's stages. `docs/sql.md` says what the language has.
//!
//! | module | job |
//! | --- | --- |
//! | `syntax` | Has DataFusion's parser read the statements, and refuses what the oracle does not cover |
//! | `plan` | Has DataFusion plan each query, and turns the plan's operators into stages |
//! | `expression` | Gives expressions their types, and has DataFusion evaluate them for a step's rows at once |
//! | `rows` | The one type of record, and its ways to JSON and to Arrow |
//! | `succession` | Refuses a new version that would misread state, or lose rows that wait |

mod expression;
mod meaning;
mod plan;
mod refusal;
mod rows;
mod succession;
mod syntax;
mod types;

pub use refusal::Refusal;

/// A chain of operators or of `UNION ALL` is as deep as it is long, and the parser and the planner recurse over it.
const STACK_BYTES: usize = 1 << 29;

/// What a file comes to.
pub struct Compiled {
    /// The job.
    pub job: tarn::Job,
    /// Each stage that keeps state, with what it keeps and for how long, in words.
    pub kept: Vec<(String, String)>,
    /// Tells this file from any other that differs in more than comments and layout.
    pub digest: u64,
}

/// Compiles `text` into a job, which has this `name` unless it sets another.
pub fn compile(name: &str, text: &str) -> Result<Compiled, Refusal> {
    stacker::grow(STACK_BYTES, || compile_here(name, text))
}

fn compile_here(name: &str, text: &str) -> Result<Compiled, Refusal> {
    let mut script = syntax::Script::parse(text)?;
    let mut compiler = plan::Compiler::new(name);
    script.statements.sort_by_key(|(_, it)| !matches!(it, syntax::Statement::Set { .. }));
    for (start, statement) in script.statements {
        compiler.add(statement).map_err(|refusal| refusal.at(start))?;
    }
    let (job, kept) = compiler.finish()?;
    Ok(Compiled { job, kept: kept.into_iter().map(|it| (it.stage, it.words)).collect(), digest: script.digest.stored })
}

/// The names of all functions, for the oracle to check that it covers them.
#[doc(hidden)]
pub fn function_names() -> impl Iterator<Item = &'static str> {
    let all = expression::functions::ALL
        .iter()
        .flat_map(|it| it.names)
        .copied()
        .chain(plan::aggregates::NAMES.iter().map(|it| it.0));
    all.filter(|name| !name.contains(' '))
}
