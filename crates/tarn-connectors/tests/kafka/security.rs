//! TLS, SASL and ACLs.

use crate::conformance::streams::{claim_new, commit, ledger_key, role};
use crate::servers::{PORT, assert_fatal, eventually, settled};
use crate::tokens::{Issuer, TOKEN_LIFE};
use crate::{Job, SHARED, read};
use std::time::Duration;
use tarn_connectors::kafka::{Kafka, Options};
use tarn_connectors::{Error, Input, Output};

fn connect(job: &Job, mechanism: &str, username: &str, password: &str, authority: &str) -> Kafka {
    connect_with(job, [mechanism, username, password, authority], &[])
}

fn connect_with(job: &Job, [mechanism, username, password, authority]: [&str; 4], more: &[(&str, &str)]) -> Kafka {
    let authority = SHARED.dir.join("kafka-tls").join(authority);
    let options = [
        ("security.protocol", "SASL_SSL"),
        ("ssl.ca.location", authority.to_str().unwrap()),
        ("sasl.mechanism", mechanism),
        ("sasl.username", username),
        ("sasl.password", password),
    ];
    let brokers = format!("{}:{}", SHARED.address, PORT + 6);
    Kafka::new(Options::new(&brokers, [&options, more].concat()).unwrap(), job.identity.clone()).unwrap()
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
        // A commit does not wait for a slow partition, and a new login can make one slow.
        writer.flush(2, true).await.unwrap();
    };
    tokio::join!(run(0, "PLAIN"), run(1, "SCRAM-SHA-256"), run(2, "SCRAM-SHA-512"));
    assert_eq!(job.outsider.consume(job.output(0), "%s").len(), 6);
}

fn connect_with_tokens(job: &Job, source: &[(&str, &str)]) -> Kafka {
    let authority = SHARED.dir.join("kafka-tls/ca.pem");
    let options = [
        ("security.protocol", "SASL_SSL"),
        ("ssl.ca.location", authority.to_str().unwrap()),
        ("sasl.mechanism", "OAUTHBEARER"),
    ];
    let options = Options::new(&format!("{}:{}", SHARED.address, PORT + 6), [&options, source].concat());
    Kafka::new(options.unwrap(), job.identity.clone()).unwrap()
}

#[tokio::test]
async fn tokens_from_a_file_or_a_command_are_renewed_before_they_expire() {
    let (job, issuer) = (Job::new().await, Issuer::start());
    job.claim().await;
    let run = async |task: u32, source: (&str, &str)| {
        let kafka = connect_with_tokens(&job, &[source]);
        let (mut writer, _) = kafka.open(role(task, 1)).await.unwrap();
        for count in 1..=4 {
            tokio::time::sleep(TOKEN_LIFE / 2).await;
            commit(&mut writer, source.0, count).await.unwrap();
        }
        writer.flush(4, true).await.unwrap();
    };
    let (file, command) = (issuer.file.to_str().unwrap(), format!("cat {}", issuer.file.display()));
    tokio::join!(run(0, ("sasl.oauthbearer.token.file", file)), run(1, ("sasl.oauthbearer.token.command", &command)));
    assert_eq!(job.outsider.consume(job.output(0), "%s").len(), 8);
}

#[tokio::test]
async fn a_missing_or_refused_token_is_explained_without_any_secret_and_is_not_fatal() {
    let (job, issuer) = (Job::new().await, Issuer::start());
    let refused = async |source: &[(&str, &str)], words: &str| match connect_with_tokens(&job, source).claim(true).await
    {
        Err(Error::Unavailable(text)) => assert!(text.contains(words) && !text.contains("hunter"), "{text}"),
        other => panic!("expected to wait, with {words:?}, but got {other:?}"),
    };
    let wrong_secret = [
        ("sasl.oauthbearer.method", "oidc"),
        ("sasl.oauthbearer.token.endpoint.url", &issuer.url),
        ("sasl.oauthbearer.client.id", "tarn"),
        ("sasl.oauthbearer.client.secret", "hunter3"),
    ];
    tokio::join!(
        refused(&wrong_secret, "invalid_client"),
        refused(&[("sasl.oauthbearer.token.file", "/no/such/token")], "/no/such/token"),
        refused(&[("sasl.oauthbearer.token.command", "exit 3 # hunter2")], "exit status: 3"),
        refused(&[("sasl.oauthbearer.token.command", "echo hunter2")], "Kafka refuses the token"),
    );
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
        job.outsider.alter("AclCommand", &arguments.collect::<Vec<_>>());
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
    assert_fatal(claim_new(&kafka).await, "could not read partition 0");
    allow(&format!("{outputs} --operation Read"));

    claim_new(&kafka).await.unwrap();
    kafka.warm_up().await.unwrap();
    assert_eq!(read(&mut kafka.read(&input, 0, 0), 1).await, ["a:1"]);
    eventually("offsets are published", async || kafka.publish_offsets(&input, &[(0, 1)]).await.ok()).await;
    commit(&mut kafka.open(role(0, 1)).await.unwrap().0, "one", 1).await.unwrap();
    // One successor creates a topic of tripwires, and the next adds partitions to it.
    for frames in [0..2, 0..3, 0..4] {
        crate::losses::write(&kafka, frames, false).await;
    }
    let ledger: &dyn tarn_connectors::Ledger = &kafka;
    ledger.append(&[(ledger_key(0), "step".into())]).await.unwrap();
    ledger.trim(&ledger.mark().await.unwrap()).await.unwrap();
    assert_eq!(ledger.read(ledger_key(0)).await, Ok(Vec::new()));

    // The broker then answers for the two outputs in the other order.
    allow(&format!("--topic {} --operation DescribeConfigs", job.output(1)));
    let are_known = kafka.limits().await.unwrap().into_iter().map(|limits| limits != Default::default());
    assert_eq!(Vec::from_iter(are_known), [false, true]);
}

#[tokio::test]
async fn a_transactional_sink_needs_no_right_to_an_output_that_an_upgrade_has_removed() {
    let mut job = Job::new().await;
    let kafka = job.claim().await;
    let write = async || {
        let (mut writer, _) = kafka.open(role(0, 1)).await?;
        commit(&mut writer, "one", 1).await?;
        writer.flush(1, true).await
    };
    eventually("the old version has stopped", async || write().await.ok()).await;

    job.identity.outputs.remove(0);
    let (own, kept) = (format!("tarn-{}-", job.identity.name), job.output(0));
    let grant = format!(
        "--add --allow-principal User:guest --operation All --resource-pattern-type prefixed \
         --topic {own} --transactional-id {own} --topic {kept}"
    );
    job.outsider.alter("AclCommand", &Vec::from_iter(grant.split(' ')));
    let kafka = connect_with(&job, ["SCRAM-SHA-512", "guest", "guest-secret", "ca.pem"], &job.options);
    assert_eq!(settled(async || kafka.open(role(0, 2)).await).await.unwrap().1.count, 1);
}
