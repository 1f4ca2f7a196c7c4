//! Tarn's rules as state machines without I/O, and its wire formats.

mod topology;
mod words;

pub use topology::{Topology, Vertex, VertexId};
pub use words::{Epoch, Role, TaskId, Tick};
