//! Every flag and variable that takes an address, with a password in it in every way.

use crate::*;

const ADDRESSES: [&str; 6] = [
    "http://me:hunter2@127.0.0.1:1/bucket",
    "HTTP://me:hunter2@127.0.0.1:1/bucket",
    "http://me:hunter2/*,x@127.0.0.1:1/bucket",
    "http://hunter2@127.0.0.1:1/bucket",
    "http://127.0.0.1:1/bucket/a?token=hunter2",
    "127.0.0.1:1,sasl.password=hunter2",
];

#[track_caller]
fn assert_discreet(command: &mut Command) {
    // So that even if the refusal were missing, nothing would look for credentials off this machine.
    command.envs(["AWS", "GOOGLE", "AZURE"].map(|store| (format!("{store}_SKIP_SIGNATURE"), "true")));
    let complaint = outcome(command, "").unwrap_err();
    assert!(complaint.contains("a password") && !complaint.contains("hunter2"), "{command:?} said: {complaint}");
}

#[test]
fn no_flag_has_its_password_quoted() {
    let dir = TempDir::new().unwrap();
    let flags =
        "--checkpoints= --from= --import=count= --import= --kafka= --etcd= --local= --http= --listen= --workers=";
    for address in ADDRESSES {
        for flag in flags.split(' ').filter(|flag| *flag != "--import=" || !address.contains('=')) {
            assert_discreet(&mut tarn_run(dir.path(), &format!("{flag}{address}")));
        }
        for words in ["savepoint ", "status "] {
            assert_discreet(&mut tarn(&format!("{words}{address}")));
        }
        assert_discreet(Command::new(example("template")).args(["worker", address]));
        assert_discreet(&mut tarn(&format!("status --url {address}")));
    }
}

#[test]
fn no_variable_that_names_a_stores_server_has_its_password_quoted() {
    let dir = TempDir::new().unwrap();
    for (scheme, variable) in [
        ("s3", "AWS_ENDPOINT"),
        ("s3", "AWS_ENDPOINT_URL_S3"),
        ("gs", "GOOGLE_BASE_URL"),
        ("az", "AZURE_STORAGE_ENDPOINT"),
    ] {
        let url = format!("{scheme}://bucket/a");
        let runs =
            ["--checkpoints=", "--from=", "--import=count="].map(|it| tarn_run(dir.path(), &format!("{it}{url}")));
        for mut command in runs.into_iter().chain([tarn(&format!("savepoint {url}"))]) {
            assert_discreet(command.env(variable, ADDRESSES[0]));
        }
    }
}
