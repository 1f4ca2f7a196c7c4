//! TLS, SASL and ACLs.

use crate::conformance::streams::{commit, role};
use crate::servers::{PORT, assert_fatal, eventually};
use crate::{Job, SHARED, read};
use std::time::Duration;
use tarn_connectors::kafka::{Kafka, Options};
use tarn_connectors::{Input, Output};
use tarn_protocol::TaskId;

fn connect(job: &Job, mechanism: &str, username: &str, password: &str, authority: &str) -> Kafka {
    let authority = SHARED.dir.join("kafka-tls").join(authority);
    let options = [
        ("security.protocol", "SASL_SSL"),
        ("ssl.ca.location", authority.to_str().unwrap()),
        ("sasl.mechanism", mechanism),
        ("sasl.username", username),
        ("sasl.password", password),
    ];
    let brokers = format!("{}:{}", SHARED.address, PORT + 6);
    Kafka::new(Options::new(&brokers, options).unwrap(), job.identity.clone()).unwrap()
}

#[tokio::test]
async fn every_mechanism_logs_in_over_tls_and_again_when_the_login_expires() {
    let job = Job::new().await;
    job.claim().await;
    let run = async |task: u32, mechanism: &str| {
        let kafka = connect(&job, mechanism, "admin", "admin-secret", "ca.pem");
        let (mut writer, _) = kafka.open(role(task, 1)).await.unwrap();
        commit(&mut writer, mechanism, 1).await.unwrap();
        tokio::time::sleep(Duration::from_millis(1200)).await;
        commit(&mut writer, mechanism, 2).await.unwrap();
    };
    tokio::join!(run(0, "PLAIN"), run(1, "SCRAM-SHA-256"), run(2, "SCRAM-SHA-512"));
    assert_eq!(job.outsider.consume(job.output(0), "%s").len(), 6);
}

#[tokio::test]
async fn a_wrong_password_authority_or_user_is_fatal_and_the_password_is_not_shown() {
    let job = Job::new().await;
    let refused = async |mechanism, username, password, authority, words| {
        let outcome = connect(&job, mechanism, username, password, authority).claim(true).await;
        assert!(!format!("{outcome:?}").contains(password));
        assert_fatal(outcome, words);
    };
    tokio::join!(
        refused("PLAIN", "admin", "hunter2", "ca.pem", "cannot log in"),
        refused("SCRAM-SHA-256", "admin", "hunter2", "ca.pem", "cannot log in"),
        refused("PLAIN", "admin", "admin-secret", "server.crt", "certificate"),
        refused("PLAIN", "guest", "guest-secret", "ca.pem", "ACLs"),
    );
}

#[tokio::test]
async fn the_documented_acls_are_enough_and_an_unreadable_output_is_refused_at_the_start() {
    let job = Job::new().await;
    let (name, input) = (&job.identity.name, format!("{}-input", job.identity.name));
    job.outsider.create_topic(&input, 1, &[]);
    job.outsider.produce(&input, &["a:1"], &[]);
    let outputs = format!("--topic {} --topic {}", job.output(0), job.output(1));
    let allow = |grant: &str| {
        let arguments = ["--add", "--allow-principal", "User:guest"].into_iter().chain(grant.split(' '));
        job.outsider.tool("AclCommand", &arguments.collect::<Vec<_>>());
    };
    for grant in [
        format!(
            "--resource-pattern-type prefixed --topic tarn-{name}- --transactional-id tarn-{name}- --operation All"
        ),
        format!("--topic {input} --group {name} --operation Read"),
        format!("{outputs} --operation Write --operation Create"),
    ] {
        allow(&grant);
    }
    let kafka = connect(&job, "SCRAM-SHA-512", "guest", "guest-secret", "ca.pem");
    assert_fatal(kafka.claim(true).await, "could not read partition 0");
    allow(&format!("{outputs} --operation Read"));

    kafka.claim(true).await.unwrap();
    kafka.warm_up().await.unwrap();
    assert_eq!(read(&mut kafka.read(&input, 0, 0), 1).await, ["a:1"]);
    eventually("offsets are published", async || kafka.publish_offsets(&input, &[(0, 1)]).await.ok()).await;
    commit(&mut kafka.open(role(0, 1)).await.unwrap().0, "one", 1).await.unwrap();
    let ledger: &dyn tarn_connectors::Ledger = &kafka;
    ledger.append(&[(TaskId(0), "step".into())]).await.unwrap();
    ledger.trim(&ledger.mark().await.unwrap()).await.unwrap();
    assert_eq!(ledger.read(TaskId(0)).await, Ok(Vec::new()));
}
