//! A client for schema registries that speak Confluent's API.

use super::framing::{ID_MAX, WriterId};
use crate::Error;
use crate::http::describe;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use reqwest::{Certificate, Client, Identity, StatusCode, Url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

const MEDIA_TYPE: &str = "application/vnd.schemaregistry.v1+json";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const BODY_BYTES_MAX: usize = 8 << 20;
const REFERENCES_MAX: usize = 1000;
const EXCERPT_BYTES: usize = 300;
const UNKNOWN_ID_TIMEOUT: Duration = Duration::from_secs(30);
/// The API's errors for a subject, a version or a schema that is not there, and for the first two if they are soft-deleted.
/// Any other 404 may come of a wrong URL, or from a proxy.
const DENIALS: [u32; 5] = [40401, 40402, 40403, 40404, 40406];

/// A schema registry with Confluent's API, such as Confluent's own, Karapace, Redpanda's or Apicurio's.
///
/// Making one connects to nothing. While the registry cannot answer, the tasks that need it wait, and the status says why.
#[derive(Clone)]
pub struct SchemaRegistry {
    urls: Vec<Url>,
    login: Option<(String, String)>,
    authorities: Vec<Certificate>,
    identity: Option<Identity>,
    may_register: bool,
    rejected_ids: BTreeSet<u32>,
    pub(super) unknown_id_timeout: Duration,
    client: Arc<OnceLock<Result<Client, String>>>,
}

/// The schema that a message was written with, and all the schemas that it refers to.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WriterSchema {
    pub text: String,
    pub referenced: Vec<String>,
}

/// A schema, as the API takes and gives it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Definition {
    pub schema: String,
    /// None stands for Avro.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schema_type: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub references: Option<Vec<Reference>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Reference {
    pub name: String,
    pub subject: String,
    pub version: i32,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum RegistryError {
    #[error("the schema registry does not answer ({0})")]
    Unreachable(Error),
    #[error("the schema registry answers {status} ({excerpt}); {}", remedy(*status))]
    Refused { status: StatusCode, excerpt: String, code: Option<u32> },
    #[error("the schema registry's answer makes no sense ({0}); check its URL")]
    Garbled(Error),
    #[error("the schema registry does not have it, or a schema that it refers to; register or restore it{}", or_reject(*id))]
    UnknownId { id: WriterId, is_certain: bool },
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Weight {
    Stranger,
    Away,
    Refusal,
    Final,
}

fn or_reject(id: WriterId) -> String {
    match id {
        WriterId::Number(id) => {
            format!(", or else run a version of the job that calls SchemaRegistry::reject_id({id})")
        }
        WriterId::Guid(_) => String::new(),
    }
}

fn remedy(status: StatusCode) -> &'static str {
    match status.as_u16() {
        401 | 403 => "check the user, its password and its rights",
        404 => "register the schema, or check the registry's URL",
        409 | 422 => "correct the schema, or change the subject's compatibility level",
        _ => "see its log",
    }
}

impl RegistryError {
    /// Whether the registry has judged the request, and is not merely unwell or busy.
    pub(crate) fn is_verdict(&self) -> bool {
        let is_busy =
            |status: &StatusCode| [StatusCode::REQUEST_TIMEOUT, StatusCode::TOO_MANY_REQUESTS].contains(status);
        matches!(self, RegistryError::Refused { status, .. } if status.is_client_error() && !is_busy(status))
    }

    fn is_denial(&self) -> bool {
        self.is_not_found() && matches!(self, RegistryError::Refused { code: Some(code), .. } if DENIALS.contains(code))
    }

    /// How much it says of the request, and not just of one URL. The API's own judgement is the same at every URL.
    fn weight(&self) -> Weight {
        match self {
            _ if self.is_denial() => Weight::Final,
            RegistryError::Refused { status, code: Some(_), .. } if matches!(status.as_u16(), 409 | 422) => {
                Weight::Final
            }
            RegistryError::Garbled(_) => Weight::Stranger,
            _ if self.is_not_found() => Weight::Stranger,
            _ if self.is_verdict() => Weight::Refusal,
            _ => Weight::Away,
        }
    }

    /// For the error of any request that the schema with this id needs.
    fn of_id(self, id: WriterId) -> RegistryError {
        if self.is_not_found() { RegistryError::UnknownId { id, is_certain: self.is_denial() } } else { self }
    }

    fn is_not_found(&self) -> bool {
        matches!(self, RegistryError::Refused { status: StatusCode::NOT_FOUND, .. })
    }
}

