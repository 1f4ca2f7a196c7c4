//! Loads, injures and judges a Tarn job from outside.
//!
//! Nothing here is shared with the engine or with the pipeline. They are run as processes, and known only by their
//! commands, their HTTP and the Kestrel workload's description. `README.md` gives a tour, and shows how to add a scenario.

pub mod check;
pub mod clock;
pub mod contract;
pub mod faults;
pub mod fleet;
pub mod history;
pub mod load;
pub mod patience;
pub mod reader;
pub mod rig;
pub mod risk;
pub mod run;
pub mod scenarios;
pub mod serving;
pub mod transport;
pub mod waits;
pub mod workload;
