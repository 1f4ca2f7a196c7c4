//! The store, through its public interface.

mod damage;
mod model;
mod proof;
mod sharing;
mod shelf;
mod support;
mod upkeep;