impl SchemaRegistry {
    /// The registry at `urls`: one URL, or several with commas between, which are tried in turn.
    pub fn new(urls: &str) -> Result<Self, Error> {
        let parse = |url: &str| Url::parse(url.trim()).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let urls = urls.split(',').map(parse).collect::<Option<_>>();
        Ok(SchemaRegistry {
            urls: urls.ok_or("a schema registry's URL does not start with http://HOST or https://HOST; correct it")?,
            login: None,
            authorities: Vec::new(),
            identity: None,
            may_register: true,
            rejected_ids: BTreeSet::new(),
            unknown_id_timeout: UNKNOWN_ID_TIMEOUT,
            client: Arc::default(),
        })
    }

    /// The registry at `SCHEMA_REGISTRY_URL`. If they are set, `SCHEMA_REGISTRY_BASIC_AUTH_USER_INFO` holds
    /// `USER:PASSWORD`, and `SCHEMA_REGISTRY_SSL_CA_LOCATION` names the PEM file of the authorities to trust.
    pub fn from_env() -> Result<Self, Error> {
        let variable = |name: &str| std::env::var(format!("SCHEMA_REGISTRY_{name}")).ok();
        let urls = variable("URL").ok_or("the job needs a schema registry; set SCHEMA_REGISTRY_URL")?;
        let mut registry = SchemaRegistry::new(&urls)?;
        if let Some(login) = variable("BASIC_AUTH_USER_INFO") {
            let mistake = "SCHEMA_REGISTRY_BASIC_AUTH_USER_INFO has no colon; write USER:PASSWORD";
            let (user, password) = login.split_once(':').ok_or(mistake)?;
            registry = registry.basic_auth(user, password);
        }
        let Some(path) = variable("SSL_CA_LOCATION") else { return Ok(registry) };
        let unreadable = |error| format!("cannot read {path} ({error}); correct SCHEMA_REGISTRY_SSL_CA_LOCATION");
        registry.trust(&std::fs::read(&path).map_err(unreadable)?)
    }

    /// Logs in with HTTP basic authentication. The password never reaches a log.
    pub fn basic_auth(self, user: &str, password: &str) -> Self {
        SchemaRegistry { login: Some((user.to_owned(), password.to_owned())), ..self }
    }

    /// Trusts the certificate authorities in `pem`, in place of the system's.
    pub fn trust(self, pem: &[u8]) -> Result<Self, Error> {
        let authorities = Certificate::from_pem_bundle(pem).ok().filter(|all| !all.is_empty());
        let authorities =
            authorities.ok_or("the schema registry's authorities are no certificates; give a PEM file")?;
        Ok(SchemaRegistry { authorities, client: Arc::default(), ..self })
    }

    /// Shows the registry a client certificate. `pem` holds the certificate and its private key.
    pub fn client_certificate(self, pem: &[u8]) -> Result<Self, Error> {
        let mistake = |_| "the schema registry's client certificate is unreadable; give it and its key in one PEM file";
        Ok(SchemaRegistry { identity: Some(Identity::from_pem(pem).map_err(mistake)?), client: Arc::default(), ..self })
    }

    /// Whether a sink registers its schema, which it does by default. If not, the sink waits until someone else has.
    pub fn auto_register(self, may_register: bool) -> Self {
        SchemaRegistry { may_register, ..self }
    }

    /// How long a message waits while the registry says that it has no such schema id, before it counts as undecodable.
    /// The default is 30 seconds, and `Duration::MAX` waits for ever. A registry that is away is always waited for.
    ///
    /// A run of unknown ids shares the wait: after the first, each message waits only until it is this old.
    pub fn unknown_id_timeout(self, unknown_id_timeout: Duration) -> Self {
        SchemaRegistry { unknown_id_timeout, ..self }
    }

    /// Treats messages with this schema id as undecodable, without asking the registry.
    pub fn reject_id(mut self, id: u32) -> Self {
        self.rejected_ids.insert(id);
        self
    }

    pub(crate) fn rejects(&self, id: WriterId) -> bool {
        matches!(id, WriterId::Number(id) if self.rejected_ids.contains(&id))
    }

    async fn definition(&self, id: WriterId) -> Result<Definition, RegistryError> {
        let kind = if matches!(id, WriterId::Guid(_)) { "guids" } else { "ids" };
        self.request(&["schemas", kind, &id.to_string()], None, None).await.map_err(|error| error.of_id(id))
    }

