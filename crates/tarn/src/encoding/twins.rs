//! Finds a type whose writer loses a part of its values, as one does that rounds, masks or skips a field.
//!
//! Reading a value back cannot show that, since the copy is compared through the same writer. So this makes *twins*: two
//! samples that differ in one number, text or length, which only serde's own code has read. They must be written differently.
//!
//! No verdict may depend on a hash order, which can make twins alike by chance, or hide that they are.

use super::copies::COPIES;
use super::fingerprint::{self, Tolerance};
use super::sampler::Sampler;
use super::{Data, options, quietly, readers};
use bincode::Options;
use serde::de::Visitor;
use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash};
use std::marker::PhantomData;
use std::sync::LazyLock;

const SAMPLES: usize = 48;
/// The twins may be tried within a step.
const LEAVES_MAX: usize = 256;
const WRITTEN_BYTES_MAX: usize = 256 << 10;

/// Each leaf's first value is compared with each of its others.
const VALUES: usize = 6;
pub(super) const INTEGERS: [i64; VALUES] = [123_456_721, 123_456_722, -123_456_721, -123_456_722, 223_456_721, 0];
pub(super) const FLOATS: [f64; VALUES] = [0.123_456_7, 0.123_456_72, -0.123_456_7, 0.123_456_700_000_01, 1e9, 0.0];
pub(super) const LENGTHS: [usize; VALUES] = [256, 257, 1, 1, 1, 1];
/// They are long, so that a writer which cuts a text short loses the difference.
pub(super) static TEXTS: LazyLock<[String; VALUES]> = LazyLock::new(|| {
    let text = |(first, end): (&str, &str)| format!("{first}{}{end}", "0".repeat(256));
    [
        ("4", "12345678 Aa"),
        ("5", "12345678 Aa"),
        ("4", "22345678 Aa"),
        ("4", "12345678 Ab"),
        ("4", "12345678 aa"),
        ("4", "12345678 Aa "),
    ]
    .map(text)
});

/// Where the sampler is within a sample.
#[derive(Clone, Copy, Default)]
pub(super) struct Position {
    /// A hash of the way there.
    path: u64,
    /// The name of the type that is being read.
    pub wanted: &'static str,
    /// Whether code of the type's own may alter what is read there.
    is_altered: bool,
}

impl Position {
    pub fn onward(self, step: impl Hash, wanted: &'static str) -> Position {
        Position { path: foldhash::quality::FixedState::default().hash_one((self.path, step)), wanted, ..self }
    }
}

/// What a sampler keeps while it makes twins.
#[derive(Clone, Default)]
pub(super) struct Twinning {
    pub position: Position,
    /// The paths of the numbers and texts that the sample has just as they were offered, each with its field.
    leaves: Vec<(u64, Option<&'static str>)>,
    /// The path of the leaf in which the twins differ, and which of its values this one has.
    varied: Option<(u64, usize)>,
    /// Whether there is time left for twins that differ in the length of a list.
    pub may_be_long: bool,
}

impl Twinning {
    pub fn read_by<'de, V: Visitor<'de>>(&mut self) {
        self.position.is_altered |= !readers::is_plain::<V>(self.position.wanted);
    }

    /// Goes into a `W`, which is a [`SelfDescribing`](super::SelfDescribing).
    pub fn unwrap<W>(&mut self) {
        let wrapper = std::any::type_name::<W>();
        self.position.is_altered |= self.position.wanted != wrapper;
        self.position.wanted = wrapper.split_once('<').and_then(|(_, it)| it.strip_suffix('>')).unwrap_or_default();
    }

    /// Notes a leaf. If the twins differ there, it gives which value to offer.
    pub fn leaf(&mut self, field: Option<&'static str>) -> Option<usize> {
        self.leaves.extend((!self.position.is_altered).then_some((self.position.path, field)));
        self.varied.filter(|(path, _)| *path == self.position.path).map(|(_, choice)| choice)
    }
}

/// What a sample's writer has made of it.
#[derive(PartialEq)]
enum Written {
    Bytes(Vec<u8>),
    /// A fingerprint that leaves out the order of its whole hash maps and sets.
    Unordered(u64),
}

/// Words for a part of a `T` that its writer loses, if one is found.
pub(super) fn lost_part<T: Data>() -> Option<String> {
    find(|sampler| {
        let write = |sample: T| {
            let bytes = options().with_limit(u64::MAX).serialize(&sample).ok()?;
            let print = fingerprint::of(&sample, Tolerance::HashTables);
            Some(if print.has_unordered { Written::Unordered(print.hash) } else { Written::Bytes(bytes) })
        };
        quietly(|| Ok(sampler.make(PhantomData::<T>).ok().and_then(write))).ok()?
    })
}

fn find(write_sample: fn(&mut Sampler) -> Option<Written>) -> Option<String> {
    let (mut sampler, mut tried, mut written_bytes) = (Sampler::new(), BTreeSet::new(), 0);
    let mut listed_bytes = 0;
    for _ in 0..SAMPLES {
        sampler.twinning = Some(Twinning::default());
        let before = sampler.clone();
        let leaves = write_sample(&mut sampler).and(sampler.twinning.take()).map_or(Vec::new(), |it| it.leaves);
        written_bytes += sampler.notes.offered.len();
        for (path, field) in leaves {
            if tried.len() == LEAVES_MAX || written_bytes > WRITTEN_BYTES_MAX || !tried.insert(path) {
                continue;
            }
            let mut longest = 0;
            let mut twin = |choice| {
                let mut sampler = before.clone();
                sampler.twinning = Some(Twinning {
                    varied: Some((path, choice)),
                    may_be_long: listed_bytes < WRITTEN_BYTES_MAX,
                    ..Twinning::default()
                });
                let written = write_sample(&mut sampler);
                longest = longest.max(sampler.notes.offered.len());
                written.map(|written| (sampler.notes.offered, written))
            };
            if has_alike_pair(&mut twin) {
                return Some(field.map_or("a part of its value".to_owned(), |field| format!("its field `{field}`")));
            }
            written_bytes += VALUES * sampler.notes.offered.len();
            listed_bytes += longest;
        }
        if written_bytes > WRITTEN_BYTES_MAX {
            break;
        }
    }
    None
}

/// Whether the first twin is always written like some other. `twin` gives what each was offered, and has made of that.
fn has_alike_pair(twin: &mut dyn FnMut(usize) -> Option<(Vec<u8>, Written)>) -> bool {
    let Some((first, (offered, written))) = (0..VALUES).find_map(|choice| Some((choice, twin(choice)?))) else {
        return false;
    };
    (first + 1..VALUES).any(|other| {
        twin(other).is_some_and(|it| it.0 != offered && it.1 == written)
            && [first, other].repeat(COPIES).into_iter().all(|choice| twin(choice).is_some_and(|it| it.1 == written))
    })
}
