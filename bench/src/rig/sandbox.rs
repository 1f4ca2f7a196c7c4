//! Network and mount namespaces of this program's own, in which it can make machines, cut cables and mount disks.
//!
//! The only network in there is a bridge, the *hub*, with no way out. Nothing made there shows outside, and the kernel
//! removes it all when the last process inside has ended.

use super::process::{execute, shell};
use anyhow::{Context, Result, ensure};
use std::env;
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

/// The bridge that every machine is plugged into.
pub const HUB: &str = "hub";
/// Where the load, the reader and the risk service are. The range is the one reserved for benchmarks.
pub const CLIENTS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
/// Where Kafka is.
pub const KAFKA: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 2);
/// Where etcd is.
pub const ETCD: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 3);
/// Where the object store is.
pub const S3: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 4);

/// Set for the copy of this program that runs inside.
const INSIDE: &str = "BENCH_IS_IN_SANDBOX";
const UNSHARE: [&str; 2] = ["--net", "--mount"];

/// Fails, with the reason, if this machine cannot make one.
pub fn check() -> Result<()> {
    const NEED: &str = "it takes root, network and mount namespaces, and loop devices";
    ensure!(Path::new("/dev/loop-control").exists(), "{NEED}, and there is no /dev/loop-control");
    execute(Command::new("unshare").args(UNSHARE).arg("true")).map(drop).context(NEED)
}

/// Starts this program afresh, with the same arguments, inside a sandbox. Only that copy returns from here.
pub fn enter() -> Result<()> {
    if env::var_os(INSIDE).is_none() {
        // Nothing can be fetched from inside.
        let mut install = Command::new(super::servers::SCRIPT);
        ensure!(install.args(["install", "kafka", "etcd", "s3", "faults"]).status()?.success(), "{install:?} failed");
        let mut again = Command::new("unshare");
        again.args(UNSHARE).arg(env::current_exe()?).args(env::args_os().skip(1)).env(INSIDE, "1");
        for proxy in ["http_proxy", "https_proxy", "all_proxy"] {
            again.env_remove(proxy).env_remove(proxy.to_uppercase());
        }
        return Err(again.exec()).context("cannot start unshare");
    }
    let links = std::fs::read_to_string("/proc/self/net/route")?;
    ensure!(links.lines().count() <= 1, "{INSIDE} is set, but this is no sandbox; unset it");
    shell(&format!(
        "mount -t tmpfs sandbox /run
         mount -t tmpfs sandbox /dev/shm
         ip link set lo up
         ip link add {HUB} address 02:00:00:00:00:01 up type bridge
         for address in {CLIENTS} {KAFKA} {ETCD} {S3}; do ip address add $address/16 dev {HUB}; done"
    ))
}
