//! Message indexes: the path to a message type within a `.proto` file, which Confluent's serializers put before each message.

use super::outline::outline;
use crate::encoding::{put_number, take_number};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use prost::Message;
use prost_types::{DescriptorProto, FileDescriptorProto};
use smallvec::SmallVec;

pub(super) type Path = SmallVec<[usize; 4]>;

/// A length and the indexes, all as zigzag varints. The path to a file's first message is written as an empty one.
pub(super) fn encode_path(path: &[usize]) -> Vec<u8> {
    let (path, mut bytes) = (if path == [0] { &[] } else { path }, Vec::new());
    [path.len()].iter().chain(path).for_each(|number| put_number(*number as u64 * 2, &mut bytes));
    bytes
}

/// The path that `bytes` start with, and the rest of them.
pub(super) fn take_path(mut bytes: &[u8]) -> Option<(Path, &[u8])> {
    // In zigzag an odd number is negative.
    let mut take = || take_number(&mut bytes).filter(|it| it % 2 == 0).and_then(|it| usize::try_from(it / 2).ok());
    let mut path = Path::new();
    for _ in 0..take()? {
        path.push(take()?);
    }
    if path.is_empty() {
        path.push(0);
    }
    Some((path, bytes))
}

pub(super) fn is_map_entry(message: &DescriptorProto) -> bool {
    message.options.as_ref().is_some_and(|options| options.map_entry())
}

/// The message types of a writer's schema.
pub(super) struct Types(FileDescriptorProto);

impl Types {
    /// Some clients register a file's descriptor in base64 and not its text, and some registries give that back as it is.
    pub fn parse(schema: &str) -> Result<Types, String> {
        if let Ok(descriptor) = BASE64_STANDARD.decode(schema) {
            return FileDescriptorProto::decode(&descriptor[..]).map(Types).map_err(|error| error.to_string());
        }
        outline(schema).map(Types)
    }

    pub fn package(&self) -> &str {
        self.0.package()
    }

    /// The name, without the package, of each type that `path` may stand for.
    ///
    /// Some clients count the type that stands for a map's entries, and others do not, so there can be two.
    pub fn at(&self, path: &[usize]) -> Vec<String> {
        let find = |counts_entries: bool| {
            let (mut types, mut names) = (&self.0.message_type, Vec::new());
            for index in path {
                let mut counted = types.iter().filter(|it| counts_entries || !is_map_entry(it));
                let message = counted.nth(*index).filter(|it| !is_map_entry(it))?;
                types = &message.nested_type;
                names.push(message.name());
            }
            Some(names.join("."))
        };
        let mut names = Vec::from_iter([true, false].into_iter().filter_map(find));
        names.dedup();
        names
    }

    /// The file's one type, unless it has several at its top level.
    pub fn only(&self) -> Option<&str> {
        if let [message] = &self.0.message_type[..] { Some(message.name()) } else { None }
    }
}
