//! A seeded simulator that attacks the protocol.
