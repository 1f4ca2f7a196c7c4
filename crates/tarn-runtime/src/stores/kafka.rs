//! The stores of a job whose streams and ledger are in Kafka.

use super::{Claims, Stores};
use crate::settings::Settings;
use anyhow::Result;
use std::collections::BTreeMap;
use std::sync::Arc;
use tarn_connectors::kafka::{Kafka, Options};
use tarn_connectors::{Exchange, JobIdentity, LetterWriter, MainSink, TokenProvider};
use tarn_protocol::{Epoch, TaskId};

pub(super) fn stores(
    settings: &Settings,
    brokers: &str,
    job: JobIdentity,
    generation: Epoch,
    letter_writers: BTreeMap<TaskId, LetterWriter>,
    main_sink: Option<MainSink>,
    tokens: Option<TokenProvider>,
) -> Result<Stores> {
    let kafka = Kafka::new(options(settings, brokers, tokens)?, job)?;
    let kafka = Arc::new(kafka.in_generation(generation).with_dead_letters(letter_writers).with_main_sink(main_sink));
    let claims = Claims { streams: Some(kafka.clone()), tables: None };
    Ok(Stores { input: kafka.clone(), output: kafka.clone(), ledger: kafka.clone(), claims, kafka: Some(kafka) })
}

pub(super) fn exchange(
    settings: &Settings,
    brokers: &str,
    job: JobIdentity,
    tokens: Option<TokenProvider>,
) -> Result<Arc<dyn Exchange>> {
    Ok(Arc::new(Kafka::new(options(settings, brokers, tokens)?, job)?))
}

pub(super) fn is_transactional(settings: &Settings, brokers: &str, tokens: Option<TokenProvider>) -> Result<bool> {
    Ok(options(settings, brokers, tokens)?.is_transactional)
}

fn options(settings: &Settings, brokers: &str, tokens: Option<TokenProvider>) -> Result<Options> {
    let options = settings.kafka_options.iter().map(|option| (option.key.as_str(), option.value.as_str()));
    Ok(Options::with_token_provider(brokers, options, tokens)?)
}
