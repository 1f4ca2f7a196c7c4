//! As much of S3's protocol as checkpoints use, for one bucket.

use bytes::Bytes;
use hyper::Response;
use hyper::header::{CONTENT_LENGTH, CONTENT_RANGE, ETAG, IF_NONE_MATCH, LAST_MODIFIED, RANGE};
use hyper::http::request::Parts;
use std::collections::{BTreeMap, HashMap};

/// Every object has the same age, so none seems to have been tampered with. Headers and listings spell it differently.
const WRITTEN_AT: (&str, &str) = ("Thu, 01 Jan 2026 00:00:00 GMT", "2026-01-01T00:00:00.000Z");

#[derive(Default)]
pub(super) struct Objects {
    /// Each with its tag.
    stored: BTreeMap<String, (Bytes, u64)>,
    /// The pieces of each unfinished upload.
    uploads: HashMap<String, BTreeMap<u32, Bytes>>,
    last_number: u64,
}

impl Objects {
    pub fn answer(&mut self, request: &Parts, body: Bytes) -> Response<Bytes> {
        let key = decode(request.uri.path().splitn(3, '/').nth(2).unwrap_or_default());
        let pairs = request.uri.query().unwrap_or_default().split('&').map(|it| it.split_once('=').unwrap_or((it, "")));
        let query: HashMap<_, _> = pairs.map(|(name, value)| (name, decode(value))).collect();
        self.last_number += 1;
        match (request.method.as_str(), query.get("uploadId")) {
            ("GET", _) if query.contains_key("uploads") => xml("<IsTruncated>false</IsTruncated>".to_owned()),
            ("GET", _) if key.is_empty() => self.list(query.get("prefix").map_or("", String::as_str)),
            ("GET" | "HEAD", _) => self.read(&key, request),
            ("POST", None) if query.contains_key("delete") => self.delete_all(&String::from_utf8_lossy(&body)),
            ("POST", None) => {
                self.uploads.insert(self.last_number.to_string(), BTreeMap::new());
                xml(format!("<UploadId>{}</UploadId>", self.last_number))
            }
            ("PUT", Some(id)) if let Some(pieces) = self.uploads.get_mut(id) => {
                pieces.insert(query["partNumber"].parse().unwrap_or(0), body);
                tagged(self.last_number)
            }
            ("POST", Some(id)) if let Some(pieces) = self.uploads.remove(id) => {
                self.stored.insert(key, (Vec::from_iter(pieces.into_values()).concat().into(), self.last_number));
                xml(format!("<ETag>{}</ETag>", self.last_number))
            }
            ("DELETE", Some(id)) if self.uploads.remove(id).is_some() => Response::default(),
            (_, Some(_)) => refusal(404, "NoSuchUpload"),
            ("PUT", _) if request.headers.contains_key(IF_NONE_MATCH) && self.stored.contains_key(&key) => {
                refusal(412, "PreconditionFailed")
            }
            ("PUT", _) => {
                self.stored.insert(key, (body, self.last_number));
                tagged(self.last_number)
            }
            _ => refusal(501, "NotImplemented"),
        }
    }

    fn read(&self, key: &str, request: &Parts) -> Response<Bytes> {
        let Some((bytes, tag)) = self.stored.get(key) else { return refusal(404, "NoSuchKey") };
        let range = request.headers.get(RANGE).and_then(|range| {
            let (first, last) = range.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
            Some(first.parse().ok()?..last.parse().map_or(bytes.len(), |last: usize| bytes.len().min(last + 1)))
        });
        let response = Response::builder().header(ETAG, *tag).header(LAST_MODIFIED, WRITTEN_AT.0);
        let response = match range {
            None => response.header(CONTENT_LENGTH, bytes.len()).body(bytes.clone()),
            Some(range) if range.is_empty() => return refusal(416, "InvalidRange"),
            Some(range) => {
                let place = format!("bytes {}-{}/{}", range.start, range.end - 1, bytes.len());
                response.status(206).header(CONTENT_RANGE, place).body(bytes.slice(range))
            }
        };
        response.expect("the headers are plain")
    }

    fn list(&self, prefix: &str) -> Response<Bytes> {
        let found = self.stored.range(prefix.to_owned()..).take_while(|(key, _)| key.starts_with(prefix));
        let rows = found.map(|(key, (bytes, tag))| {
            let (size, time) = (bytes.len(), WRITTEN_AT.1);
            format!("<Contents><Key>{key}</Key><Size>{size}</Size><LastModified>{time}</LastModified><ETag>{tag}</ETag></Contents>")
        });
        xml(rows.collect())
    }

    fn delete_all(&mut self, request: &str) -> Response<Bytes> {
        let keys = request.split("<Key>").filter_map(|rest| Some(rest.split_once("</Key>")?.0));
        let delete = |key: &str| {
            self.stored.remove(key);
            format!("<Deleted><Key>{key}</Key></Deleted>")
        };
        xml(keys.map(delete).collect())
    }
}

fn xml(contents: String) -> Response<Bytes> {
    Response::new(format!("<Result>{contents}</Result>").into())
}

fn tagged(tag: u64) -> Response<Bytes> {
    Response::builder().header(ETAG, tag).body(Bytes::new()).expect("a number is a header")
}

fn refusal(status: u16, code: &str) -> Response<Bytes> {
    Response::builder()
        .status(status)
        .body(format!("<Error><Code>{code}</Code></Error>").into())
        .expect("it is a status")
}

/// The keys of checkpoints are ASCII.
fn decode(text: &str) -> String {
    let mut parts = text.split('%');
    let escaped =
        |part: &str| Some(format!("{}{}", char::from(u8::from_str_radix(part.get(..2)?, 16).ok()?), &part[2..]));
    parts.next().unwrap_or_default().to_owned() + &String::from_iter(parts.filter_map(escaped))
}
