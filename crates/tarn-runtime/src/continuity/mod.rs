//! Checking that the stores still have the input and the output from which a job would go on.

pub mod deletions;
mod earlier_output;
pub mod ends;
pub mod former_sinks;
pub mod gaps;
pub mod input_check;
pub mod loads;
pub mod origins;
pub mod reload;
