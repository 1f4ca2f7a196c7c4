//! Compiles RocksDB in place of `librocksdb-sys`, which takes several times as long, and starts again for each project,
//! profile and change of features. `journal/first-build.md` has the figures.
//!
//! `ROCKSDB_LIB_DIR` tells that crate to compile nothing and ask the linker for `librocksdb`. This script supplies it.

use std::error::Error;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{env, io};

/// The value of `ROCKSDB_LIB_DIR` in `.cargo/config.toml`. Any other is a library of the user's own.
const OURS: &str = "compiled-by-tarn";
const LIBRARY: &str = "librocksdb.a";
/// RocksDB's 350 files each include much the same headers, so they are compiled as a few large units. Fewer would
/// leave cores idle, and each takes nearly 2 GiB of memory as it is.
const UNITS: u64 = 6;
/// What Tarn never calls. The linker drops the functions of the C API that refer to it.
const LEFT_OUT: &[&str] = &[
    "tools/",
    "util/build_version.cc",
    "utilities/backup/",
    "utilities/blob_db/",
    "utilities/persistent_cache/",
    "utilities/secondary_index/",
    "utilities/simulator_cache/",
    "utilities/sorted_run_builder/",
    "utilities/transactions/lock/",
    "utilities/transactions/optimistic_",
    "utilities/transactions/pessimistic_",
    "utilities/transactions/transaction_",
    "utilities/transactions/write_",
];
/// As `librocksdb-sys` has them on Linux.
const DEFINES: &[&str] = &[
    "HAVE_ALIGNED_NEW",
    "HAVE_UINT128_EXTENSION",
    "NDEBUG",
    "OS_LINUX",
    "ROCKSDB_AUXV_GETAUXVAL_PRESENT",
    "ROCKSDB_FALLOCATE_PRESENT",
    "ROCKSDB_LIB_IO_POSIX",
    "ROCKSDB_PLATFORM_POSIX",
    "ROCKSDB_RANGESYNC_PRESENT",
    "ROCKSDB_SCHED_GETCPU_PRESENT",
];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-env-changed=ROCKSDB_LIB_DIR");
    let Some(chosen) = env::var_os("ROCKSDB_LIB_DIR") else {
        println!("cargo::warning=RocksDB was compiled the slow way; copy Tarn's .cargo/config.toml to this project");
        return Ok(());
    };
    if chosen != OURS {
        return Ok(());
    }
    let package = PathBuf::from(env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR")?);
    let out = PathBuf::from(env::var("OUT_DIR")?);
    let (build, units) = (settings(), units(&package)?);

    let name = format!("rocksdb-{:016x}", fingerprint(&build, &package, &units)?);
    let (cache, _lock) =
        user_cache().and_then(|dir| lock(dir.join(&name)).ok()).map_or_else(|| lock(out.join(name)), Ok)?;
    if !cache.join(LIBRARY).exists() {
        compile(build, &package, &units, &cache)?;
    }
    // With a link of its own, a project still builds after the cache has been emptied.
    let (cached, own) = (cache.join(LIBRARY), out.join(LIBRARY));
    let _ = fs::remove_file(&own);
    fs::hard_link(&cached, &own).or_else(|_| fs::copy(&cached, &own).map(drop))?;
    println!("cargo::rustc-link-search=native={}", out.display());
    Ok(())
}

/// None of these follows Cargo's profile, so all profiles share one library. `-O2` is RocksDB's own choice.
fn settings() -> cc::Build {
    let mut build = cc::Build::new();
    build.cpp(true).std("c++20").opt_level(2).debug(false).force_frame_pointer(false).warnings(false);
    build.flags(["-include", "cstdint"]).cargo_metadata(false);
    // Every table is checksummed as it is written and as it is uploaded, and RocksDB picks the way when it is compiled.
    if env::var("CARGO_CFG_TARGET_ARCH").is_ok_and(|arch| arch == "x86_64") {
        build.flags(["-msse4.2", "-mpclmul"]);
    }
    for name in DEFINES {
        build.define(name, None);
    }
    build
}

/// The text of each unit: a run of `#include`s. Neighbours in the list share the most headers and templates.
fn units(package: &Path) -> io::Result<Vec<String>> {
    let list = fs::read_to_string(package.join("rocksdb_lib_sources.txt"))?;
    let wanted = list.split_whitespace().filter(|file| !LEFT_OUT.iter().any(|part| file.starts_with(part)));
    let sized = wanted.map(|file| Ok((file, fs::metadata(package.join("rocksdb").join(file))?.len())));
    let files = sized.collect::<io::Result<Vec<_>>>()?;
    let total_bytes: u64 = files.iter().map(|(_, size_bytes)| size_bytes).sum();
    let (mut units, mut dealt_bytes) = (vec![String::new(); UNITS as usize], 0);
    for (file, size_bytes) in files {
        units[(dealt_bytes * UNITS / (total_bytes + 1)) as usize] += &format!("#include \"{file}\"\n");
        dealt_bytes += size_bytes;
    }
    Ok(units)
}

/// Covers all that the library depends on: RocksDB's version, the files, the target, the compiler and its flags.
fn fingerprint(build: &cc::Build, package: &Path, units: &[String]) -> Result<u64, Box<dyn Error>> {
    let compiler = build.try_get_compiler()?;
    let versions = (
        compiler.to_command().arg("--version").output()?.stdout,
        fs::read(package.join("rocksdb/include/rocksdb/version.h"))?,
        fs::read(package.join("build_version.cc"))?,
    );
    let all = format!("{:?}", (versions, units, env::var("TARGET")?, compiler.args()));
    Ok(xxhash_rust::xxh3::xxh3_64(all.as_bytes()))
}

fn user_cache() -> Option<PathBuf> {
    let named = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|dir| dir.is_absolute());
    Some(named.or_else(|| Some(env::home_dir()?.join(".cache")))?.join("tarn"))
}

/// Builds that start together wait for the first.
fn lock(dir: PathBuf) -> io::Result<(PathBuf, File)> {
    fs::create_dir_all(&dir)?;
    let file = File::create(dir.join("lock"))?;
    file.lock()?;
    Ok((dir, file))
}

/// The library gets its name only when it is whole and on disk, so a build that is cut short spoils no other.
fn compile(mut build: cc::Build, package: &Path, units: &[String], cache: &Path) -> Result<(), Box<dyn Error>> {
    let (work, sources) = (cache.join("partial"), package.join("rocksdb"));
    let _ = fs::remove_dir_all(&work);
    fs::create_dir(&work)?;
    for (number, text) in units.iter().enumerate() {
        let unit = work.join(format!("unit{number}.cc"));
        fs::write(&unit, text)?;
        build.file(unit);
    }
    build.includes([sources.join("include"), sources.join("third-party/gtest-1.8.1/fused-src"), sources]);
    build.file(package.join("build_version.cc")).out_dir(&work).try_compile("rocksdb")?;
    File::open(work.join(LIBRARY))?.sync_all()?;
    fs::rename(work.join(LIBRARY), cache.join(LIBRARY))?;
    Ok(fs::remove_dir_all(work)?)
}
