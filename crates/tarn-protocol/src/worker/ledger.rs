//! Writes the new steps of all a worker's primaries to the ledger together: once a tick, or under local finality as soon as
//! the last write has been confirmed.

use super::Driver;
use super::roles::Roles;
use crate::replica::Shared;
use crate::{Finality, Role, Stamp, Tick, Time, wire};
use std::collections::VecDeque;

/// With more than this outstanding, steps wait and go in a larger write.
const WRITES_MAX: usize = 4;
/// Any store will take an entry of this size.
const ENTRY_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct LedgerWriter {
    /// The tick that was heard when a write last took all that there was.
    written_at: Tick,
    /// When the last tick to be heard is due to end.
    pub tick_ends: Stamp,
    /// Whether a write has been made ahead of the end of `written_at`.
    has_written_ahead: bool,
    /// When the last write was made.
    sent_at: Time,
    first: u64,
    outstanding: VecDeque<Write>,
}

struct Write {
    /// Where each of its entries ended.
    ends: Vec<(Role, u64)>,
    confirmed: bool,
}

impl LedgerWriter {
    /// No tick can be reported before the next is heard, so one write serves all its steps. That write is made as soon as
    /// no more of them are expected. But under local finality every frame waits for its write. So one is made whenever none is in
    /// flight, and a slow store gets one for each tick interval, as it would under global finality (`journal/default-finality.md`).
    pub fn poll(&mut self, now: Time, shared: &Shared, roles: &mut Roles, driver: &mut dyn Driver) {
        let Shared { config, heard, clock, .. } = shared;
        if *heard != self.written_at
            && std::mem::take(&mut self.has_written_ahead)
            && !roles.primaries_mut().any(|primary| primary.owes_ledger_below(*heard))
        {
            self.written_at = *heard;
        }
        let is_ending = (clock.read(now)..clock.read(now + driver.until_next_steps())).contains(&self.tick_ends);
        let is_ahead = is_ending && !std::mem::replace(&mut self.has_written_ahead, true);
        let mut is_due = match config.finality {
            Finality::Global => *heard != self.written_at || is_ahead,
            Finality::Local => {
                // Steps that come once in a tick interval must not miss their write by a hair.
                let slack = if driver.is_step_time() { driver.until_next_steps() / 2 } else { Time::ZERO };
                self.outstanding.is_empty() || now + slack >= self.sent_at + config.tick_interval
            }
        };
        while is_due && self.outstanding.len() < WRITES_MAX {
            if !self.write(now, config.limits.log_window_bytes(), roles, driver) {
                (self.written_at, is_due) = (*heard, false);
            }
        }
    }

    /// Takes an entry from each primary in turn, so that one's long log holds up no other. Returns whether it was full.
    fn write(&mut self, now: Time, limit_bytes: usize, roles: &mut Roles, driver: &mut dyn Driver) -> bool {
        let (mut ends, mut entries, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        while size_bytes < limit_bytes {
            let before = entries.len();
            for primary in roles.primaries_mut() {
                let Some(run) = primary.take_for_ledger(ENTRY_BYTES.min(limit_bytes)) else { continue };
                size_bytes += run.size_bytes();
                ends.push((primary.role, run.end()));
                entries.push((primary.role.task, wire::encode(&run)));
            }
            if entries.len() == before {
                break;
            }
        }
        if !entries.is_empty() {
            driver.write_ledger(self.first + self.outstanding.len() as u64, entries);
            self.outstanding.push_back(Write { ends, confirmed: false });
            self.sent_at = now;
        }
        size_bytes >= limit_bytes
    }

    /// Stops waiting for the writes of primaries that have all been replaced. They may be stuck on a dead connection.
    pub fn follow_assignment(&mut self, roles: &mut Roles) {
        for write in &mut self.outstanding {
            write.confirmed |= write.ends.iter().all(|(role, _)| roles.primary(*role).is_none());
        }
        self.pass_on_confirmed(roles);
    }

    /// Writes may be confirmed in any order, but a log is in the ledger only as far as it has no hole.
    pub fn confirm(&mut self, write: u64, roles: &mut Roles) {
        if let Some(write) = write.checked_sub(self.first).and_then(|index| self.outstanding.get_mut(index as usize)) {
            write.confirmed = true;
        }
        self.pass_on_confirmed(roles);
    }

    fn pass_on_confirmed(&mut self, roles: &mut Roles) {
        while let Some(write) = self.outstanding.pop_front_if(|write| write.confirmed) {
            self.first += 1;
            for (role, end) in write.ends {
                if let Some(primary) = roles.primary(role) {
                    primary.on_in_ledger(end);
                }
            }
        }
    }
}
