//! Going on from the tasks of a stopped job. A task adopts the state of the one that it replaces, in place, and takes
//! its share of any other's row by row. Slots differ between tasks, so all goes by stages' names.

use super::{Member, Memo, Slots, Task};
use crate::collections::chain;
use crate::encoding::{put_field, take_field};
use crate::fault::{Fault, blame};
use crate::format::Schemas;
use crate::interpreter::Occasion;
use crate::operators::{Bequest, ENGINE_SLOT, Operator, Restore};
use crate::succession::Succession;
use bytes::Bytes;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use tarn_connectors::partition_of;
use tarn_runtime::program::{Failure, Inheriting, Legacy, Plan};
use tarn_state::{Row, State};

/// The new state gets to flush and evict after this many rows.
const ROWS_PER_STEP: usize = 1024;
/// How many of a stage's values a new migration is tried out on.
const VALUES_CHECKED: usize = 2048;

/// A stage that takes on the rows of one slot.
struct Heir<'a> {
    stage: &'a str,
    operator: &'a RefCell<dyn Operator>,
    /// The version that wrote the slot's values.
    version: u32,
    /// Whether the plan cannot vouch for its rows, so that each must be tried.
    is_opaque: bool,
}

/// By the slot that they take on.
struct Heirs<'a>(BTreeMap<u8, Heir<'a>>);

/// A key, a slot and a value.
type RawRow<'a> = (&'a [u8], u8, &'a [u8]);

/// A state that is given many rows.
struct Filling<'a> {
    state: &'a mut State,
    rows: Vec<Row>,
    count: usize,
}

impl<'a> Filling<'a> {
    fn new(state: &'a mut State) -> Self {
        Filling { state, rows: Vec::new(), count: 0 }
    }

    fn put(&mut self, (key, slot, value): RawRow<'_>) -> Result<(), Fault> {
        self.rows.clear();
        self.state.resolve(&[key], &mut self.rows)?;
        self.state.set(self.rows[0], slot, value);
        self.count += 1;
        if self.count.is_multiple_of(ROWS_PER_STEP) {
            self.state.absorb()?;
        }
        Ok(())
    }
}

impl Inheriting for Task {
    fn can_adopt(&self, former: &Plan, heirs: &BTreeSet<String>, memo: &[u8]) -> bool {
        self.may_adopt(former, heirs, memo)
    }

    fn adopt(&mut self, legacy: Legacy<'_>, is_rescaled: bool) -> Result<(), Failure> {
        self.in_interpreter(Occasion::Upgrade, |task| task.adopt_state(legacy, is_rescaled))
    }

    fn inherit(&mut self, legacy: Legacy<'_>, state: &mut State) -> Result<(), Failure> {
        self.in_interpreter(Occasion::Upgrade, |task| task.take_share(legacy, state))
    }

    fn deal(&self, legacy: Legacy<'_>, put: &mut dyn FnMut(Option<u32>, &[u8]) -> bool) -> Result<(), Failure> {
        self.deal_rows(legacy, put)
    }

    fn inherit_dealt(
        &mut self,
        legacy: Legacy<'_>,
        sections: &mut dyn Iterator<Item = (bool, bytes::Bytes)>,
        state: &mut State,
    ) -> Result<(), Failure> {
        self.take_dealt(legacy, sections, state)
    }
}

impl Task {
    /// Whether it can do without rewriting every row.
    fn may_adopt(&self, former: &Plan, heirs: &BTreeSet<String>, memo: &[u8]) -> bool {
        // The rows of a stage that has gone must go with it, since no erasure could find a key in them later.
        let stays =
            |it: &str| it == Schemas::SLOT_OWNER || heirs.contains(it) && self.stage_names().any(|own| own == it);
        // Each stage needs one more slot at most, and so do the schemas.
        let fits = |memo: Memo| memo.slots.has_room_for(self.stage_count + 1) && memo.slots.all_owners(stays);
        !self.succession.rewrites_state_of(former) && postcard::from_bytes(memo).is_ok_and(fits)
    }

