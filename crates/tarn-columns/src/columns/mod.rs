//! Between plain values and Arrow's arrays.

mod numbers;
mod read;
mod write;

pub use numbers::widened;
pub use read::{Reader, reader};
pub use write::Builder;
