//! Going on from the tasks of a stopped job. A task adopts the state of the one that it replaces, in place, and takes
//! its share of any other's row by row. Slots differ between tasks, so all goes by stages' names.

use super::share::{self, KeyShare};
use super::{KeyTypes, Member, Meta, Slots, Task, read_meta};
use crate::collections::{chain, check_entry, check_map_key};
use crate::encoding::{put_field, take_field};
use crate::format::Schemas;
use crate::interpreter::{Interpreter, KeyType, Map, Occasion, StateCheck, within};
use crate::operators::broadcast::slot_of_entry;
use crate::operators::{Bequest, ENGINE_SLOT, Operator, Restore, stateful};
use crate::step::fault::{Fault, blame, catch};
use crate::upgrade::gaps::{self, Gaps};
use crate::upgrade::outliving;
use crate::upgrade::succession::Succession;
use bytes::Bytes;
use std::any::Any;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use tarn_connectors::partition_of;
use tarn_plan::program::{Failure, Hints, Inheriting, Legacy, Plan, Renames};
use tarn_plan::shape::Kind;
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
    /// If so, it takes on only the records that wait.
    is_discarded: bool,
    /// Whether the plan cannot vouch for its rows, so that each must be tried.
    is_opaque: bool,
    has_collections: bool,
    suffix_bytes: usize,
    succession: &'a Succession,
    /// If its code is in another language.
    check: Option<Box<dyn StateCheck>>,
    /// Where the types of its keys are noted, if the code may have changed since they were made.
    key_types: Option<&'a RefCell<KeyTypes>>,
}

/// What is known of the job that left some state.
#[derive(Clone, Copy)]
struct Former<'a> {
    version: u32,
    is_same_code: bool,
    hints: &'a Hints,
    heirs: &'a BTreeSet<String>,
    meta: &'a [u8],
}

impl<'a> Former<'a> {
    fn of(&Legacy { version, is_same_code, hints, heirs, meta, .. }: &Legacy<'a>) -> Self {
        Former { version, is_same_code, hints, heirs, meta }
    }

    /// Checks what `decode` makes of a stage's meta, and of the rows that belong to no key.
    fn check_rest(
        &self,
        stage: &str,
        succession: &Succession,
        key_types: &RefCell<KeyTypes>,
        decode: impl FnOnce() -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let broadcast = checking(self.check_of(stage, succession)?.as_deref(), decode)?;
        if !broadcast.is_empty() && !self.is_same_code {
            key_types.borrow_mut().of_maps.entry(Map::Broadcast(stage).name()).or_default().extend(broadcast);
        }
        Ok(())
    }

    fn check_of(&self, stage: &str, succession: &Succession) -> Result<Option<Box<dyn StateCheck>>, Fault> {
        let check = succession.interpreter.as_ref().map(|it| it.state_check(stage, self.version, self.hints));
        check.transpose().map_err(Fault::new)
    }
}

/// Has `check` see the values that `decode` makes, and gives [its answer](StateCheck::check_values).
fn checking(
    check: Option<&dyn StateCheck>,
    decode: impl FnOnce() -> Result<(), Fault>,
) -> Result<BTreeSet<String>, Fault> {
    let Some(check) = check else { return decode().map(|()| BTreeSet::new()) };
    let (mut decode, mut outcome) = (Some(decode), Ok(()));
    let key_types = check.check_values(&mut || outcome = decode.take().expect("it is called once")());
    outcome.map(|()| key_types)
}

