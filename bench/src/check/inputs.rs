//! Rule 1, from the inputs' side: every acknowledged payment has a verdict, and every invalid input one reject.

use super::findings::require;
use super::{Case, Evidence, Rule, reread};
use crate::contract::{Hex, Stream};
use crate::history::Receipt;
use crate::workload::Input;
use anyhow::Result;
use rayon::prelude::*;
use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The numbers of the payments that have a verdict.
pub struct Answered(Vec<AtomicU64>);

impl Answered {
    /// An empty set, with room for the numbers below `end`.
    pub fn new(end: u64) -> Answered {
        Answered((0..end.div_ceil(64)).map(|_| AtomicU64::new(0)).collect())
    }

    /// Adds `number`, and says whether it is new.
    pub fn insert(&self, number: u64) -> bool {
        let bit = 1 << (number % 64);
        self.0[(number / 64) as usize].fetch_or(bit, Relaxed) & bit == 0
    }

    fn contains(&self, number: u64) -> bool {
        self.0[(number / 64) as usize].load(Relaxed) >> (number % 64) & 1 == 1
    }
}

/// A flag that was sent.
pub struct SentFlag {
    pub id: u64,
    pub receipt: Receipt,
}

/// Each merchant's flags, in input order.
pub type Flags = HashMap<u64, Vec<SentFlag>>;

/// Invalid inputs can be equal, so they are counted by key and value.
type InvalidCounts = BTreeMap<(Option<Vec<u8>>, Vec<u8>), Copies>;

#[derive(Default)]
struct Copies {
    sent: u64,
    acknowledged: u64,
    rejected: u64,
}

/// Goes through the inputs that have no verdict. Returns the flags among them.
pub fn check(case: &Case<'_>, evidence: &Evidence<'_>, answered: &Answered) -> Result<Flags> {
    let (workload, receipts) = (case.workload, &evidence.history.receipts);
    let unanswered: Vec<u64> = (0..receipts.end()).into_par_iter().filter(|&it| !answered.contains(it)).collect();
    let (mut flags, mut invalid) = (Flags::new(), InvalidCounts::new());
    for number in unanswered {
        let Some(receipt) = receipts.find(workload, number) else { continue };
        match workload.input(number) {
            Input::Payment(payment) => {
                if let Some(acknowledged_us) = receipt.acknowledged_us {
                    let (card, id) = (payment.card, payment.id);
                    let message = format_args!(
                        "card {card:#x}: payment {id:#x}, acknowledged at {acknowledged_us}, has no verdict"
                    );
                    case.findings.add(Rule::ExactlyOnce, message);
                }
            }
            Input::Flag(flag) => flags.entry(flag.merchant).or_default().push(SentFlag { id: flag.id, receipt }),
            Input::Invalid(input) => {
                let copies = invalid.entry((input.key, input.value)).or_default();
                copies.sent += 1;
                copies.acknowledged += u64::from(receipt.acknowledged_us.is_some());
            }
        }
    }
    check_rejects(case, evidence, invalid)?;
    Ok(flags)
}

fn check_rejects(case: &Case<'_>, evidence: &Evidence<'_>, mut invalid: InvalidCounts) -> Result<()> {
    for (partition, sightings) in (0..).zip(&evidence.history.rejects) {
        reread::partition(case, evidence, Stream::Rejects, partition, sightings, |_, message| {
            invalid.entry((message.key.map(<[u8]>::to_vec), message.value.to_vec())).or_default().rejected += 1;
        })?;
    }
    for ((key, value), Copies { sent, acknowledged, rejected }) in invalid {
        require!(
            case,
            ExactlyOnce,
            (acknowledged..=sent).contains(&rejected),
            "key {}, value {}: {rejected} in rejects, but {sent} sent as invalid, with {acknowledged} acknowledged",
            key.as_deref().map_or("none".to_owned(), |key| Hex(key).to_string()),
            Hex(&value)
        );
    }
    Ok(())
}
