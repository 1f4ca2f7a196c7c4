//! Why a job has failed: a cause for code to judge, and a message for people.
//!
//! The cause decides what `tarn recover` may give up, so it is set where the failure arises. Nothing reads the message,
//! which may quote a user's record and may be reworded at any time.

use crate::TaskId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt::Display;

/// Parts the message from the cause where a halt is stored or sent.
const SEPARATOR: char = '\u{1f}';

/// A failure that stops the job.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Halt {
    /// What kind of failure it is.
    pub cause: Cause,
    /// What has happened, and often the remedy.
    pub message: String,
}

/// The kinds of failure that have a remedy of their own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The job's code failed on a record, which a waiver would only bring to it again.
    Stage,
    /// A store is older than the checkpoint. No code mends that, so even a job that is reshaping may waive it.
    StoreLoss,
    /// The ledger has a gap, so it no longer tells how far the sources had read.
    LedgerLoss,
    /// This task's share of the checkpoint cannot be read.
    Unrestorable(TaskId),
    /// The same for a checkpoint that an earlier release took. That release cannot come back to give the task up, so even a
    /// job that is reshaping may.
    UnrestorableAfterMigration(TaskId),
    /// The next batch of an input partition is damaged.
    UnreadableInput,
    /// Kafka may have dropped tombstones from this input before the job read them.
    MissedDeletions(String),
    /// Anything else.
    Other,
    /// A build that stored no causes wrote the message. The runtime's `migration` finds the cause when it reads the record.
    Unrecorded,
}

impl Halt {
    /// A halt with exactly this message.
    pub fn new(cause: Cause, message: impl Into<String>) -> Halt {
        Halt { cause, message: message.into() }
    }

    /// A [`Cause::StoreLoss`].
    pub fn store_loss(what: impl Display) -> Halt {
        Halt::new(Cause::StoreLoss, format!("a store has lost what it had confirmed: {what}"))
    }

    /// A [`Cause::LedgerLoss`].
    pub fn ledger_loss(what: impl Display) -> Halt {
        Halt::new(Cause::LedgerLoss, format!("the ledger has lost decisions that it confirmed: {what}"))
    }

    /// A [`Cause::Unrestorable`].
    pub fn unrestorable(task: TaskId, why: impl Display) -> Halt {
        Halt::new(Cause::Unrestorable(task), format!("cannot restore the state of task {task}: {why}"))
    }

    /// A [`Cause::MissedDeletions`].
    pub fn missed_deletions(stream: &str, why: impl Display) -> Halt {
        let message = format!("the job may have missed deletions in input {stream:?}: {why}");
        Halt::new(Cause::MissedDeletions(stream.to_owned()), message)
    }
}

impl Cause {
    /// The task whose state a waiver may have to give up.
    pub fn unrestorable_task(&self) -> Option<TaskId> {
        match self {
            Cause::Unrestorable(task) | Cause::UnrestorableAfterMigration(task) => Some(*task),
            _ => None,
        }
    }

    /// Whether going back to the code that was stopped would not help, so that a job which is reshaping may waive it.
    pub fn is_beyond_former_code(&self) -> bool {
        matches!(self, Cause::StoreLoss | Cause::UnrestorableAfterMigration(_))
    }

    /// What may be kept of a failure for good, since it quotes no record.
    pub fn describe(&self) -> String {
        let kind = match self {
            Cause::Stage => "a stage failed".into(),
            Cause::StoreLoss => "a store had lost what it had confirmed".into(),
            Cause::LedgerLoss => "the ledger had lost decisions that it had confirmed".into(),
            Cause::Unrestorable(task) | Cause::UnrestorableAfterMigration(task) => {
                format!("the state of task {task} could not be restored")
            }
            Cause::UnreadableInput => "an input was damaged".into(),
            Cause::MissedDeletions(stream) => format!("the job may have missed deletions in input {stream:?}"),
            Cause::Other | Cause::Unrecorded => "the job failed".into(),
        };
        format!("{kind}; the leader's log of that time has the error")
    }

