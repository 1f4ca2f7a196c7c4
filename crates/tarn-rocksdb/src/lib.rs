//! This crate has no code. Its build script compiles the library that the `rocksdb` crate links to.
