//! How a primary makes an [edit](tarn_plan::edit) exactly once.
//!
//! It first *stages* the edit in a row of its state. Once a checkpoint has that row, so does whatever a replay starts from.
//! A step then logs only the edit's id, makes the changes, and leaves a *receipt* in their place. So the ledger, whose disks
//! Tarn cannot purge, never has the key. And the receipt shares the fate of the changes, so a request may be repeated freely.

use super::{TaskRunner, stop_job};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tarn_plan::edit::{Change, Edit, EditId, Standing};
use tarn_plan::program::Failure;
use tarn_protocol::{Halt, Tick};
use tarn_runtime::decisions::foreign;
use tarn_runtime::threads::die;
use tarn_state::{Purge, State};

/// The slot of the engine's own rows.
const SLOT: u8 = 0;
/// How many edits a task remembers.
const REMEMBERED: usize = 1024;
/// How many keys its older receipts may speak of, at a byte each.
const REMEMBERED_KEYS: usize = 1 << 20;

/// What the row holds.
#[derive(Default, Serialize, Deserialize)]
struct Book {
    /// See [`EditId::run`].
    run: u64,
    /// The highest id that has made room for others.
    forgotten: Option<EditId>,
    /// Each with the tick of the step that wrote it.
    entries: BTreeMap<EditId, (Tick, Entry)>,
}

#[derive(Serialize, Deserialize)]
enum Entry {
    Staged(Vec<Change>),
    Receipt(Vec<bool>),
}

/// What a primary has been asked to do.
#[derive(Default)]
pub(crate) struct Edits {
    /// One at a time, so that the row is still as it was when this was decided.
    next: Option<Box<Next>>,
    purges: BTreeMap<EditId, Purge>,
    /// The last search's outcome. A long one outlasts the leader's patience, and is asked for again.
    found: Option<(EditId, Vec<bool>)>,
}

enum Next {
    /// With the tick of the step, once that has been chosen.
    Stage(Edit, Option<Tick>),
    Make(EditId),
}

impl Edits {
    /// Says how far the edit has come, and has the next step take it further if it can. `checkpoint` is the last complete one.
    pub fn advance(&mut self, edit: Edit, checkpoint: Tick, state: &State) -> Standing {
        let mut book = Book::read(edit.id.run, state).unwrap_or_else(|reason| die(reason));
        let next = match book.entries.remove(&edit.id) {
            Some((tick, Entry::Receipt(found))) => return Standing::Made(tick, found),
            Some((tick, Entry::Staged(_))) if checkpoint <= tick => return Standing::Staged(tick),
            Some((_, Entry::Staged(_))) => Next::Make(edit.id),
            None if Some(edit.id) <= book.forgotten => return Standing::Forgotten,
            None => Next::Stage(edit, None),
        };
        self.next.get_or_insert_with(|| next.into());
        Standing::Waiting
    }

    /// Has the state replace its files, once for this edit. Gives whether it has.
    pub fn purge(&mut self, id: EditId, state: &mut State) -> bool {
        let purge = self.purges.entry(id).or_insert_with(|| state.purge()).clone();
        if self.purges.len() > REMEMBERED {
            self.purges.pop_first();
        }
        state.poll_purge(&purge)
    }

    #[inline]
    pub(super) fn want_step(&self) -> bool {
        self.next.is_some()
    }

    /// For the live step with this tick: the edit that it is to make, if any.
    pub(super) fn choose(&mut self, tick: Tick) -> Option<EditId> {
        match self.next.as_deref_mut()? {
            Next::Stage(_, chosen) => chosen.replace(tick).and(None),
            Next::Make(id) => Some(*id),
        }
    }

    /// Stages the edit that was chosen for this step, if one was. A replay need not repeat that.
    #[cold]
    pub(super) fn stage(&mut self, state: &mut State) -> Result<(), Halt> {
        let chosen = self.next.take_if(|next| matches!(**next, Next::Stage(_, Some(_))));
        let Some(Next::Stage(Edit { id, changes }, Some(tick))) = chosen.map(|next| *next) else { return Ok(()) };
        let mut book = Book::read(id.run, state)?;
        book.entries.insert(id, (tick, Entry::Staged(changes)));
        if book.entries.len() > REMEMBERED {
            book.forgotten = book.entries.pop_first().map(|(id, _)| id);
        }
        book.write(state);
        Ok(())
    }

    /// Has `change` make each change of a staged edit, live or in a replay.
    #[cold]
    pub(super) fn make(
        &mut self,
        (id, tick): (EditId, Tick),
        state: &mut State,
        mut change: impl FnMut(&Change, &mut State) -> Result<Vec<bool>, Failure>,
    ) -> Result<(), Halt> {
        self.next = None;
        let mut book = Book::read(id.run, state)?;
        let Some((_, Entry::Staged(changes))) = book.entries.remove(&id) else {
            panic!("a step makes only an edit that a checkpoint before it has staged")
        };
        let found = changes.iter().map(|it| change(it, state).map_err(stop_job)).collect::<Result<Vec<_>, _>>()?;
        // An edit that was given up would keep an erased key for good. One that is still wanted is staged again.
        let is_erased = |other: &Change| changes.iter().any(|it| it.is_erasure && !it.keys.is_disjoint(&other.keys));
        book.entries.retain(|_, (_, entry)| !matches!(entry, Entry::Staged(others) if others.iter().any(is_erased)));
        book.entries.insert(id, (tick, Entry::Receipt(found.concat())));
        let count = |(_, entry): &(Tick, Entry)| if let Entry::Receipt(found) = entry { found.len() } else { 0 };
        while book.entries.range(..id).map(|(_, older)| count(older)).sum::<usize>() > REMEMBERED_KEYS {
            book.forgotten = book.entries.pop_first().map(|(id, _)| id);
        }
        book.write(state);
        Ok(())
    }
}

