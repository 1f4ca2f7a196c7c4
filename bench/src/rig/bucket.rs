//! A bucket of the object store, as its owner could tamper with it.

use super::servers::Server;
use crate::transport::agent;
use anyhow::{Result, ensure};
use std::time::Duration;

/// The server wants requests signed, but believes any signature.
const SIGNATURE: &str =
    "AWS4-HMAC-SHA256 Credential=bench/20260101/us-east-1/s3/aws4_request, SignedHeaders=host, Signature=0";

/// A bucket of one run's own.
pub struct Bucket {
    name: String,
    endpoint: String,
}

impl Bucket {
    /// Makes a new one.
    pub fn create(s3: &Server) -> Result<Bucket> {
        let name = format!("bench-{:08x}", rand::random::<u32>());
        let bucket = Bucket { name, endpoint: format!("http://{}", s3.endpoints) };
        bucket.put("", &[])?;
        Ok(bucket)
    }

    /// What to give as `--checkpoints`.
    pub fn url(&self) -> String {
        format!("s3://{}/checkpoints", self.name)
    }

    /// What a process needs in its environment to find it.
    pub fn variables(&self) -> Vec<(&'static str, String)> {
        let any = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].map(|name| (name, "bench".to_owned()));
        [("AWS_ENDPOINT", self.endpoint.clone()), ("AWS_REGION", "us-east-1".to_owned())]
            .into_iter()
            .chain(any)
            .collect()
    }

    /// Each object's key and size.
    pub fn list(&self) -> Result<Vec<(String, u64)>> {
        let listing = String::from_utf8(self.get("?list-type=2&max-keys=100000")?)?;
        let field =
            |object: &str, tag: &str| Some(object.split_once(&format!("<{tag}>"))?.1.split_once('<')?.0.to_owned());
        let object = |object| Some((field(object, "Key")?, field(object, "Size")?.parse().ok()?));
        Ok(listing.split("<Contents>").filter_map(object).collect())
    }

    /// An object's contents.
    pub fn get(&self, key: &str) -> Result<Vec<u8>> {
        self.call("GET", key, &[])
    }

    /// Makes or replaces an object.
    pub fn put(&self, key: &str, contents: &[u8]) -> Result<()> {
        self.call("PUT", key, contents).map(drop)
    }

    /// Removes an object.
    pub fn delete(&self, key: &str) -> Result<()> {
        self.call("DELETE", key, &[]).map(drop)
    }

    fn call(&self, method: &str, key: &str, body: &[u8]) -> Result<Vec<u8>> {
        let url = format!("{}/{}/{key}", self.endpoint, self.name);
        let request = ureq::http::Request::builder().method(method).uri(&url).header("Authorization", SIGNATURE);
        let request = request.header("Content-Type", "application/octet-stream").body(body)?;
        let mut response = agent(Some(Duration::from_secs(60))).run(request)?;
        ensure!(response.status().is_success(), "{method} {url} gave {}", response.status());
        Ok(response.body_mut().with_config().limit(1 << 30).read_to_vec()?)
    }
}