impl Heir<'_> {
    /// Fails unless the stage would find, and could use, one of the rows of `own_key`. Its value must be converted.
    fn check_row(&self, own_key: &[u8], (key, slot, value): RawRow<'_>) -> Result<(), Fault> {
        let (check, mut key_types) = (self.check.as_deref(), self.key_types.map(RefCell::borrow_mut));
        self.succession.check_key(self.stage, own_key)?;
        if let Some(key_type) = check.map(|it| it.check_key(own_key)).transpose().map_err(Fault::new)?
            && let Some(types) = &mut key_types
        {
            types.note_of_stage(self.stage, key_type);
        }
        match (slot, check) {
            (ENGINE_SLOT, Some(check)) if self.has_collections => {
                chain::entry_in(key, value)?.map_or(Ok(()), |entry| check_entry(check, entry, key_types.as_deref_mut()))
            }
            (ENGINE_SLOT, _) if self.is_opaque => self.operator.borrow().check_entry(key, value),
            (ENGINE_SLOT, _) => Ok(()),
            _ => checking(check, || self.operator.borrow().check_value(key, value)).map(drop),
        }
    }

    /// What a discarded stage keeps of one of the rows in its slot.
    fn outliving_row(&self, own_key: &[u8], (key, slot, value): RawRow<'_>) -> Result<Option<Vec<u8>>, Fault> {
        let check_key = |record: &dyn Any| self.succession.check_outliving(self.stage, record, own_key);
        let kept = catch(|| self.operator.borrow().outliving_row(key, value, &check_key));
        let checked = kept.and_then(|kept| {
            kept.iter().try_for_each(|value| self.check_row(own_key, (key, slot, value))).map(|()| kept)
        });
        checked.map_err(outliving::with_remedy)
    }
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
    size_bytes: usize,
}

impl<'a> Filling<'a> {
    fn new(state: &'a mut State) -> Self {
        Filling { state, rows: Vec::new(), count: 0, size_bytes: 0 }
    }

    fn put(&mut self, (key, slot, value): RawRow<'_>) -> Result<(), Fault> {
        self.rows.clear();
        self.state.resolve(&[key], &mut self.rows)?;
        self.state.set(self.rows[0], slot, value);
        (self.count, self.size_bytes) = (self.count + 1, self.size_bytes + key.len() + value.len());
        if self.count == ROWS_PER_STEP || self.size_bytes >= tarn_state::ABSORBED_BYTES_MAX {
            (self.count, self.size_bytes) = (0, 0);
            self.state.absorb()?;
        }
        Ok(())
    }
}

impl Inheriting for Task {
    fn can_adopt(&self, former: &Plan, heirs: &BTreeSet<String>, meta: &[u8]) -> bool {
        self.may_adopt(former, heirs, meta)
    }

    fn with_types_of(&self, meta: &[u8], others: &[Bytes], heirs: &BTreeSet<String>) -> Result<Vec<u8>, Failure> {
        blame(self.first_stage(), || {
            let (mut meta, after): (Meta, _) = postcard::take_from_bytes(meta)?;
            for other in others.iter().filter(|other| !other.is_empty()) {
                let parts = postcard::from_bytes::<Meta>(other)?.parts;
                for (stage, theirs) in
                    parts.into_iter().filter(|(it, _)| heirs.contains(it) && self.processes.contains(it))
                {
                    let own = meta.parts.get(&stage).map_or(&[][..], |own| own);
                    meta.parts.extend(with_catalog_of(own, &theirs)?.map(|part| (stage, part.into())));
                }
            }
            Ok([&postcard::to_stdvec(&meta)?, after].concat())
        })
    }

    fn renamed(&self, meta: &[u8], renames: &Renames) -> Result<Vec<u8>, Failure> {
        if renames.is_empty() {
            return Ok(meta.to_vec());
        }
        blame(self.first_stage(), || {
            let (mut meta, after): (Meta, _) = postcard::take_from_bytes(meta)?;
            let name_of = |stage: String| renames.get(&stage).cloned().unwrap_or(stage);
            meta.slots.rename(name_of);
            meta.parts = meta.parts.into_iter().map(|(stage, part)| (name_of(stage), part)).collect();
            meta.parts.extend(Gaps::of(meta.parts.get(gaps::META_PART))?.renamed(renames).part());
            meta.defaults = meta.defaults.into_iter().map(|(stage, default)| (name_of(stage), default)).collect();
            Ok([&postcard::to_stdvec(&meta)?, after].concat())
        })
    }

