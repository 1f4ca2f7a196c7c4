//! Telling this process's binary from any other.

use aws_lc_rs::digest;
use elf::ElfStream;
use elf::endian::AnyEndian;
use elf::note::Note;
use std::fs::File;
use std::io::Read;
use std::sync::OnceLock;

/// The file that this process runs, even if another has since taken its name.
pub const EXECUTABLE: &str = "/proc/self/exe";

/// A cryptographic hash, because a fast one can be run backwards to a short password.
pub fn digest_of(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> u64 {
    let mut context = digest::Context::new(&digest::SHA256);
    for part in parts {
        context.update(&(part.as_ref().len() as u64).to_le_bytes());
        context.update(part.as_ref());
    }
    u64::from_le_bytes(*context.finish().as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}

/// What tells this process's binary from any other.
pub fn binary_id() -> std::io::Result<u64> {
    static ID: OnceLock<u64> = OnceLock::new();
    if let Some(id) = ID.get() {
        return Ok(*id);
    }
    build_id().map_or_else(hash_executable, Ok).map(|id| *ID.get_or_init(|| id))
}

/// The linker's hash of the binary, if it wrote one. It takes a few small reads, and stripping leaves it as it is.
fn build_id() -> Option<u64> {
    let mut binary = ElfStream::<AnyEndian, _>::open_stream(File::open(EXECUTABLE).ok()?).ok()?;
    let section = *binary.section_header_by_name(".note.gnu.build-id").ok()??;
    binary.section_data_as_notes(&section).ok()?.find_map(|note| match note {
        Note::GnuBuildId(id) => Some(digest_of([id.0])),
        _ => None,
    })
}

fn hash_executable() -> std::io::Result<u64> {
    let (mut file, mut hash, mut buffer) = (File::open(EXECUTABLE)?, xxhash_rust::xxh3::Xxh3::new(), vec![0; 1 << 20]);
    while let length @ 1.. = file.read(&mut buffer)? {
        hash.update(&buffer[..length]);
    }
    Ok(hash.digest())
}
