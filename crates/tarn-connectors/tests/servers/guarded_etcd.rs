//! A current etcd, with users.

// Each test binary uses only part of this.
#![allow(dead_code)]

use crate::servers::{Servers, run};
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use serde_json::{Value, json};
use std::process::Command;

pub const PASSWORD: &str = "secret";

/// Its users are `root`, and `tarn`, who has only the rights that `docs/etcd.md` asks for.
pub struct GuardedEtcd(pub Servers);

impl GuardedEtcd {
    pub fn start(job: &str, options: &[&str]) -> GuardedEtcd {
        let etcd = GuardedEtcd(Servers::start("etcd", &[&["--current"], options].concat()));
        for name in ["root", "tarn"] {
            etcd.post("auth/user/add", json!({ "name": name, "password": PASSWORD }), "");
            etcd.post("auth/role/add", json!({ "name": name }), "");
            etcd.post("auth/user/grant", json!({ "user": name, "role": name }), "");
        }
        let [key, range_end] = ['/', '0'].map(|last| BASE64.encode(format!("/tarn/{job}{last}")));
        let permission = json!({ "permType": "READWRITE", "key": key, "range_end": range_end });
        etcd.post("auth/role/grant", json!({ "name": "tarn", "perm": permission }), "");
        etcd.post("auth/enable", json!({}), "");
        etcd
    }

    pub fn as_root(&self, path: &str, request: Value) -> Value {
        let login = self.post("auth/authenticate", json!({ "name": "root", "password": PASSWORD }), "");
        self.post(path, request, login["token"].as_str().unwrap())
    }

    /// How many logins the members have begun on since they last started.
    pub fn logins(&self) -> u64 {
        let count = |member: &str| {
            let metrics = run(curl().arg(format!("{member}/metrics")));
            let is_count = |line: &&str| line.starts_with("grpc_server_started_total{grpc_method=\"Authenticate\"");
            metrics.lines().find(is_count).unwrap().rsplit(' ').next().unwrap().parse::<u64>().unwrap()
        };
        self.0.endpoints.split(',').map(count).sum()
    }

    fn post(&self, path: &str, request: Value, token: &str) -> Value {
        let url = format!("{}/v3/{path}", self.0.endpoints.split(',').next().unwrap());
        let answer = run(curl().args([url, format!("-d{request}"), format!("-Hauthorization:{token}")]));
        serde_json::from_str(&answer).unwrap()
    }
}

fn curl() -> Command {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--show-error", "--fail", "--noproxy", "*"]);
    curl
}
