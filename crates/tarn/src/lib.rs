//! Exactly-once stream processing that recovers in moments.
