//! Warns in the status of a key whose missing number does not come. Nothing here changes what the stage does.

use crate::interpreter::Interpreter;
use crate::plan::graph::Wiring;
use crate::step::fault::{Result, catch};
use crate::step::{KeyBytes, Step};
use crate::task::spelling::{SpellKey, spell_interpreted};
use std::sync::Arc;

/// Longer than any wait that Tarn ends by itself.
const LONG_US: u64 = 40_000_000;

/// It watches one waiting record at a time.
pub(super) struct LongWaits {
    watched: Option<Watched>,
    pub speller: Speller,
}

pub(super) struct Speller {
    spell_key: Option<SpellKey>,
    interpreter: Option<Arc<dyn Interpreter>>,
}

impl Speller {
    /// What a message calls this key.
    pub fn name(&self, stage: &str, key: &[u8]) -> String {
        let spell = || match &self.interpreter {
            Some(interpreter) => Some(spell_interpreted(&**interpreter, Some(stage), key)),
            None => self.spell_key?(key),
        };
        catch(|| Ok(spell())).ok().flatten().map_or("a key".to_owned(), |key| format!("key {key}"))
    }
}

struct Watched {
    key: KeyBytes,
    number: u64,
    long_at_us: u64,
    warning: Option<Arc<str>>,
}

impl LongWaits {
    pub fn new(wiring: &Wiring<'_>) -> LongWaits {
        let spell_key = wiring.graph.vertices[wiring.setting.vertex.0].spell_key;
        LongWaits { watched: None, speller: Speller { spell_key, interpreter: wiring.graph.interpreter.clone() } }
    }

    #[inline]
    pub fn note_waiting(&mut self, now_us: u64, key: &[u8], number: u64) {
        self.watched.get_or_insert_with(|| Watched {
            key: key.into(),
            number,
            long_at_us: now_us + LONG_US,
            warning: None,
        });
    }

    /// Ends a step. `turn_of` gives the number whose turn it is.
    pub fn look(
        &mut self,
        step: &mut Step<'_>,
        turn_of: impl FnOnce(&mut Step<'_>, &[u8]) -> Result<u64>,
    ) -> Result<()> {
        let Some(Watched { key, number, long_at_us, warning }) = &mut self.watched else { return Ok(()) };
        let turn = turn_of(step, key)?;
        if turn >= *number {
            self.watched = None;
        } else if step.input.clock_us >= *long_at_us && warning.is_none() {
            let key = self.speller.name(step.stage(), key);
            *warning = Some(tarn_connectors::retry::warn_while_kept(format!(
                "has kept number {number} of {key} waiting in stage \"{}\" for over {} s, since it is the turn of number \
                 {turn}. If that will never come, give the key its next number with `tarn state set`",
                step.stage(),
                LONG_US / 1_000_000
            )));
        }
        Ok(())
    }

    pub fn forget(&mut self, is_erased: impl FnOnce(&[u8]) -> bool) {
        self.watched.take_if(|watched| is_erased(&watched.key));
    }

    pub fn next_timer_us(&self) -> Option<u64> {
        self.watched.as_ref().filter(|watched| watched.warning.is_none()).map(|watched| watched.long_at_us)
    }
}
