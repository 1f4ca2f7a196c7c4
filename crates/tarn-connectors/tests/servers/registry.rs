//! A real schema registry, and topics as Confluent's own client writes and reads them.

use super::{Broker, Servers, run, script};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};

const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../tarn-connectors/tests/servers");
/// Where Apicurio serves Confluent's API.
pub const API_PATH: &str = "/apis/ccompat/v6";

/// It also listens with TLS, on its port plus 6, signed by `registry-tls/ca.pem` in its folder.
pub struct Registry(pub Servers);

/// A producer that stays up, and remembers its schema's id. Dropping it waits until Kafka has every message.
pub struct Producer(Child);

impl Registry {
    pub fn start() -> Registry {
        script(&["install", "confluent"]);
        Registry(Servers::start("registry", &["--secure"]))
    }

    /// What a job takes as `SCHEMA_REGISTRY_URL`.
    pub fn url(&self) -> String {
        format!("http://{}{API_PATH}", self.0.endpoints)
    }

    /// Gives the schema's id.
    pub fn register(&self, subject: &str, avro_schema: &str) -> u32 {
        let answer = self.call("POST", &format!("subjects/{subject}/versions"), &json!({"schema": avro_schema}));
        answer["id"].as_u64().unwrap() as u32
    }

    /// Deletes the subject and its schemas for good.
    pub fn delete(&self, subject: &str) {
        self.call("DELETE", &format!("subjects/{subject}"), &json!({}));
    }

    fn call(&self, method: &str, path: &str, body: &Value) -> Value {
        let mut curl = Command::new("curl");
        curl.args(["-sS", "--fail-with-body", "--noproxy", "*", "-X", method, "-d", &body.to_string()]);
        curl.args(["-H", "Content-Type: application/vnd.schemaregistry.v1+json", &format!("{}/{path}", self.url())]);
        serde_json::from_str(&run(&mut curl)).unwrap()
    }

    /// Registers `schema` for the topic at the first message, as Confluent's serializer does.
    pub fn avro_producer(&self, kafka: &Broker, topic: &str, schema: &str) -> Producer {
        Producer::start(self.client("write-avro", kafka, topic).arg(schema))
    }

    /// `kind` is `protobuf` or `bytes`; see `confluent.py`.
    pub fn producer(&self, kind: &str, kafka: &Broker, topic: &str) -> Producer {
        Producer::start(&mut self.client(&format!("write-{kind}"), kafka, topic))
    }

    /// Each committed message's schema id and value. `kind` is `avro`, `protobuf` or `bytes`.
    pub fn read(&self, kind: &str, kafka: &Broker, topic: &str) -> Vec<(u32, Value)> {
        let printed = run(&mut self.client(&format!("read-{kind}"), kafka, topic));
        let messages = printed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        messages.map(|mut message| (message["schema"].as_u64().unwrap() as u32, message["value"].take())).collect()
    }

    fn client(&self, command: &str, kafka: &Broker, topic: &str) -> Command {
        let mut python = python(&format!("{HERE}/confluent.py"));
        python.args([command, &kafka.0.endpoints, &self.url(), topic]);
        python
    }
}

/// Runs a script that uses Confluent's client.
pub fn python(script: &str) -> Command {
    let home = std::env::var("TARN_SERVERS").unwrap_or_else(|_| format!("{HERE}/../../../../.servers"));
    let mut python = Command::new("python3");
    python.env("PYTHONPATH", format!("{home}/confluent")).arg(script);
    python
}

impl Producer {
    fn start(command: &mut Command) -> Producer {
        Producer(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
    }

    pub fn send(&mut self, key: &str, value: &Value) {
        let line = format!("{}\n", json!({"key": key, "value": value}));
        self.0.stdin.as_ref().unwrap().write_all(line.as_bytes()).unwrap();
    }

    /// Returns once Kafka has all that was sent.
    pub fn flush(&mut self) {
        writeln!(self.0.stdin.as_ref().unwrap()).unwrap();
        let answer_bytes = BufReader::new(self.0.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        assert!(answer_bytes > 0, "the producer has failed");
    }
}

impl Drop for Producer {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let _ = self.0.kill();
        }
        let has_succeeded = self.0.wait().is_ok_and(|status| status.success());
        assert!(has_succeeded || std::thread::panicking(), "the producer has failed");
    }
}