    /// Its stored name, which has no [`SEPARATOR`] in it. No name may change.
    fn code(&self) -> Option<String> {
        Some(match self {
            Cause::Stage => "stage".into(),
            Cause::StoreLoss => "store-loss".into(),
            Cause::LedgerLoss => "ledger-loss".into(),
            Cause::Unrestorable(task) => format!("unrestorable={}", task.0),
            Cause::UnrestorableAfterMigration(task) => format!("unrestorable-after-migration={}", task.0),
            Cause::UnreadableInput => "unreadable-input".into(),
            Cause::MissedDeletions(stream) if !stream.contains(SEPARATOR) => format!("missed-deletions={stream}"),
            // Kafka allows no topic of such a name.
            Cause::MissedDeletions(_) | Cause::Other => "other".into(),
            Cause::Unrecorded => return None,
        })
    }

    fn from_code(code: &str) -> Option<Cause> {
        Some(match code.split_once('=').unwrap_or((code, "")) {
            ("stage", "") => Cause::Stage,
            ("store-loss", "") => Cause::StoreLoss,
            ("ledger-loss", "") => Cause::LedgerLoss,
            ("unrestorable", task) => Cause::Unrestorable(TaskId(task.parse().ok()?)),
            ("unrestorable-after-migration", task) => Cause::UnrestorableAfterMigration(TaskId(task.parse().ok()?)),
            ("unreadable-input", "") => Cause::UnreadableInput,
            ("missed-deletions", stream) => Cause::MissedDeletions(stream.to_owned()),
            ("other", "") => Cause::Other,
            _ => return None,
        })
    }
}

impl From<String> for Halt {
    fn from(message: String) -> Halt {
        Halt::new(Cause::Other, message)
    }
}

impl From<&str> for Halt {
    fn from(message: &str) -> Halt {
        Halt::new(Cause::Other, message)
    }
}

/// It is one string, as it was before halts had causes, so builds with and without them can read each other's records. See
/// `journal/typed-failures.md`.
impl Serialize for Halt {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.cause.code() {
            Some(code) => serializer.serialize_str(&format!("{}{SEPARATOR}{code}", self.message)),
            None => serializer.serialize_str(&self.message),
        }
    }
}

impl<'de> Deserialize<'de> for Halt {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Halt, D::Error> {
        let text = String::deserialize(deserializer)?;
        let typed = text.rsplit_once(SEPARATOR).and_then(|(it, code)| Some(Halt::new(Cause::from_code(code)?, it)));
        Ok(typed.unwrap_or(Halt::new(Cause::Unrecorded, text)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;

    #[test]
    fn every_cause_keeps_its_stored_name_whatever_the_message_says() {
        for (cause, code) in [
            (Cause::Stage, "stage"),
            (Cause::StoreLoss, "store-loss"),
            (Cause::LedgerLoss, "ledger-loss"),
            (Cause::Unrestorable(TaskId(7)), "unrestorable=7"),
            (Cause::UnrestorableAfterMigration(TaskId(7)), "unrestorable-after-migration=7"),
            (Cause::UnreadableInput, "unreadable-input"),
            (Cause::MissedDeletions("a=b".into()), "missed-deletions=a=b"),
            (Cause::Other, "other"),
        ] {
            for message in ["", "cannot restore the state of task 3: so says a record", "a record\u{1f}store-loss"] {
                let halt = Halt::new(cause.clone(), message);
                let stored = wire::encode(&halt);
                assert_eq!(wire::decode(&stored), Ok(format!("{message}\u{1f}{code}")));
                assert_eq!(wire::decode(&stored), Ok(halt));
            }
        }
    }

    #[test]
    fn a_message_without_a_cause_is_kept_whole() {
        for message in ["", "it failed", "it failed\u{1f}on this"] {
            let (halt, stored) = (Halt::new(Cause::Unrecorded, message), wire::encode(&message));
            assert_eq!(wire::encode(&halt), stored);
            assert_eq!(wire::decode(&stored), Ok(halt));
        }
    }
}