    fn vet_checkpoint(&mut self, legacy: Legacy<'_>) -> Result<Vec<u8>, Failure> {
        self.doubt_checkpoint(legacy)
    }

    fn adopt(&mut self, legacy: Legacy<'_>, is_rescaled: bool) -> Result<(), Failure> {
        self.in_interpreter(Occasion::Upgrade, |task| task.adopt_state(legacy, is_rescaled))
    }

    fn has_rows_to_check(&self, former: &Plan, heirs: &BTreeSet<String>) -> bool {
        let mut stages = self.stage_names().filter(|stage| heirs.contains(*stage));
        stages.any(|stage| self.succession.is_opaque(stage) || self.succession.migrates(stage, former.version))
    }

    fn check_rows(&mut self, legacy: Legacy<'_>) -> Result<(), Failure> {
        self.in_interpreter(Occasion::Upgrade, |task| {
            let heirs = Heirs::of(task, Former::of(&legacy), &task.slots, task.succession.version)?;
            heirs.check_values(&task.succession, legacy.version, legacy.state)
        })
    }

    fn inherit(&mut self, legacy: Legacy<'_>, state: &mut State) -> Result<(), Failure> {
        self.in_interpreter(Occasion::Upgrade, |task| task.take_share(legacy, state))
    }

    fn end_inheriting(&mut self, former: &Plan, heirs: &BTreeSet<String>) {
        for (stage, mut operator) in Member::stages(&mut self.members) {
            if let Some(needs) = self.succession.needs.get(stage) {
                operator.note_filling(needs.filling(stage, former, heirs));
            }
        }
    }

    fn note_gaps(&mut self, gaps: &[u8]) -> Result<(), Failure> {
        let gaps = blame(self.first_stage(), || Ok(postcard::from_bytes(gaps)?))?;
        Rc::make_mut(&mut self.gaps).absorb(gaps, |_| true);
        Ok(())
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

/// A stage's part of a meta with the collections that only `theirs` has, if there are any.
fn with_catalog_of(own: &[u8], theirs: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
    let (mut own, after): (stateful::Meta, _) =
        if own.is_empty() { Default::default() } else { postcard::take_from_bytes(own)? };
    let (.., mut catalog): stateful::Meta = postcard::from_bytes(theirs)?;
    // A hidden part would have to be confirmed for as long as this task did not open the collection.
    catalog.retain(|entry| {
        entry.shape.0.iter().all(|it| !matches!(it.kind, Kind::Hidden(_)))
            && own.3.iter().all(|it| it.part != entry.part)
    });
    if catalog.is_empty() {
        return Ok(None);
    }
    own.3.extend(catalog);
    Ok(Some([&postcard::to_stdvec(&own)?, after].concat()))
}

impl Task {
    /// Whether it can do without rewriting every row.
    fn may_adopt(&self, former: &Plan, heirs: &BTreeSet<String>, meta: &[u8]) -> bool {
        // The rows of a stage that has gone must go with it, since no erasure could find a key in them later.
        let is_whole = |it: &str| heirs.contains(it) && !self.succession.discards(it, former.version);
        let stays = |it: &str| it == Schemas::SLOT_OWNER || is_whole(it) && self.stage_names().any(|own| own == it);
        // Each stage needs one more slot at most, and so do the schemas.
        let fits = |meta: Meta| meta.slots.has_room_for(self.stage_count + 1) && meta.slots.all_owners(stays);
        !self.succession.rewrites_state_of(former) && postcard::from_bytes(meta).is_ok_and(fits)
    }

    fn adopt_state(&mut self, legacy: Legacy<'_>, is_rescaled: bool) -> Result<(), Failure> {
        let (former, Legacy { version, heirs: names, meta, state, .. }) = (Former::of(&legacy), legacy);
        let Meta { mut slots, parts, keeps_lineage: had_lineage, portion: former_portion, awaited_turn, .. } =
            self.open_meta(meta, version, names)?;
        self.awaited_turn = self.awaited_turn.max(self.loading.awaited_turn(names, awaited_turn));
        self.keep_doubts(former)?;
        self.keep_gaps(parts.get(gaps::META_PART), version)?;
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
                let (meta, rest) = if keeps_timers && slot.is_some() { (part, &[][..]) } else { (&[][..], part) };
                operator.restore(Restore { stage, meta, slots: &mut slots, succession })?;
                former.check_rest(stage, succession, &self.key_types, || {
                    while !operator.load_slice(state)? {}
                    let slot = slot.unwrap_or_default();
                    let bequest = Bequest {
                        meta: rest,
                        state,
                        former_slot: slot,
                        slot,
                        had_lineage,
                        is_discarded: false,
                        former_portion,
                        portion,
                    };
                    if rest.is_empty() { Ok(()) } else { operator.inherit(bequest) }
                })
            })?;
        }
        self.with_schemas(|schemas| schemas.restore(&mut slots, state))?;
        self.slots = slots;

