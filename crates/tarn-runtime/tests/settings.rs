//! Settings from flags and files. Variables are tested through `tarn`, in processes of their own.

use clap::{CommandFactory, Parser};
use std::time::Duration;
use tarn_runtime::settings::{Carry, Given, Settings};

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    given: Given,
}

fn resolve(flags: &str, file: &str) -> Result<Settings, String> {
    let config = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&config, file).unwrap();
    let words = ["job", "--config", config.path().to_str().unwrap()].into_iter().chain(flags.split_whitespace());
    let line = Line::try_parse_from(words).map_err(|error| error.to_string())?;
    line.given.resolve().map_err(|error| format!("{error:#}"))
}

#[test]
fn the_defaults_keep_one_standby() {
    let settings = resolve("", "").unwrap();
    assert_eq!((settings.tolerate, settings.workers, settings.carry), (1, 2, Carry::Bounded));
    assert_eq!(settings.checkpoint_interval, Duration::from_secs(30));
}

#[test]
fn a_flag_wins_over_the_file_and_the_file_over_a_default() {
    let settings = resolve("--silence 2s", "silence = '1s'\ntolerate = 2\nmemory = '2GiB'").unwrap();
    assert_eq!(settings.silence, Duration::from_secs(2));
    assert_eq!((settings.tolerate, settings.workers, settings.memory_bytes), (2, 3, 2 << 30));
}

#[test]
fn a_file_may_give_lists_and_tables() {
    let file = "kafka = ['a:1', 'b:2']\netcd = ['c:3', 'd:4']\n[kafka-option]\nsasl.password = 'se,cr=et'\nx = 1";
    let settings = resolve("--encrypted-network", file).unwrap();
    assert_eq!(settings.kafka.as_deref(), Some("a:1,b:2"));
    assert_eq!(settings.etcd, ["c:3", "d:4"]);
    let options: Vec<_> = settings.kafka_options.iter().map(|option| (&*option.key, &*option.value)).collect();
    assert_eq!(options, [("sasl.password", "se,cr=et"), ("x", "1")]);
    assert!(!format!("{settings:?}").contains("se,cr"), "a password must not reach a log");
}

#[test]
fn cuts_are_never_rarer_than_checkpoints() {
    assert_eq!(resolve("--checkpoint-interval 100ms", "").unwrap().cut_interval, Duration::from_millis(100));
}

#[test]
fn the_advertised_port_defaults_to_the_bound_one() {
    let advertised = |flags| resolve(flags, "").unwrap().advertised("127.0.0.1:9".parse().unwrap());
    assert_eq!(advertised(""), "127.0.0.1:9");
    assert_eq!(advertised("--advertise rack-7"), "rack-7:9");
    assert_eq!(advertised("--advertise rack-7:80"), "rack-7:80");
    assert_eq!(advertised("--advertise [fd00::7]"), "[fd00::7]:9");
    assert_eq!(advertised("--advertise fd00::7:80"), "[fd00::7:80]:9");
}

#[test]
fn an_empty_zone_is_no_zone() {
    assert_eq!(resolve("--zone=", "").unwrap().zone, None);
}

#[test]
fn every_bad_setting_is_refused_with_a_remedy() {
    for (flags, file, expected) in [
        ("--silence 500", "", "such as 200ms"),
        ("--cut-interval 0s", "", "more than zero"),
        ("--memory 1000000000", "", "such as 512MiB"),
        ("--memory 1KiB", "", "at least 16MiB"),
        ("--rebuild-rate 0B/s", "", "above zero"),
        ("--tolerate 4", "", "0..=3"),
        ("--workers 2 --tolerate 2", "", "raise --workers or lower --tolerate"),
        ("--silence 10ms", "", "three times"),
        ("--listen 0.0.0.0:1", "", "--advertise"),
        ("--listen 7070", "", "such as 127.0.0.1:7070"),
        ("--advertise a:b", "", "such as rack-7"),
        ("--kafka-option a=b", "", "--kafka"),
        ("--kafka k:1 --kafka-option a", "", "KEY=VALUE"),
        ("", "tolerat = 1", "the nearest is \"tolerate\""),
        ("", "silence = 500", "such as 200ms"),
        ("", "carry = 'eager'", "pessimistic"),
        ("", "silence = ", "line 1"),
    ] {
        let error = resolve(flags, file).unwrap_err();
        assert!(error.contains(expected), "{flags}{file} gave: {error}");
    }
}

#[test]
fn http_leaves_the_machine_in_the_clear_only_on_the_operator_s_word() {
    let flags = "--tls certs --admin-token 0123456789abcdef --http 10.0.0.1:7070";
    assert!(resolve(flags, "").unwrap_err().contains("--encrypted-network"));
    for word in ["encrypted-network = true", "insecure = true"] {
        resolve(flags, word).unwrap();
    }
}

#[test]
fn a_store_is_reached_in_the_clear_only_on_loopback_or_on_the_operator_s_word() {
    let mut plain = vec![
        "--kafka 127.0.0.1:1,k:1",
        "--kafka k:1 --kafka-option security.protocol=SASL_PLAINTEXT",
        "--etcd https://e:1,HTTP://localhost.example:1",
        "--etcd [2001:db8::1]:1",
        "--checkpoints /folder,http://10.0.0.1:9000/bucket",
        "--from http://s3/bucket/monday",
        "--import totals=http://s3/bucket/rows",
    ];
    if cfg!(feature = "postgres") {
        plain.extend(["--postgres postgres://me:hunter2@db/x", "--postgres postgres://localhost/x?hostaddr=10.0.0.1"]);
    }
    for flags in plain {
        let error = resolve(flags, "").unwrap_err();
        assert!(error.contains("does not ask for TLS") && !error.contains("hunter2"), "{flags}: {error}");
        for word in ["encrypted-network = true", "insecure = true"] {
            resolve(flags, word).unwrap();
        }
    }
    for flags in [
        "--kafka localhost:1,127.0.0.2:1,[::1]:1",
        "--kafka k:1 --kafka-option security.protocol=sasl_ssl",
        "--etcd https://e:1,127.0.0.1:1,http://[::1]:1",
        "--checkpoints https://s3/bucket,http://localhost:9000/bucket,/folder",
        "--postgres postgres://db/x?sslmode=require",
        "--postgres host=/run/postgresql",
    ] {
        resolve(flags, "").unwrap();
    }
}

#[test]
fn the_reference_has_every_setting() {
    let reference = include_str!("../../../docs/configuration.md");
    for setting in Settings::command().get_arguments().filter(|setting| !setting.is_hide_set()) {
        let name = setting.get_long().unwrap();
        assert!(reference.contains(&format!("\n| `{name}` |")), "docs/configuration.md lacks {name}");
    }
}
