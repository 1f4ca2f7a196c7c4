//! Bringing a run up, as far as a warm engine under its load.

use super::narrator::Narrator;
use super::{Options, Run, Sink};
use crate::contract::Stream;
use crate::load::Load;
use crate::reader::Reader;
use crate::rig::{Engine, RiskService, Server, sandbox};
use crate::transport::{Http, Kafka, Transport};
use crate::workload::Workload;
use anyhow::{Context, Result};
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Kafka deletes only whole segments.
const SEGMENT_MS: &str = "10000";

/// A run's own topics, and its own broker unless it was lent some.
pub struct Topics {
    kafka: Arc<Kafka>,
    transport: Arc<dyn Transport>,
    brokers: String,
    prefix: String,
    server: Option<Server>,
}

impl Topics {
    fn create(lent_brokers: Option<&str>, options: &Options, folder: &Path) -> Result<Topics> {
        let (brokers, server) = match lent_brokers {
            Some(brokers) => (brokers.to_owned(), None),
            None => {
                Server::start("kafka", 1, Ipv4Addr::LOCALHOST, folder).map(|it| (it.endpoints.clone(), Some(it)))?
            }
        };
        let prefix = format!("bench-{:08x}-", rand::random::<u32>());
        let kafka = Kafka::new(&brokers, &prefix);
        let kafka = Arc::new(if options.sink == Some(Sink::Idempotent) { kafka.reading_uncommitted() } else { kafka });
        if let Some(staging) = &options.staging {
            return Ok(Topics { transport: staging.set_up(&kafka)?, kafka, brokers, prefix, server });
        }
        let retention_ms = options.input_retention.map(|time| time.as_millis().to_string());
        for stream in Stream::ALL {
            let settings = match &retention_ms {
                Some(ms) if stream == Stream::Payments => &[("retention.ms", ms.as_str()), ("segment.ms", SEGMENT_MS)],
                _ => &[][..],
            };
            kafka.create_topics_with(&[stream.name()], options.engine.parallelism(), settings)?;
        }
        Ok(Topics { transport: kafka.clone(), kafka, brokers, prefix, server })
    }
}

impl Drop for Topics {
    fn drop(&mut self) {
        if self.server.is_none() {
            _ = self.kafka.delete_topics(&Stream::ALL.map(Stream::name));
        }
    }
}

impl Run {
    /// The run's topics, if it goes through Kafka.
    pub fn kafka(&self) -> Result<Arc<Kafka>> {
        Ok(self.topics.as_ref().context("this run does not go through Kafka")?.kafka.clone())
    }

    pub(super) fn start(name: &str, options: &Options, folder: &Path) -> Result<Run> {
        let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let mut workload = Workload::new(seed, &options.shape)?;
        let narrator = Narrator::new(name, options.progress);
        let mut engine_options = options.engine.clone();
        let (workers, parallelism) = (engine_options.workers(), engine_options.parallelism());
        narrator.say(format_args!("starting Kestrel on {workers} workers, at parallelism {parallelism}"));

        let risk = RiskService::start(
            options.program.as_deref(),
            if options.engine.is_cluster { sandbox::CLIENTS } else { Ipv4Addr::LOCALHOST },
            folder,
        )?;
        let topics = options.kafka.as_ref().map(|lent| Topics::create(lent.as_deref(), options, folder));
        let topics = topics.transpose()?;
        engine_options.extra_flags.extend(topics.iter().flat_map(|topics| options.kafka_flags(&topics.brokers)));
        let job = options.kestrel(&risk.address, topics.as_ref().map(|topics| topics.prefix.as_str()));
        let cards = options.import_cards.then(|| folder.join("cards"));
        if let Some(cards) = &cards {
            workload.assume_earlier_payments();
            workload
                .write_cards(cards, options.parameters.profile_bytes, 1, |_| true)
                .context("cannot write the cards")?;
            engine_options.extra_flags.extend(Workload::import_flags(cards));
            narrator.say(format_args!("{} cards are written, for it to import", options.shape.cards));
        }
        let (began, engine) = (Instant::now(), Engine::start(&engine_options, &job, folder)?);
        let start_time = began.elapsed();
        cards.map(std::fs::remove_dir_all).transpose()?;
        narrator.say(format_args!("it is running, at {}", engine.url));

        let transport: Arc<dyn Transport> = match &topics {
            Some(topics) => topics.transport.clone(),
            None => Arc::new(Http::new(&engine.url)),
        };
        Ok(Run {
            options: options.clone(),
            engine,
            risk,
            seed,
            load: Load::start(&*transport, workload, options.lanes())?,
            verdicts: Arc::new(Reader::start(&transport, Stream::Verdicts)?),
            rejects: Reader::start(&transport, Stream::Rejects)?,
            transport,
            narrator,
            faults: Vec::new(),
            disturbances: Vec::new(),
            notes: Vec::new(),
            figures: Default::default(),
            start_time,
            first: Default::default(),
            is_over: false,
            topics,
        })
    }

    pub(super) fn warm_up(&mut self) -> Result<()> {
        self.narrator.follow(self.verdicts.clone());
        if let Some(rate) = self.options.preload.filter(|_| !self.options.import_cards) {
            let cards = self.options.shape.cards;
            self.say(format_args!("loading {cards} cards, at {rate} a second"));
            self.disturb(|run| {
                run.load.reschedule(|workload, now_us| workload.preload(now_us, rate));
                run.hold(Duration::from_secs(cards / rate + 1))?;
                run.await_answers()
            })?;
        }
        self.say(format_args!("sending {} payments a second", self.options.rate()));
        self.set_rate(self.options.rate());
        match self.options.engine.flink {
            // A JVM is slow until it has compiled its code.
            Some(_) => self.disturb(|run| run.hold(run.options.warm_up)),
            None => self.hold(self.options.warm_up),
        }
    }
}
