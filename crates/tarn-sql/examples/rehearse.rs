//! Runs SQL jobs under injected faults, for the tests in `python/tests`. Each line of input is a list of orders in JSON, and
//! gets one line in reply.

use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io;
use tarn::testing::TestRun;
use tarn::{Error, Job};

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Order {
    /// With a seed, any step may be followed by a crash or a rollback, and each is replayed and compared.
    Start { sql: String, parallelism: u32, seed: Option<u64> },
    /// Stops, and goes on as another version.
    Restart { sql: String, parallelism: u32 },
    /// Each message has its stream, its key and its value. Then the job takes a step.
    Send(Vec<(String, String, String)>),
    /// Until the next restart, a stage fires only so many timers in a step.
    LimitTimers(u32),
    /// Closes all windows.
    End,
}

fn main() -> Result<(), Error> {
    if std::env::args().nth(1).is_some_and(|it| it == "functions") {
        println!("{}", Value::from_iter(tarn_sql::function_names()));
        return Ok(());
    }
    for line in io::stdin().lines() {
        let reply = rehearse(serde_json::from_str(&line?)?).unwrap_or_else(|error| json!({"error": error.to_string()}));
        println!("{reply}");
    }
    Ok(())
}

fn compile(sql: &str) -> Result<Job, Error> {
    Ok(tarn_sql::compile("job", sql).map_err(|refusal| refusal.show("job.sql", sql))?.job)
}

fn rehearse(orders: Vec<Order>) -> Result<Value, Error> {
    let (mut run, mut outputs) = (None::<TestRun>, BTreeMap::<String, Vec<String>>::new());
    for order in orders {
        let mut next = match (order, run) {
            (Order::Start { sql, parallelism, seed: None }, _) => TestRun::new(compile(&sql)?, parallelism)?,
            (Order::Start { sql, parallelism, seed: Some(seed) }, _) => {
                TestRun::with_faults(compile(&sql)?, parallelism, seed)?
            }
            (_, None) => return Err("the first order must start a job".into()),
            (Order::Restart { sql, parallelism }, Some(run)) => run.restart_as(compile(&sql)?, parallelism)?,
            (Order::Send(messages), Some(mut run)) => {
                for (stream, key, value) in messages {
                    if run.plan().inputs().any(|input| input == stream) {
                        run.send(&stream, Some(key.as_bytes()), value.as_bytes());
                    }
                }
                run.step().map(|()| run)?
            }
            (Order::LimitTimers(most), Some(mut run)) => {
                run.limit_timers(Some(most));
                run
            }
            (Order::End, Some(mut run)) => {
                run.end_input();
                // The end of time takes a step for each exchange, and a stage releases only so much in each.
                (0..2 * run.plan().vertices.len() + 2).try_for_each(|_| run.step()).map(|()| run)?
            }
        };
        let plan = next.plan().clone();
        for stream in plan.outputs.iter().chain(plan.tables().map(|(_, table)| &table.name)) {
            outputs.entry(stream.clone()).or_default().extend(next.take_text(stream));
        }
        run = Some(next);
    }
    let rows = run.map(|mut run| run.rows_but_timers()).transpose()?;
    Ok(json!({"outputs": outputs, "rows": rows}))
}