    pub(crate) async fn schema(&self, id: WriterId) -> Result<WriterSchema, RegistryError> {
        let root = match self.definition(id).await {
            // An older registry has no page for GUIDs. Its 404 is a denial too, if the same URL denies an unused id.
            Err(RegistryError::UnknownId { id: WriterId::Guid(_), is_certain: false }) => {
                let unused = self.definition(WriterId::Number(ID_MAX)).await;
                let is_certain = matches!(unused, Err(RegistryError::UnknownId { is_certain: true, .. }));
                return Err(RegistryError::UnknownId { id, is_certain });
            }
            answer => answer?,
        };
        // A Protobuf source needs only the names of the file's own types.
        let references = root.references.filter(|_| root.schema_type.as_deref() != Some("PROTOBUF"));
        let (mut wanted, mut seen, mut referenced) = (references.unwrap_or_default(), BTreeSet::new(), Vec::new());
        while let Some(Reference { subject, version, .. }) = wanted.pop() {
            if seen.len() > REFERENCES_MAX {
                return Err(RegistryError::Garbled(format!("it refers to over {REFERENCES_MAX} schemas").into()));
            }
            if seen.insert((subject.clone(), version)) {
                let path = ["subjects", &subject, "versions", &version.to_string()];
                // Old messages may need a version that has been soft-deleted since.
                let answer = self.request(&path, Some("deleted=true"), None).await;
                let Definition { schema, references, .. } = answer.map_err(|error| error.of_id(id))?;
                wanted.extend(references.unwrap_or_default());
                referenced.push(schema);
            }
        }
        Ok(WriterSchema { text: root.schema, referenced })
    }

    /// Looks before it registers, so that a user who may only read can use a schema that is there.
    pub(crate) async fn id(&self, subject: &str, definition: &Definition) -> Result<u32, RegistryError> {
        #[derive(Deserialize)]
        struct Registered {
            id: u32,
        }
        let registered: Registered = match self.request(&["subjects", subject], None, Some(definition)).await {
            Err(error) if error.is_not_found() && self.may_register => {
                self.request(&["subjects", subject, "versions"], None, Some(definition)).await?
            }
            answer => answer?,
        };
        Ok(registered.id)
    }

    /// Tries each URL until the API itself has answered. Otherwise it gives the error that says most.
    async fn request<A: DeserializeOwned>(
        &self,
        path: &[&str],
        query: Option<&str>,
        body: Option<&Definition>,
    ) -> Result<A, RegistryError> {
        let mut errors = Vec::new();
        for mut url in self.urls.iter().cloned() {
            url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(path);
            if let Some(query) = query {
                url.set_query(Some(&url.query().map_or(query.to_owned(), |own| format!("{own}&{query}"))));
            }
            match self.exchange(url, body).await.map_err(RegistryError::Unreachable).and_then(read_answer) {
                Err(error) if error.weight() < Weight::Final => errors.push(error),
                answer => return answer,
            }
        }
        Err(errors.into_iter().max_by_key(RegistryError::weight).expect("a registry has a URL"))
    }

    async fn exchange(&self, url: Url, body: Option<&Definition>) -> Result<(StatusCode, Vec<u8>), Error> {
        let client = self.client()?;
        let mut request = match body {
            Some(body) => client.post(url).header(CONTENT_TYPE, MEDIA_TYPE).body(serde_json::to_vec(body)?),
            None => client.get(url),
        };
        if let Some((user, password)) = &self.login {
            request = request.basic_auth(user, Some(password));
        }
        let mut response = request.header(ACCEPT, MEDIA_TYPE).send().await.map_err(describe)?;
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(describe)? {
            body.extend_from_slice(&chunk);
            if body.len() > BODY_BYTES_MAX {
                return Err(format!("its answer goes on past {} MiB", BODY_BYTES_MAX >> 20).into());
            }
        }
        Ok((response.status(), body))
    }

    fn client(&self) -> Result<&Client, &str> {
        let build = || {
            let mut builder = Client::builder().timeout(REQUEST_TIMEOUT);
            if !self.authorities.is_empty() {
                builder = builder.tls_certs_only(self.authorities.clone());
            }
            if let Some(identity) = &self.identity {
                builder = builder.identity(identity.clone());
            }
            builder.build().map_err(|error| describe(error).to_string())
        };
        self.client.get_or_init(build).as_ref().map_err(String::as_str)
    }
}

fn read_answer<A: DeserializeOwned>((status, body): (StatusCode, Vec<u8>)) -> Result<A, RegistryError> {
    #[derive(Deserialize)]
    struct Failure {
        error_code: u32,
    }
    if status.is_success() {
        return serde_json::from_slice(&body).map_err(|error| RegistryError::Garbled(error.into()));
    }
    let excerpt = String::from_utf8_lossy(&body[..body.len().min(EXCERPT_BYTES)]).into_owned();
    let code = serde_json::from_slice(&body).ok().map(|failure: Failure| failure.error_code);
    Err(RegistryError::Refused { status, excerpt, code })
}
