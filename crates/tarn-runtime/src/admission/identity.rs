//! What tells one job's processes from others that have the same plan.

use super::home::Home;
use crate::settings::Settings;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use tarn_plan::binary::{EXECUTABLE, binary_id, digest_of};
use tarn_plan::release::Release;
use tarn_protocol::Version;

const OTHER_RELEASE: &str = "the running job is of another release of Tarn, with which this process cannot work; start \
                             the new processes with --upgrade, and run `tarn upgrade`";
pub(super) const NO_HANDOVER: &str = "the job's processes are of an earlier release of Tarn, which cannot hand over to \
                                      another. Nothing has been changed: run `tarn stop`, end all of those processes, \
                                      and then start this build";

/// The job's own arguments, as a digest of each one's values. The values may be secrets, and are not kept.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Arguments(BTreeMap<String, u64>);

impl Arguments {
    /// Adds the argument that people know as `name`.
    pub fn add<'a>(&mut self, name: String, values: impl IntoIterator<Item = &'a OsStr>) {
        let digest = digest_of([name.as_bytes()].into_iter().chain(values.into_iter().map(|it| it.as_bytes())));
        self.0.insert(name, digest);
    }
}

/// The logic that a process runs, and the launcher that it runs under. Other releases read it, as JSON.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Identity {
    pub release: Release,
    binary: u64,
    arguments: Arguments,
    /// See [`Program::own_code`](tarn_plan::program::Program::own_code).
    #[serde(skip_serializing_if = "Option::is_none")]
    own_code: Option<u32>,
    /// The id of another logic, from which the operator says that this one differs harmlessly.
    same_logic_as: Option<String>,
    launcher: Option<String>,
    pub(super) home: Option<Home>,
}

/// All that the processes of one version of a job have in common.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Build {
    pub identity: Identity,
    /// A hash of the plan.
    pub fingerprint: u64,
}

impl Build {
    pub fn version(&self) -> Version {
        Version { logic: self.identity.logic(), plan: self.fingerprint }
    }

    /// Whether it is that version, or is declared to be as good.
    pub fn is(&self, version: Version) -> bool {
        let is_declared_same = self.identity.same_logic_as == Some(format!("{:016x}", version.logic));
        self.version() == version || is_declared_same && self.fingerprint == version.plan
    }

    pub fn may_run_beside(&self, other: &Build) -> bool {
        self.fingerprint == other.fingerprint && self.identity.conflict_with(&other.identity).is_none()
    }
}

impl Identity {
    pub fn of_this_process(settings: &Settings, own_code: Option<u32>) -> Result<Identity> {
        Ok(Identity {
            release: Release::this(),
            binary: binary_id().with_context(|| format!("cannot read {EXECUTABLE} to tell which binary this is"))?,
            arguments: settings.arguments.clone(),
            own_code,
            same_logic_as: settings.same_logic_as.clone(),
            launcher: settings.launcher.clone(),
            home: Some(Home::of(settings)),
        })
    }

    /// The identity as the control record keeps it.
    pub fn to_stored(&self) -> String {
        serde_json::to_string(self).expect("an identity is plain data")
    }

    /// Text that cannot be read gives an identity that no process has.
    pub fn from_stored(text: &str) -> Identity {
        serde_json::from_str(text).unwrap_or_default()
    }

    /// What operators call this binary with these arguments.
    pub fn logic_id(&self) -> String {
        format!("{:016x}", self.logic())
    }

    /// Its upper half is the job's own code, if that is known apart, since the record has no more of an earlier version.
    fn logic(&self) -> u64 {
        let words = [&self.binary].into_iter().chain(self.arguments.0.values()).map(|word| word.to_le_bytes());
        let digest = digest_of(words);
        self.own_code.map_or(digest, |code| u64::from(code) << 32 | digest >> 32)
    }

    /// Why this process may not run beside the `job`'s, with the remedy, unless it may.
    pub fn conflict_with(&self, job: &Identity) -> Option<String> {
        if self.launcher.as_ref().zip(job.launcher.as_ref()).is_some_and(|(own, other)| own != other) {
            let why = "another `tarn run` is running this job on the same etcd; end that one first, or give this job \
                       another name or another --etcd";
            return Some(why.into());
        }
        if self.release != job.release {
            return Some(if job.release.can_hand_over() { OTHER_RELEASE } else { NO_HANDOVER }.into());
        }
        let (own_id, job_id) = (self.logic_id(), job.logic_id());
        let is_declared_same = |one: &Identity, id: &str| one.same_logic_as.as_deref() == Some(id);
        if own_id == job_id || is_declared_same(self, &job_id) || is_declared_same(job, &own_id) {
            return None;
        }
        let (own, other) = (&self.arguments.0, &job.arguments.0);
        let names = own.keys().chain(other.keys()).filter(|name| own.get(*name) != other.get(*name));
        let names: BTreeSet<&str> = names.map(String::as_str).collect();
        let differences: Vec<&str> =
            (self.binary != job.binary).then_some("its binary").into_iter().chain(names).collect();
        Some(format!(
            "this process differs from the running job in {}; start it with the job's binary and arguments. If the \
             difference changes no output and no state, add --same-logic-as {job_id}. Otherwise start the new \
             processes with --upgrade, and run `tarn upgrade`",
            differences.join(", ")
        ))
    }
}

/// The [own code](tarn_plan::program::Program::own_code) of a version that had any.
pub fn own_code_of(version: Version) -> u32 {
    (version.logic >> 32) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build(binary: u64, same_logic_as: Option<&Identity>) -> Identity {
        Identity { binary, same_logic_as: same_logic_as.map(Identity::logic_id), ..Identity::default() }
    }

    #[test]
    fn a_declaration_that_is_left_in_a_deployment_covers_no_later_pair_of_builds() {
        let first = build(1, None);
        let (second, third) = (build(2, Some(&first)), build(3, Some(&first)));
        assert_eq!((second.conflict_with(&first), first.conflict_with(&second)), (None, None));
        assert_eq!(build(2, None).conflict_with(&second), None);
        assert!(third.conflict_with(&second).is_some_and(|why| why.contains(&second.logic_id())));
    }

    #[test]
    fn no_declaration_lets_in_another_release() {
        let running = Identity { release: Release::this(), ..build(1, None) };
        let release = Release { link_version: running.release.link_version + 1, ..running.release };
        let later = Identity { release, ..build(2, Some(&running)) };
        assert_eq!(later.conflict_with(&running).as_deref(), Some(OTHER_RELEASE));
    }
}