    fn adopt_state(&mut self, legacy: Legacy<'_>, is_rescaled: bool) -> Result<(), Failure> {
        let Legacy { version, heirs: names, memo, state } = legacy;
        let Memo { mut slots, parts, keeps_lineage: had_lineage, portion: former_portion, awaited_turn, .. } =
            self.open_memo(memo, version, names)?;
        self.awaited_turn = self.awaited_turn.max(self.loading.awaited_turn(names, awaited_turn));
        blame(self.first_stage(), || Schemas::forget(&slots, state))?;
        // Otherwise stages read their timers, and store afresh those that are still theirs.
        let keeps_timers = !is_rescaled && had_lineage == self.keeps_lineage;
        let (portion, succession) = (self.portion, &self.succession);
        for (stage, mut operator) in Member::stages(&mut self.members) {
            let part = parts.get(stage).filter(|_| names.contains(stage)).map_or(&[][..], |part| part);
            let slot = slots.find(stage);
            blame(stage, || {
                if succession.migrates(stage, version) {
                    slots.supersede(stage, version)?;
                }
                let (memo, rest) = if keeps_timers && slot.is_some() { (part, &[][..]) } else { (&[][..], part) };
                operator.restore(Restore { stage, memo, slots: &mut slots, succession })?;
                while !operator.load_slice(state)? {}
                let slot = slot.unwrap_or_default();
                let bequest =
                    Bequest { memo: rest, state, former_slot: slot, slot, had_lineage, former_portion, portion };
                if rest.is_empty() { Ok(()) } else { operator.inherit(bequest) }
            })?;
        }
        self.with_schemas(|schemas| schemas.restore(&mut slots, state))?;
        self.slots = slots;

        let heirs = Heirs::of(self, names, &self.slots, self.succession.version);
        if !keeps_timers {
            state.retain(|key, slot| heirs.owner_of(key, slot).is_some_and(|(_, key)| portion.has_key(key)))?;
        }
        heirs.check_values(&self.succession, version, state)
    }

    fn take_share(&mut self, legacy: Legacy<'_>, state: &mut State) -> Result<(), Failure> {
        let Legacy { version, heirs: names, memo, state: left } = legacy;
        let Memo { slots, parts, keeps_lineage: had_lineage, portion: former_portion, awaited_turn, .. } =
            self.open_memo(memo, version, names)?;
        self.awaited_turn = self.awaited_turn.max(self.loading.awaited_turn(names, awaited_turn));
        let portion = self.portion;
        for (stage, mut operator) in Member::stages(&mut self.members).filter(|(stage, _)| names.contains(*stage)) {
            let Some(memo) = parts.get(stage) else { continue };
            let (former_slot, slot) = slots.find(stage).zip(self.slots.find(stage)).unwrap_or_default();
            let bequest = Bequest { memo, state: left, former_slot, slot, had_lineage, former_portion, portion };
            blame(stage, || operator.inherit(bequest))?;
        }

        let (heirs, mut filling) = (Heirs::of(self, names, &slots, version), Filling::new(state));
        left.scan(|key, slot, value| self.take_row(&heirs, (key, slot, value), &mut filling))
    }

    /// Adds one of a former task's rows, if it is this task's now.
    fn take_row(
        &self,
        heirs: &Heirs<'_>,
        (key, slot, value): RawRow<'_>,
        filling: &mut Filling<'_>,
    ) -> Result<(), Failure> {
        let Some((heir, own_key)) = heirs.owner_of(key, slot).filter(|(_, key)| self.portion.has_key(key)) else {
            return Ok(());
        };
        blame(heir.stage, || self.succession.check_key(heir.stage, heir.version, own_key))?;
        let own_slots = || self.slots.of(heir.stage).map(|(slot, _)| slot);
        let Some((first_slot, newest_slot)) = own_slots().next().zip(own_slots().last()) else { return Ok(()) };
        blame(heir.stage, || match slot {
            ENGINE_SLOT => {
                heir.is_opaque.then(|| heir.operator.borrow().check_entry(key, value)).transpose()?;
                filling.put((&chain::renamed(key, first_slot), slot, value))
            }
            _ => {
                let value = self.succession.convert(heir.stage, heir.version, value)?;
                heir.operator.borrow().check_value(key, &value)?;
                filling.put((key, newest_slot, &value))
            }
        })
    }

    fn deal_rows(&self, legacy: Legacy<'_>, put: &mut dyn FnMut(Option<u32>, &[u8]) -> bool) -> Result<(), Failure> {
        let (heirs, mut row) =
            (Heirs::of(self, legacy.heirs, &self.slots_in(legacy.memo)?, legacy.version), Vec::new());
        legacy.state.scan_while(|key, slot, value| {
            let heir = heirs.owner_of(key, slot).map(|(_, key)| partition_of(key, self.portion.parallelism));
            let is_for_all = slot == ENGINE_SLOT && chain::owner_of(key).is_none();
            if heir == Some(self.portion.index) || heir.is_none() && !is_for_all {
                return Ok(true);
            }
            row.clear();
            row.push(slot);
            [key, value].into_iter().for_each(|field| put_field(field, &mut row));
            Ok(put(heir, &row))
        })
    }

