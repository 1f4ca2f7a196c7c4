//! Aborting the multipart uploads that their writers have left. S3 keeps their pieces for ever, and lists them apart.
//!
//! `object_store` can abort an upload but cannot list them, so it only signs that request, and lends its HTTP client.

use super::connections::ByPriority;
use super::unavailable;
use crate::error::{Error, Result};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
use object_store::client::{HttpClient, HttpConnector, HttpRequest, HttpRequestBody};
use object_store::multipart::MultipartStore;
use object_store::path::Path as ObjectPath;
use object_store::signer::{Method, SignedUrlOptions, Signer};
use object_store::{ClientOptions, StaticCredentialProvider};
use serde::Deserialize;
use std::fmt::Display;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// As long as S3 lets a client's clock be behind its own.
const SIGNATURE_LIFE: Duration = Duration::from_secs(15 * 60);
/// Between the tries of a listing that a busy store refuses. After those, the next pruning tries again.
const PAUSES_MS: [u64; 6] = [100, 200, 400, 800, 1600, 3200];

/// The unfinished uploads of one bucket.
#[derive(Debug)]
pub(super) struct UnfinishedUploads {
    s3: AmazonS3,
    http: HttpClient,
    is_anonymous: bool,
}

/// S3's answer to `ListMultipartUploads`.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    #[serde(default, rename = "Upload")]
    uploads: Vec<Upload>,
    is_truncated: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Upload {
    key: String,
    upload_id: String,
}

/// The rest of a refusal may quote the request, with its session token.
#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Refusal {
    code: String,
}

/// Keeps the HTTP client that a store is built with, which has the user's proxy, certificates and timeouts.
#[derive(Clone, Debug, Default)]
struct KeptClient(Arc<OnceLock<HttpClient>>);

impl HttpConnector for KeptClient {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        ByPriority.connect(options).inspect(|client| _ = self.0.set(client.clone()))
    }
}

impl UnfinishedUploads {
    /// `settings` must have their credentials, so that the only client that is made is the bucket's.
    pub fn new(mut settings: AmazonS3Builder) -> object_store::Result<UnfinishedUploads> {
        let skips_signature = settings.get_config_value(&AmazonS3ConfigKey::SkipSignature).unwrap_or_default();
        let is_anonymous = ["1", "true", "on", "yes", "y"].contains(&&*skips_signature.to_lowercase());
        if is_anonymous {
            // The library gives a bucket's URL only with a signature, and would go looking for keys.
            let blank = AwsCredential { key_id: String::new(), secret_key: String::new(), token: None };
            settings = settings.with_credentials(Arc::new(StaticCredentialProvider::new(blank)));
        }
        let kept = KeptClient::default();
        let s3 = settings.with_http_connector(kept.clone()).build()?;
        Ok(UnfinishedUploads { s3, http: kept.0.get().expect("a store has a client").clone(), is_anonymous })
    }

    /// Aborts the uploads of those objects under `folder` whose names are unused.
    pub async fn abort(&self, folder: &ObjectPath, is_unused: impl Fn(&str) -> bool) -> Result<()> {
        for Upload { key, upload_id } in self.list(folder).await? {
            let Ok(object) = ObjectPath::parse(key) else { continue };
            if object.as_ref().strip_prefix(&format!("{folder}/")).is_some_and(&is_unused) {
                match self.s3.abort_multipart(&object, &upload_id).await {
                    Ok(()) | Err(object_store::Error::NotFound { .. }) => {}
                    Err(error) => return Err(failure("abort an unfinished upload", "s3:AbortMultipartUpload", error)),
                }
            }
        }
        Ok(())
    }

    /// Gives the uploads under `folder`, and perhaps others. It starts at the folder instead of asking for it as a
    /// prefix, which MinIO would take for a whole name.
    async fn list(&self, folder: &ObjectPath) -> Result<Vec<Upload>> {
        let (prefix, mut uploads) = (format!("{folder}/"), Vec::<Upload>::new());
        loop {
            let query = match uploads.last() {
                None => vec![("uploads", ""), ("key-marker", &prefix)],
                Some(last) => vec![("uploads", ""), ("key-marker", &last.key), ("upload-id-marker", &last.upload_id)],
            };
            let page = self.read_page(query).await?;
            let is_last = !page.is_truncated || !page.uploads.last().is_some_and(|last| last.key.starts_with(&prefix));
            uploads.extend(page.uploads);
            if is_last {
                return Ok(uploads);
            }
        }
    }

    async fn read_page(&self, query: Vec<(&str, &str)>) -> Result<Page> {
        let failed = |why: &dyn Display| failure("list unfinished uploads", "s3:ListBucketMultipartUploads", why);
        let (bucket, options) = (ObjectPath::default(), SignedUrlOptions::new().with_query(query.clone()));
        let mut url =
            self.s3.signed_url_opts(Method::GET, &bucket, SIGNATURE_LIFE, &options).await.map_err(unavailable)?;
        if self.is_anonymous {
            url.query_pairs_mut().clear().extend_pairs(query);
        }
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.uri_mut() = url.as_str().parse().map_err(|error| failed(&error))?;
        let mut pauses = PAUSES_MS.map(Duration::from_millis).into_iter();
        let (head, body) = loop {
            let answer = self.http.execute(request.clone()).await.map_err(|error| failed(&error))?;
            match pauses.next() {
                Some(pause) if answer.status().is_server_error() => tokio::time::sleep(pause).await,
                _ => break answer.into_parts(),
            }
        };
        let body = body.bytes().await.map_err(|error| failed(&error))?;
        if !head.status.is_success() {
            let Refusal { code } = quick_xml::de::from_reader(&*body).unwrap_or_default();
            return Err(failed(&format!("{} {code}", head.status)));
        }
        quick_xml::de::from_reader(&*body).map_err(|error| failed(&error))
    }
}

fn failure(what: &str, right: &str, why: impl Display) -> Error {
    Error::Unavailable(format!("cannot {what}, which needs the right {right}: {why}"))
}
