//! The fault suite must not pass by running nothing.

use std::process::Command;

/// With no `PATH` there is no `unshare`, and so no cluster.
fn complaint_without_a_cluster(flags: &str) -> String {
    let mut suite = Command::new(env!("CARGO_BIN_EXE_tarn-bench"));
    let output = suite.args(["faults", "--short"]).args(flags.split(' ')).env("PATH", "/nowhere").output().unwrap();
    assert!(!output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_case_that_cannot_be_run_fails_and_says_how_to_leave_it_out() {
    assert!(complaint_without_a_cluster("cluster-tour").contains("--skip-cluster"));
}

#[test]
fn flags_that_leave_no_case_fail() {
    assert!(complaint_without_a_cluster("cluster-tour --skip-cluster").contains("no case to run"));
    assert!(complaint_without_a_cluster("risk-outage").contains("no case to run"));
}