    fn take_dealt(
        &mut self,
        legacy: Legacy<'_>,
        sections: &mut dyn Iterator<Item = (bool, Bytes)>,
        state: &mut State,
    ) -> Result<(), Failure> {
        let (slots, mut left, mut own) = (self.slots_in(legacy.memo)?, Filling::new(legacy.state), Filling::new(state));
        // The interpreter is not held while the next section is awaited.
        for (is_for_all, section) in sections {
            self.in_interpreter(Occasion::Upgrade, |task| {
                let (heirs, mut rest) = (Heirs::of(task, legacy.heirs, &slots, legacy.version), &section[..]);
                while let Some(&slot) = rest.split_off_first() {
                    let mut field =
                        || take_field(&mut rest).expect("a section that matches its checksum has whole rows");
                    let row = (field(), slot, field());
                    match is_for_all {
                        true => blame(task.first_stage(), || left.put(row))?,
                        false => task.take_row(&heirs, row, &mut own)?,
                    }
                }
                Ok::<_, Failure>(())
            })?;
        }
        self.inherit(legacy, state)
    }

    fn slots_in(&self, memo: &[u8]) -> Result<Slots, Failure> {
        blame(self.first_stage(), || Ok(postcard::from_bytes::<Memo>(memo)?.slots))
    }

    /// Decodes the memo of a task of `version`, and checks the defaults of the `heirs` against it.
    fn open_memo(&self, memo: &[u8], version: u32, heirs: &BTreeSet<String>) -> Result<Memo, Failure> {
        let memo: Memo = blame(self.first_stage(), || Ok(postcard::from_bytes(memo)?))?;
        for (stage, former) in memo.defaults.iter().filter(|(stage, _)| heirs.contains(*stage)) {
            blame(stage, || self.succession.check_default(stage, version, former))?;
        }
        Ok(memo)
    }

    pub(super) fn stage_names(&self) -> impl Iterator<Item = &str> {
        self.members.iter().filter(|member| member.is_stage()).map(|member| member.label.stage())
    }
}

impl<'a> Heirs<'a> {
    /// `version` is that of each stage's newest slot.
    fn of(task: &'a Task, names: &BTreeSet<String>, slots: &Slots, version: u32) -> Heirs<'a> {
        let mut heirs = BTreeMap::new();
        for member in task.members.iter().filter(|member| member.is_stage() && names.contains(member.label.stage())) {
            let (stage, operator) = (member.label.stage(), &*member.operator);
            let is_opaque = task.succession.is_opaque(stage);
            let heir = |until: Option<u32>| Heir { stage, operator, version: until.unwrap_or(version), is_opaque };
            heirs.extend(slots.of(stage).map(|(slot, until)| (slot, heir(until))));
        }
        Heirs(heirs)
    }

    /// The stage and the key that a value belongs to. Timers and broadcast state have none: stages see to those.
    fn owner_of<'k>(&self, row_key: &'k [u8], slot: u8) -> Option<(&Heir<'a>, &'k [u8])> {
        if slot == ENGINE_SLOT {
            return chain::owner_of(row_key).and_then(|(slot, key)| Some((self.0.get(&slot)?, key)));
        }
        self.0.get(&slot).map(|heir| (heir, heir.operator.borrow().key_of_row(row_key)))
    }

    /// Finds what the plan cannot, while `former_version` can still go on: any row of an opaque stage that does not fit,
    /// and a new migration that fails. It looks for each stage's rows, however few they are among the others'.
    fn check_values(&self, succession: &Succession, former_version: u32, state: &mut State) -> Result<(), Failure> {
        let quota = |Heir { stage, is_opaque, .. }: &Heir<'a>| match is_opaque {
            true => Some((*stage, usize::MAX)),
            false => succession.migrates(stage, former_version).then_some((*stage, VALUES_CHECKED)),
        };
        let mut wanted = BTreeMap::from_iter(self.0.values().filter_map(quota));
        if wanted.is_empty() {
            return Ok(());
        }
        state.scan_while(|key, slot, value| {
            let Some((heir, own_key)) = self.owner_of(key, slot) else { return Ok(true) };
            let Heir { stage, operator, version, is_opaque } = *heir;
            let Some(left) = wanted.get_mut(stage).filter(|_| is_opaque || slot != ENGINE_SLOT) else {
                return Ok(true);
            };
            blame(stage, || succession.check_key(stage, former_version, own_key))?;
            blame(stage, || match slot {
                ENGINE_SLOT => operator.borrow().check_entry(key, value),
                _ => operator.borrow().check_value(key, &succession.convert(stage, version, value)?),
            })?;
            *left -= 1;
            if *left == 0 {
                wanted.remove(stage);
            }
            Ok(!wanted.is_empty())
        })
    }
}
