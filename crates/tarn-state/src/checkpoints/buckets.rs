//! Stores that are buckets: S3's, Google's and Azure's.

use super::absences::Confirming;
use super::connections::ByPriority;
use super::unfinished::UnfinishedUploads;
use super::{Checkpoints, refusal, root_under};
use crate::error::Result;
use object_store::aws::AmazonS3Builder;
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::path::Path as ObjectPath;
use object_store::{ObjectStore, RetryConfig};
use std::sync::Arc;
use std::time::Duration;

/// Each pause is drawn at random, up to `base` times the last. With the library's base of 2 they would hardly grow.
const PATIENT_RETRIES: RetryConfig = RetryConfig {
    backoff: object_store::BackoffConfig {
        init_backoff: Duration::from_millis(100),
        max_backoff: Duration::from_secs(4),
        base: 4.0,
    },
    max_retries: 100,
    retry_timeout: Duration::from_secs(60),
};

/// The caller retries for as long as it makes sense, so give up early and let it say what is wrong.
fn quick_retries() -> RetryConfig {
    RetryConfig { max_retries: 3, retry_timeout: Duration::from_secs(10), ..RetryConfig::default() }
}

/// `SCHEME://bucket/prefix`, or `http://server/bucket/prefix`.
struct Address<'a> {
    url: &'a str,
    endpoint: Option<&'a str>,
    bucket: &'a str,
    prefix: &'a str,
}

impl<'a> Address<'a> {
    fn parse(url: &'a str) -> Result<Address<'a>> {
        let split = |text: &'a str| text.split_once('/').unwrap_or((text, ""));
        let (scheme, mut place) = url.split_once("://").unwrap_or_default();
        let endpoint = matches!(scheme, "http" | "https").then(|| {
            place = split(place).1;
            url[..url.len() - place.len()].trim_end_matches('/')
        });
        match split(place) {
            ("", _) => Err(refusal(url, "it names no bucket")),
            (bucket, prefix) => Ok(Address { url, endpoint, bucket, prefix }),
        }
    }

    /// `build` makes a client that retries so.
    fn open<Store: ObjectStore>(
        &self,
        job: &str,
        instance: u64,
        build: impl Fn(RetryConfig) -> object_store::Result<Store>,
    ) -> Result<Checkpoints> {
        let Address { url, prefix, .. } = *self;
        let [store, patient] =
            [quick_retries(), PATIENT_RETRIES].map(|it| build(it).map(Confirming).map_err(|error| refusal(url, error)));
        let root = root_under(ObjectPath::parse(prefix).map_err(|error| refusal(url, error))?, job, instance);
        let origin = format!("{}/", url[..url.len() - prefix.len()].trim_end_matches('/'));
        Ok(Checkpoints { patient_store: Arc::new(patient?), ..Checkpoints::on(store?, &origin, root, None) })
    }
}

impl Checkpoints {
    /// As [`new`](Checkpoints::new), with S3's settings given instead of read from variables.
    pub fn with_s3_settings(url: &str, job: &str, instance: u64, s3: AmazonS3Builder) -> Result<Checkpoints> {
        let address = Address::parse(url)?;
        let s3 = address.endpoint.into_iter().fold(s3, AmazonS3Builder::with_endpoint);
        let s3 = s3.with_bucket_name(address.bucket).with_allow_http(true).with_retry(quick_retries());
        let s3 = s3.with_http_connector(ByPriority);
        let credentials = s3.clone().build().map_err(|error| refusal(url, error))?.credentials().clone();
        let s3 = s3.with_credentials(credentials).with_retry(PATIENT_RETRIES);
        let store = address.open(job, instance, |retries| s3.clone().with_retry(retries).build())?;
        let unfinished = UnfinishedUploads::new(s3).map_err(|error| refusal(url, error))?;
        Ok(Checkpoints { unfinished: Some(unfinished.into()), ..store })
    }

    /// The same for Google Cloud Storage.
    pub fn with_google_settings(
        url: &str,
        job: &str,
        instance: u64,
        google: GoogleCloudStorageBuilder,
    ) -> Result<Checkpoints> {
        let address = Address::parse(url)?;
        let google = google.with_http_connector(ByPriority);
        address
            .open(job, instance, |retries| google.clone().with_bucket_name(address.bucket).with_retry(retries).build())
    }

    /// The same for Azure Blob Storage.
    pub fn with_azure_settings(
        url: &str,
        job: &str,
        instance: u64,
        azure: MicrosoftAzureBuilder,
    ) -> Result<Checkpoints> {
        let address = Address::parse(url)?;
        let azure = azure.with_http_connector(ByPriority);
        address.open(job, instance, |retries| {
            azure.clone().with_container_name(address.bucket).with_retry(retries).build()
        })
    }
}
