//! The store, through its public interface.

mod damage;
mod model;
mod sharing;
mod support;
mod upkeep;