        if !keeps_timers {
            let heirs = Heirs::of(self, former, &self.slots, self.succession.version)?;
            let suffixes = heirs.0.iter().map(|(slot, heir)| (*slot, heir.suffix_bytes)).collect();
            KeyShare { portion, suffixes }.apply(state, former_portion)?;
        }
        Ok(())
    }

    fn keep_gaps(&mut self, part: Option<&Bytes>, version: u32) -> Result<(), Failure> {
        let gaps = blame(self.first_stage(), || Gaps::of(part))?;
        Rc::make_mut(&mut self.gaps).absorb(gaps, |stage| self.succession.keeps_gaps(stage, version));
        Ok(())
    }

    /// The same code makes the same keys, but may have yet to show that they are like those of the code before it.
    fn keep_doubts(&self, former: Former<'_>) -> Result<(), Failure> {
        if former.is_same_code {
            let (_, doubted, _) = blame(self.first_stage(), || read_meta(former.meta))?;
            let is_heir = |stage: &str| former.heirs.contains(stage) && self.stage_names().any(|own| own == stage);
            self.key_types.borrow_mut().take_on(doubted, is_heir);
        }
        Ok(())
    }

    /// Checks the defaults, and has the meta doubt the types of keys, as a reshaping does.
    fn doubt_checkpoint(&mut self, legacy: Legacy<'_>) -> Result<Vec<u8>, Failure> {
        let former = Former::of(&legacy);
        let meta =
            self.in_interpreter(Occasion::Upgrade, |task| task.open_meta(former.meta, former.version, former.heirs))?;
        if let Some(interpreter) = self.succession.interpreter.as_deref().filter(|_| !former.is_same_code) {
            self.check_keys(interpreter, former, &meta.slots, legacy.state)?;
        }
        blame(self.first_stage(), || match self.key_types.take() {
            key_types if key_types.is_empty() => Ok(legacy.meta.to_vec()),
            key_types => Ok(postcard::to_stdvec(&(meta, key_types))?),
        })
    }

    /// Fails at a key that the job's code could not make, and notes the types of those that it does not declare.
    ///
    /// It reads every row, since a stage may have few among the others'. Fixed code must get past a value that it may
    /// never read, so those are left alone.
    fn check_keys(
        &self,
        interpreter: &dyn Interpreter,
        former: Former<'_>,
        slots: &Slots,
        state: &mut State,
    ) -> Result<(), Failure> {
        let (heirs, has_same_hints) =
            (Heirs::of(self, former, slots, former.version)?, *former.hints == self.succession.hints);
        // The stages, and their collections, whose keys have the type that was declared before.
        let mut settled = BTreeSet::new();
        // The interpreter's lock is taken for one row at a time, since most may not need it.
        let run = |stage, check: &mut dyn FnMut() -> Result<(), Fault>| {
            within(interpreter, Occasion::Upgrade, || blame(stage, check))
        };
        let mut check_key = |stage, label: &[u8], check: &dyn Fn(&mut KeyTypes) -> Result<KeyType, Fault>| {
            let holder = (stage, label.to_vec());
            if settled.contains(&holder) {
                return Ok(());
            }
            run(stage, &mut || {
                let is_declared = matches!(check(&mut self.key_types.borrow_mut())?, KeyType::Declared);
                settled.extend((is_declared && has_same_hints).then(|| holder.clone()));
                Ok(())
            })
        };
        state.scan(|key, slot, value| {
            if let Some(heir) = slot_of_entry(key).filter(|_| slot == ENGINE_SLOT).and_then(|it| heirs.0.get(&it)) {
                let decode = || heir.operator.borrow().check_entry(key, value);
                return run(heir.stage, &mut || {
                    former.check_rest(heir.stage, heir.succession, &self.key_types, decode)
                });
            }
            let Some((Heir { stage, check: Some(check), has_collections, .. }, own_key)) = heirs.owner_of(key, slot)
            else {
                return Ok(());
            };
            check_key(*stage, b"", &|types| {
                Ok(types.note_of_stage(stage, check.check_key(own_key).map_err(Fault::new)?))
            })?;
            let has_entries = slot == ENGINE_SLOT && *has_collections;
            let entry = blame(stage, || if has_entries { chain::entry_in(key, value) } else { Ok(None) })?;
            entry.map_or(Ok(()), |it| check_key(stage, it.label, &|types| check_map_key(&**check, &it, Some(types))))
        })
    }

    fn take_share(&mut self, legacy: Legacy<'_>, state: &mut State) -> Result<(), Failure> {
        let (former, Legacy { version, heirs: names, meta, state: left, .. }) = (Former::of(&legacy), legacy);
        let Meta { slots, parts, keeps_lineage: had_lineage, portion: former_portion, awaited_turn, .. } =
            self.open_meta(meta, version, names)?;
        self.awaited_turn = self.awaited_turn.max(self.loading.awaited_turn(names, awaited_turn));
        self.keep_doubts(former)?;
        self.keep_gaps(parts.get(gaps::META_PART), version)?;
        let portion = self.portion;
        for (stage, mut operator) in Member::stages(&mut self.members).filter(|(stage, _)| names.contains(*stage)) {
            let Some(meta) = parts.get(stage) else { continue };
            let (former_slot, slot) = slots.find(stage).zip(self.slots.find(stage)).unwrap_or_default();
            let is_discarded = self.succession.discards(stage, version);
            let bequest =
                Bequest { meta, state: left, former_slot, slot, had_lineage, is_discarded, former_portion, portion };
            blame(stage, || former.check_rest(stage, &self.succession, &self.key_types, || operator.inherit(bequest)))?;
        }

        let (heirs, mut filling) = (Heirs::of(self, former, &slots, version)?, Filling::new(state));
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
        let own_slots = || self.slots.of(heir.stage).map(|(slot, _)| slot);
        let Some((first_slot, newest_slot)) = own_slots().next().zip(own_slots().last()) else { return Ok(()) };
        blame(heir.stage, || match slot {
            ENGINE_SLOT if heir.is_discarded => Ok(()),
            _ if heir.is_discarded => match heir.outliving_row(own_key, (key, slot, value))? {
                Some(value) => filling.put((key, newest_slot, &value)),
                None => Ok(()),
            },
            ENGINE_SLOT => {
                heir.check_row(own_key, (key, slot, value))?;
                filling.put((&chain::renamed(key, first_slot), slot, value))
            }
            _ => {
                let value = self.succession.convert(heir.stage, heir.version, value)?;
                heir.check_row(own_key, (key, slot, &value))?;
                filling.put((key, newest_slot, &value))
            }
        })
    }

    fn deal_rows(&self, legacy: Legacy<'_>, put: &mut dyn FnMut(Option<u32>, &[u8]) -> bool) -> Result<(), Failure> {
        let (heirs, mut row) =
            (Heirs::of(self, Former::of(&legacy), &self.slots_in(legacy.meta)?, legacy.version)?, Vec::new());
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
        let former = Former::of(&legacy);
        let (slots, mut left, mut own) = (self.slots_in(legacy.meta)?, Filling::new(legacy.state), Filling::new(state));
        // The interpreter is not held while the next section is awaited.
        for (is_for_all, section) in sections {
            self.in_interpreter(Occasion::Upgrade, |task| {
                let (heirs, mut rest) = (Heirs::of(task, former, &slots, former.version)?, &section[..]);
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

    fn slots_in(&self, meta: &[u8]) -> Result<Slots, Failure> {
        blame(self.first_stage(), || Ok(postcard::from_bytes::<Meta>(meta)?.slots))
    }

    /// Decodes the meta of a task of `version`, and checks the defaults of the `heirs` against it.
    fn open_meta(&self, meta: &[u8], version: u32, heirs: &BTreeSet<String>) -> Result<Meta, Failure> {
        let meta: Meta = blame(self.first_stage(), || Ok(postcard::from_bytes(meta)?))?;
        for (stage, former) in meta.defaults.iter().filter(|(stage, _)| heirs.contains(*stage)) {
            blame(stage, || self.succession.check_default(stage, version, former))?;
        }
        Ok(meta)
    }

    pub(super) fn stage_names(&self) -> impl Iterator<Item = &str> {
        self.members.iter().filter(|member| member.is_stage()).map(|member| member.label.stage())
    }
}

impl<'a> Heirs<'a> {
    /// `version` is that of each stage's newest slot.
    fn of(task: &'a Task, former: Former<'_>, slots: &Slots, version: u32) -> Result<Heirs<'a>, Failure> {
        let (mut heirs, succession) = (BTreeMap::new(), &task.succession);
        let key_types = (!former.is_same_code).then_some(&task.key_types);
        for member in task.members.iter().filter(|it| it.is_stage() && former.heirs.contains(it.label.stage())) {
            let (stage, operator) = (member.label.stage(), &*member.operator);
            let (is_opaque, has_collections) = (succession.is_opaque(stage), task.processes.contains(stage));
            for (slot, until) in slots.of(stage) {
                let (version, check) = (until.unwrap_or(version), blame(stage, || former.check_of(stage, succession))?);
                let suffix_bytes = operator.borrow().suffix_bytes();
                let heir = Heir {
                    stage,
                    operator,
                    version,
                    is_discarded: succession.discards(stage, former.version),
                    is_opaque,
                    has_collections,
                    suffix_bytes,
                    succession,
                    check,
                    key_types,
                };
                heirs.insert(slot, heir);
            }
        }
        Ok(Heirs(heirs))
    }

    /// The stage and the key that a value belongs to, if any.
    fn owner_of<'k>(&self, row_key: &'k [u8], slot: u8) -> Option<(&Heir<'a>, &'k [u8])> {
        let (slot, key) = share::owner_of(row_key, slot, |slot| Some(self.0.get(&slot)?.suffix_bytes))?;
        Some((&self.0[&slot], key))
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
            let Heir { stage, version, is_opaque, .. } = *heir;
            let Some(left) = wanted.get_mut(stage).filter(|_| is_opaque || slot != ENGINE_SLOT) else {
                return Ok(true);
            };
            blame(stage, || match slot {
                ENGINE_SLOT => heir.check_row(own_key, (key, slot, value)),
                _ => heir.check_row(own_key, (key, slot, &succession.convert(stage, version, value)?)),
            })?;
            *left -= 1;
            if *left == 0 {
                wanted.remove(stage);
            }
            Ok(!wanted.is_empty())
        })
    }
}
