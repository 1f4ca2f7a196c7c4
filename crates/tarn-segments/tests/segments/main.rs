//! The store, through its public interface.

mod damage;
mod model;
mod sharing;
mod shelf;
mod support;
mod upkeep;
