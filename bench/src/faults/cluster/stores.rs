//! Kafka, etcd and S3 for a case. Servers that no case harms are started once, and shared.

use crate::rig::{Bucket, Server, sandbox};
use crate::run::Options;
use anyhow::{Result, anyhow};
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::thread;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Kafka,
    Etcd,
    S3,
}

impl Kind {
    /// The shared servers last as long as this process, and their undertakers see to the rest.
    pub fn shared(self, parent: &Path) -> Result<Arc<Server>> {
        static SHARED: [OnceLock<Result<Arc<Server>>>; 3] = [const { OnceLock::new() }; 3];
        let server = SHARED[self as usize].get_or_init(|| self.start(parent));
        server.as_ref().cloned().map_err(|error| anyhow!("{error:#}"))
    }

    fn start(self, parent: &Path) -> Result<Arc<Server>> {
        Ok(Arc::new(match self {
            Kind::Kafka => Server::start("kafka", 3, sandbox::KAFKA, parent)?,
            Kind::Etcd => Server::start("etcd", 3, sandbox::ETCD, parent)?,
            Kind::S3 => Server::start("s3", 1, sandbox::S3, parent)?,
        }))
    }
}

pub struct Stores {
    pub kafka: Arc<Server>,
    pub etcd: Arc<Server>,
    pub s3: Arc<Server>,
    pub bucket: Bucket,
}

impl Stores {
    pub fn start(own: &[Kind], parent: &Path) -> Result<Stores> {
        let get = |kind: Kind| if own.contains(&kind) { kind.start(parent) } else { kind.shared(parent) };
        let [kafka, etcd, s3] = thread::scope(|scope| {
            let starting = [Kind::Kafka, Kind::Etcd, Kind::S3].map(|kind| scope.spawn(move || get(kind)));
            starting.map(|thread| thread.join().expect("starting a server does not panic"))
        });
        let (kafka, etcd, s3) = (kafka?, etcd?, s3?);
        Ok(Stores { bucket: Bucket::create(&s3)?, kafka, etcd, s3 })
    }

    pub fn configure(&self, options: &mut Options) {
        use_kafka(options, &self.kafka);
        use_etcd(options, &self.etcd);
        use_bucket(options, &self.bucket);
    }
}

pub fn use_kafka(options: &mut Options, kafka: &Server) {
    options.kafka = Some(Some(kafka.endpoints.clone()));
}

pub fn use_etcd(options: &mut Options, etcd: &Server) {
    options.engine.extra_flags.push(format!("--etcd={}", etcd.endpoints));
}

pub fn use_bucket(options: &mut Options, bucket: &Bucket) {
    options.engine.extra_flags.push(format!("--checkpoints={}", bucket.url()));
    options.engine.variables.extend(bucket.variables());
}
