//! `tarn optimize`, as far as it goes without LLVM's tools. Other programs stand in for `llvm-profdata`.

use crate::harness::*;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use tempfile::TempDir;

/// Like a worker, it runs no exit handlers.
const MAIN: &str = r#"unsafe extern "C" { safe fn _exit(code: i32) -> !; } fn main() { _exit(0) }"#;
/// It keeps the raw profiles, and merges nothing.
const PROFDATA: &str = "#!/bin/sh\n[ $2 = --help ] || ! cat $4/* > recorded\n";

#[test]
fn a_process_that_ends_abruptly_leaves_a_profile_and_each_failure_names_its_remedy() {
    let dir = TempDir::new().unwrap();
    let write = |name, text| fs::write(dir.path().join(name), text).unwrap();
    let refuses = |profdata: &str, training, reason| {
        let mut command = tarn(&format!("optimize --llvm-profdata {profdata} -- sh -c"));
        assert_refused(command.arg(training).current_dir(&dir), reason);
    };
    write("profdata", PROFDATA);
    fs::set_permissions(dir.path().join("profdata"), PermissionsExt::from_mode(0o755)).unwrap();
    refuses("./missing", "true", "rustup component add llvm-tools");
    refuses("true", "true", "in the folder of a job in Rust");

    write("Cargo.toml", "[package]\nname = 'job'\nedition = '2024'\n[[bin]]\nname = 'job'\npath = 'main.rs'\n");
    write("main.rs", MAIN);
    refuses("true", "false", "the training command failed");
    refuses("true", "true", "run the job's binary from $JOB_DIR");
    refuses("./profdata", "$JOB_DIR/job", "must be of the version that `rustc -vV` names");
    assert!(!fs::read(dir.path().join("recorded")).unwrap().is_empty());
}
