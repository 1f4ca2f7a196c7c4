//! Worker and coordinator processes: the links, disks, threads and HTTP that drive the protocol.

pub mod program;
