//! The priority of background work.
//!
//! The [`Slack`](crate::Slack) decides how much of it is done. A low priority only keeps each piece from delaying a round.

use rustix::process::setpriority_process;
use std::cell::Cell;

/// The lowest there is, since a machine may have dozens of these threads and their shares add up.
pub(crate) const NICENESS: i32 = 19;

thread_local! {
    static GIVES_WAY: Cell<bool> = const { Cell::new(false) };
}

/// Lowers the calling thread's priority, and that of the threads that it starts.
pub fn give_way() {
    // Where that is not allowed, the work only competes on equal terms.
    let _ = setpriority_process(None, NICENESS);
    GIVES_WAY.set(true);
}

pub(crate) fn gives_way() -> bool {
    GIVES_WAY.get()
}
