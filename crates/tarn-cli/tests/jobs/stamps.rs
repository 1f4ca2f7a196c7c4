//! A job that reads and writes Avro within envelopes.

use std::process::ExitCode;
use tarn::format::{Avro, Envelope, SchemaRegistry, WithMetadata};
use tarn::{Job, NoArguments};

fn main() -> ExitCode {
    tarn::try_main(|NoArguments| {
        let (job, numbers) = (Job::new("stamps"), Avro::new(&SchemaRegistry::from_env()?, r#""long""#)?);
        job.source("read", "numbers", WithMetadata(numbers.clone()))
            .map("stamp", |it: Envelope<i64>, _| {
                let offset = it.offset as i64;
                it.map(|number| number + offset)
            })
            .sink("stamped", WithMetadata(numbers));
        Ok(job)
    })
}
