//! Tarn's rules as state machines without I/O, and its wire formats.
//!
//! There are two machines, [`Worker`] and [`Coordinator`]. Each is told the time and what has happened, and says what
//! to do. Real processes and the simulator drive the same code. `docs/design.md` states the rules, and each lives in
//! one place:
//!
//! | rule | home |
//! | --- | --- |
//! | 1. Ticks follow causality | `worker/gate.rs`, and `replica/primary/stepping.rs` for a step's tick |
//! | 2. Carry or wait | `replica/primary/carry.rs`, and `replica/primary/debts.rs` within a worker |
//! | 3. Report a tick | `replica/primary/report.rs` |
//! | 4. Commit only final output | `replica/primary/sink.rs`, and `append/` for a store without transactions |
//! | 5. Cuts need no barriers | `replica/primary/cuts.rs` |
//! | 6. A cut is complete | `coordinator/finality/ticker.rs`, and `coordinator/finality/checkpoints.rs` for a checkpoint |
//! | 7. Takeover, and 8. Check, don't count | `replica/primary/takeover.rs` |
//! | 9. Rollback | `coordinator/failover/takeover.rs`, `coordinator/failover/local_copies.rs`, `replica/primary/ledger_reader.rs` |
//! | 10. The ledger is fenced by seals | `log.rs`, and `replica/primary/seal.rs` under local finality |
//! | 11. Standbys join and leave in order | `coordinator/placement/standbys.rs`, and `replica/stale.rs` and `coordinator/placement/returning.rs` for a copy that returns |
//! | 12. A replay that differs stops the job | `replica/primary/stepping.rs`, `checksum.rs` |
//! | 13. One history commits to an output | `history.rs` |
//! | 14. A write waits until its step is settled | `settling.rs`, `replica/primary/calls.rs`, `replica/primary/sink.rs` |
//! | A primary trades places only from a standstill | `replica/primary/trade.rs` |
//! | Watermarks never overtake records | `replica/primary/watermarks.rs` |
//! | A replica that lacks files finds its own lenders | `lending/` |

pub mod append;
mod assignment;
pub mod background;
mod checksum;
mod config;
pub mod coordinator;
mod cut;
mod driver;
mod flow;
#[cfg(test)]
mod fuzz;
mod grid;
mod halt;
mod history;
mod ids;
mod job_phase;
mod lag;
pub mod lending;
pub mod link_codec;
mod log;
pub mod message;
mod outline;
mod provenance;
mod replica;
mod savepoint;
mod settling;
mod topology;
mod trace;
mod traffic;
pub mod varint;
mod waiver;
mod watermark;
pub mod wire;
pub mod worker;

pub use assignment::{Assignment, LedgerKey, Member, Move, Placement, Progress, Record, StandbySlot};
pub use checksum::StandIns;
pub use config::{Carry, Config, Finality, Limits, Safeguard};
pub use coordinator::Coordinator;
pub use cut::meta_of_part;
pub use grid::Grid;
pub use halt::{Cause, Halt};
pub use history::Claim;
pub use ids::{CoordinatorId, Epoch, Role, TaskId, Tick, Time, WorkerId};
pub use job_phase::{JobPhase, meta_at_rest};
pub use lag::{Lag, Stamp};
pub use outline::Outline;
pub use provenance::{Provenance, Shadow, Version};
pub use replica::primary::first_offset_in;
pub use savepoint::{frames_in_flight, part_at_rest};
pub use settling::Settling;
pub use topology::{Topology, Vertex, VertexId};
pub use trace::TraceEvent;
pub use traffic::Traffic;
pub use waiver::{
    CutBack, Repairs, Waiver, emptied_part, frames_between, part_between, part_with_meta, uncommitted_in_part,
};
pub use watermark::{Backlog, BacklogCause, Reliance, Watermark, Watermarks, with_backlog};
pub use worker::Worker;
