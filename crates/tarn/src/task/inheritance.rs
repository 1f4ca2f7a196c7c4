//! Taking a task's share of what a task of a stopped job left. Slots are numbered anew, so all goes by stages' names.

use super::{Member, Memo, Task};
use crate::collections::chain;
use crate::fault::{Fault, blame};
use crate::operators::{Bequest, ENGINE_SLOT, Operator};
use std::collections::BTreeMap;
use tarn_runtime::program::{Failure, Legacy};
use tarn_state::State;

/// The new state gets to flush and evict after this many rows.
const ROWS_PER_STEP: usize = 1024;

/// A stage that takes on the rows of one slot.
struct Heir<'a> {
    stage: &'a str,
    operator: &'a dyn Operator,
    slot: u8,
}

impl Task {
    pub(super) fn take_share(&mut self, legacy: Legacy<'_>, state: &mut State) -> Result<(), Failure> {
        let Legacy { version, heirs: names, memo, state: left } = legacy;
        let Memo { slots, parts, keeps_lineage, .. } = blame(self.first_stage(), || Ok(postcard::from_bytes(memo)?))?;
        let (portion, mut heirs) = (self.portion, BTreeMap::new());
        for (stage, operator) in Member::stages(&mut self.members).filter(|(stage, _)| names.contains(*stage)) {
            let both = slots.find(stage).zip(self.slots.find(stage));
            if let Some(memo) = parts.get(stage) {
                let (former_slot, slot) = both.unwrap_or_default();
                let bequest = Bequest { memo, state: left, former_slot, slot, had_lineage: keeps_lineage, portion };
                blame(stage, || operator.inherit(bequest))?;
            }
            heirs.extend(both.map(|(former_slot, slot)| (former_slot, Heir { stage, operator: &**operator, slot })));
        }

        let (mut rows, mut count) = (Vec::new(), 0);
        let mut put = |key: &[u8], slot: u8, value: &[u8]| -> Result<(), Fault> {
            rows.clear();
            state.resolve(&[key], &mut rows)?;
            state.set(rows[0], slot, value);
            count += 1;
            if count % ROWS_PER_STEP == 0 {
                state.absorb()?;
            }
            Ok(())
        };
        left.scan(|key, slot, value| {
            // The engine's other rows are timers, which the stages have just taken.
            let owner = if slot == ENGINE_SLOT { chain::owner_of(key) } else { Some((slot, key)) };
            let Some((heir, owning_key)) = owner.and_then(|(slot, key)| Some((heirs.get(&slot)?, key))) else {
                return Ok(());
            };
            blame(heir.stage, || match slot {
                ENGINE_SLOT if portion.has_key(owning_key) => put(&chain::renamed(key, heir.slot), slot, value),
                ENGINE_SLOT => Ok(()),
                _ if !portion.has_key(heir.operator.key_of_row(key)) => Ok(()),
                _ => {
                    let converted = self.succession.convert(heir.stage, version, value)?;
                    let value = converted.as_deref().unwrap_or(value);
                    heir.operator.check_value(value)?;
                    put(key, heir.slot, value)
                }
            })
        })
    }
}