impl TaskRunner {
    /// See [`Errand::Find`](tarn_plan::edit::Errand::Find).
    pub fn find(&mut self, erasure: &Edit, state: &mut State, answer_pings: &dyn Fn()) -> Result<Vec<bool>, String> {
        if let Some((_, found)) = self.edits.found.as_ref().filter(|(id, _)| *id == erasure.id) {
            return Ok(found.clone());
        }
        let keep_alive = || {
            self.process.activity.note_progress();
            answer_pings();
        };
        let of_changes = erasure.changes.iter().map(|it| self.stages.find(it, state, &keep_alive));
        let found = of_changes.collect::<Result<Vec<_>, _>>().map_err(|failure| failure.to_string())?.concat();
        self.edits.found = Some((erasure.id, found.clone()));
        Ok(found)
    }
}

impl Book {
    /// What an earlier run left counts for nothing, and may be of another stored format.
    fn read(run: u64, state: &State) -> Result<Book, String> {
        let row = state.peek(tarn_plan::edit::ROW);
        let stored = row.value(SLOT).unwrap_or_else(|error| die(error));
        match stored.filter(|bytes| postcard::from_bytes(bytes) == Ok(run)) {
            Some(bytes) => postcard::from_bytes(bytes).map_err(foreign),
            None => Ok(Book { run, ..Book::default() }),
        }
    }

    fn write(&self, state: &mut State) {
        let row = state.resolve_one(tarn_plan::edit::ROW).unwrap_or_else(|error| die(error));
        state.set(row, SLOT, &postcard::to_stdvec(self).expect("it holds only bytes and numbers"));
        state.end_step();
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_edits: Entry, Book);

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_state::Pool;

    fn tick(span: u32) -> Tick {
        Tick { span, ..Tick::ZERO }
    }

    fn edit(nonce: u64, is_erasure: bool) -> Edit {
        let change = Change { stage: "count".into(), keys: [b"alice".into()].into(), action: Vec::new(), is_erasure };
        Edit { id: EditId { nonce, ..EditId::default() }, changes: vec![change] }
    }

    struct Primary(Edits, State);

    impl Primary {
        fn new() -> Primary {
            Primary(Edits::default(), State::create(&Pool::new(64 << 20).unwrap(), "never-written".into()))
        }

        /// Is asked, and takes a step with the tick `span`. Gives its answer, and how many changes the step made.
        fn ask(&mut self, edit: &Edit, checkpoint: u32, span: u32) -> (Standing, usize) {
            let (Primary(edits, state), mut count) = (self, 0);
            let standing = edits.advance(edit.clone(), tick(checkpoint), state);
            let change = |_: &Change, _: &mut State| {
                count += 1;
                Ok(vec![true])
            };
            match edits.choose(tick(span)) {
                Some(id) => edits.make((id, tick(span)), state, change).unwrap(),
                None => edits.stage(state).unwrap(),
            }
            (standing, count)
        }

        fn has_key(&self) -> bool {
            self.1.peek(tarn_plan::edit::ROW).value(SLOT).unwrap().unwrap().windows(5).any(|bytes| bytes == b"alice")
        }
    }

    #[test]
    fn an_edit_waits_for_a_checkpoint_and_is_made_once_by_a_primary_and_its_successor() {
        let (mut primary, mut standby, edit) = (Primary::new(), Primary::new(), edit(1, false));
        assert_eq!(primary.ask(&edit, 1, 5), (Standing::Waiting, 0));
        assert_eq!(primary.ask(&edit, 5, 6), (Standing::Staged(tick(5)), 0));
        assert_eq!(primary.ask(&edit, 6, 7), (Standing::Waiting, 1));
        primary.1.cut(true).iter().for_each(|chunk| standby.1.apply(chunk).unwrap());
        for mut asked in [primary, standby] {
            assert_eq!(asked.ask(&edit, 9, 9), (Standing::Made(tick(7), vec![true]), 0));
        }
    }

    #[test]
    fn an_erasure_leaves_its_key_in_no_edit_that_was_given_up() {
        let mut primary = Primary::new();
        primary.ask(&edit(1, false), 0, 1);
        primary.ask(&edit(2, true), 0, 1);
        assert!(primary.has_key());
        primary.ask(&edit(2, true), 2, 2);
        assert!(!primary.has_key());
    }

    #[test]
    fn an_edit_whose_receipt_has_made_room_is_not_made_again() {
        let mut primary = Primary::new();
        for nonce in 0..=REMEMBERED as u64 {
            assert_eq!([1, 2].map(|span| primary.ask(&edit(nonce, false), span, span).1), [0, 1]);
        }
        assert_eq!(primary.ask(&edit(0, false), 9, 9), (Standing::Forgotten, 0));
    }

    #[test]
    fn fuzz_books_and_errands() {
        tarn_fuzz::Fuzz::new("edits' receipts and errands").value(&Book::default()).run(|input| {
            postcard::from_bytes::<Book>(input).is_ok() | postcard::from_bytes::<tarn_plan::edit::Errand>(input).is_ok()
        });
    }
}
