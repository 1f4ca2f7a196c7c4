//! The machines' cables, and cuts between them.

use crate::rig::process::{execute, shell};
use crate::rig::sandbox::HUB;
use anyhow::Result;
use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// A network namespace with one address, plugged into the hub until dropped.
pub struct Cable {
    name: String,
}

impl Cable {
    pub fn plug_in(address: Ipv4Addr) -> Result<Cable> {
        let ([.., cluster, machine], name) = (address.octets(), Cable::name(address));
        // A machine keeps its hardware address through a reboot, or its neighbours would go on using the old one.
        shell(&format!(
            "ip netns add {name}
             ip link add {name} up master {HUB} type veth \
                 peer name eth0 address 02:00:00:01:{cluster:02x}:{machine:02x} netns {name}
             nsenter --net=/run/netns/{name} sh -ec '
                 ip link set lo up; ip address add {address}/16 dev eth0; ip link set eth0 up'"
        ))?;
        Ok(Cable { name })
    }

    /// The start of a command that runs at `address`.
    pub fn invocation(address: Ipv4Addr) -> Command {
        // `ip netns exec` would also copy every mount, and so keep other machines' disks in use.
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/run/netns/{}", Cable::name(address)));
        command
    }

    fn name(address: Ipv4Addr) -> String {
        let [.., cluster, machine] = address.octets();
        format!("m{cluster}-{machine}")
    }
}

impl Drop for Cable {
    fn drop(&mut self) {
        _ = shell(&format!("ip link delete {0}; ip netns delete {0}", self.name));
    }
}

/// Loses packets without a word to either end, until dropped.
pub struct Cut {
    table: String,
}

impl Cut {
    /// Loses all that goes between two sets of addresses.
    pub fn between(these: &[Ipv4Addr], those: &[Ipv4Addr]) -> Result<Cut> {
        Cut::new(&[rule(these, those, ""), rule(those, these, "")].concat())
    }

    /// Loses so many in a hundred of those packets, at random.
    pub fn partly(percent: u32, these: &[Ipv4Addr], those: &[Ipv4Addr]) -> Result<Cut> {
        let chance = format!("numgen random mod 100 < {percent}");
        Cut::new(&[rule(these, those, &chance), rule(those, these, &chance)].concat())
    }

    /// Loses only what goes in one direction.
    pub fn one_way(from: &[Ipv4Addr], to: &[Ipv4Addr]) -> Result<Cut> {
        Cut::new(&rule(from, to, ""))
    }

    fn new(rules: &str) -> Result<Cut> {
        static COUNT: AtomicU32 = AtomicU32::new(0);
        let table = format!("cut{}", COUNT.fetch_add(1, Relaxed));
        // One hook sees what machines send, and the other what servers and clients do.
        let chain = |hook| format!("chain {hook} {{ type filter hook {hook} priority 0; {rules} }};");
        let chains = ["prerouting", "output"].map(chain).concat();
        execute(Command::new("nft").arg(format!("table bridge {table} {{ {chains} }}")))?;
        Ok(Cut { table })
    }
}

fn rule(from: &[Ipv4Addr], to: &[Ipv4Addr], condition: &str) -> String {
    let set = |addresses: &[Ipv4Addr]| addresses.iter().map(Ipv4Addr::to_string).collect::<Vec<_>>().join(", ");
    format!("ip saddr {{ {} }} ip daddr {{ {} }} {condition} drop;", set(from), set(to))
}

impl Drop for Cut {
    fn drop(&mut self) {
        _ = execute(Command::new("nft").args(["delete", "table", "bridge", &self.table]));
    }
}
