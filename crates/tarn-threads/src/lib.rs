//! Threads of low priority, and locks that keep them from holding up an event loop.
//!
//! On crowded cores such a thread can wait seconds for its next turn, and it keeps its locks meanwhile. So the rule is that
//! **an event loop shares no lock with a lowered thread.** What both need is behind a [`CeilingMutex`]. Every other lock is a
//! [`Mutex`], which reports a breach of the rule as soon as both have taken it, with no need for a crowd.
//! `journal/priority-inversion.md` has the figures.

mod locks;
mod priority;

pub use locks::{CeilingMutex, Mutex};
pub use priority::{at_ordinary_priority, become_event_loop, give_way, gives_way, is_lowered, join_crowd};
