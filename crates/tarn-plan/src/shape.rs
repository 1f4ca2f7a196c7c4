//! The shape of a stored type, and whether one type can read what another wrote.
//!
//! Stored bytes have no names in them, so nothing but the plan can tell that they were written as something else.

use serde::{Deserialize, Serialize};
use std::any::TypeId;
use std::collections::BTreeSet;
use std::fmt;
use std::hash::BuildHasher;
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

const HIDDEN: &str =
    "cannot be compared, since in the old type or the new it follows an element that accepts no sample";

/// How a type lays out its bytes, and what it calls its fields and variants. The names of types are no part of it.
///
/// The first node is the whole. Nodes name their parts by number, since a type may contain itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape(pub Vec<Node>);

/// One type within a [`Shape`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// What it is.
    pub kind: Kind,
    /// Its fields' or variants' names, in order, with any aliases among them.
    pub names: Vec<String>,
    /// The nodes of its fields, variants or elements.
    pub parts: Vec<usize>,
}

/// What a [`Node`] is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// It could not be reached, so all that is known is where it is from.
    Hidden(Origin),
    /// It has its field names with it, so only its values can tell whether they fit.
    SelfDescribing,
    /// It takes no bytes.
    Unit,
    /// A number or a text, such as `u32`.
    Scalar(String),
    /// Its one part, or nothing.
    Option,
    /// Any number of its one part.
    List,
    /// So many of its one part.
    Array(usize),
    /// Any number of keys, each with a value.
    Map,
    /// Fields without names.
    Tuple,
    /// Fields with names.
    Struct,
    /// One of its parts.
    Enum,
}

/// The binary, and the stored type in it, that a hidden part belongs to. Only the same in both is sure to be laid out alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    binary: u64,
    stored_type: u64,
}

impl Origin {
    /// That of the parts of a stored type of this binary.
    pub fn of(stored_type: TypeId) -> Origin {
        Origin { binary: this_binary(), stored_type: Xxh3DefaultBuilder.hash_one(stored_type) }
    }
}

impl Shape {
    /// Whether values may fail to fit a type although its shape does.
    pub fn is_opaque(&self) -> bool {
        self.0.iter().any(|node| matches!(node.kind, Kind::Hidden(_) | Kind::SelfDescribing))
    }

    /// Whether its values take no bytes.
    pub fn is_unit(&self) -> bool {
        self.0.first().is_some_and(|node| node.kind == Kind::Unit)
    }

    /// Fails, with the first difference in words, unless all that was written as `stored` means the same in this shape.
    /// A hidden part passes for anything here, and is left to [`check_hidden`](Shape::check_hidden).
    pub fn check_reads(&self, stored: &Shape) -> Result<(), String> {
        self.compare(stored, |was, is| {
            (!was.is_hidden() && !is.is_hidden() && !is.lines_up_with(was)).then(|| format!("was {was}, and is {is}"))
        })
    }

    /// Fails if a part that is hidden in either shape may differ, as it may unless one type of one binary has both.
    pub fn check_hidden(&self, stored: &Shape) -> Result<(), String> {
        self.compare(stored, |was, is| {
            ((was.is_hidden() || is.is_hidden()) && was.kind != is.kind).then(|| HIDDEN.to_owned())
        })
    }

    /// Fails if it has a part that is hidden in another binary, which no type of this one could be compared with.
    pub fn check_origin(&self) -> Result<(), String> {
        self.compare(self, |was, _| {
            matches!(was.kind, Kind::Hidden(origin) if origin.binary != this_binary()).then(|| HIDDEN.to_owned())
        })
    }

    /// Shows `objection` each part of `stored` with the one that is now in its place, until it has something to say.
    fn compare(&self, stored: &Shape, objection: impl Fn(&Node, &Node) -> Option<String>) -> Result<(), String> {
        let (mut pending, mut seen) = (vec![(0, 0, String::new())], BTreeSet::new());
        while let Some((old, new, path)) = pending.pop() {
            let Some((was, is)) = stored.0.get(old).zip(self.0.get(new)) else { continue };
            if !seen.insert((old, new)) {
                continue;
            }
            if let Some(objection) = objection(was, is) {
                let subject = if path.is_empty() { "it".to_owned() } else { format!("`{}`", &path[1..]) };
                return Err(format!("{subject} {objection}"));
            }
            let parts = was.parts.iter().zip(&is.parts).enumerate().rev();
            pending.extend(parts.map(|(index, (old, new))| (*old, *new, path.clone() + &was.step_to(index))));
        }
        Ok(())
    }
}

/// The refusal for the type of `what`, in which a part is hidden as `how` says. `next` is a version that has not run.
pub fn unconfirmed(what: &str, how: &str, next: u32) -> String {
    format!(
        "the type of {what} may have changed: {how}. If that part is laid out as it was, say job.version({next}) and \
         job.confirm_layouts({next}); with a valid value of that element in job.sample, later versions need not"
    )
}

/// Tells this process's binary from any other. A job does not start if that cannot be found out.
pub fn this_binary() -> u64 {
    crate::binary::binary_id().unwrap_or_default()
}

impl Node {
    fn is_hidden(&self) -> bool {
        matches!(self.kind, Kind::Hidden(_))
    }

    /// Whether each part of `stored` is in its place, under a name that it had.
    fn lines_up_with(&self, stored: &Node) -> bool {
        let is_within = |some: &[String], all: &[String]| {
            let mut all = all.iter();
            some.iter().all(|name| all.any(|other| other == name))
        };
        let differs_in_aliases = self.parts.len() == stored.parts.len()
            && (is_within(&stored.names, &self.names) || is_within(&self.names, &stored.names));
        let adds_variants =
            self.kind == Kind::Enum && self.parts.len() > stored.parts.len() && self.names.starts_with(&stored.names);
        self.kind == stored.kind && (differs_in_aliases || adds_variants)
    }

    fn step_to(&self, part: usize) -> String {
        match self.kind {
            Kind::Struct | Kind::Enum if self.names.len() == self.parts.len() => format!(".{}", self.names[part]),
            Kind::Struct | Kind::Enum | Kind::Tuple => format!(".{part}"),
            Kind::Map => [".key", ".value"][part.min(1)].to_owned(),
            Kind::List | Kind::Array(_) => ".element".to_owned(),
            _ => String::new(),
        }
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.kind {
            Kind::Hidden(_) => write!(f, "hidden"),
            Kind::SelfDescribing => write!(f, "self-describing"),
            Kind::Unit => write!(f, "()"),
            Kind::Scalar(name) => write!(f, "{name}"),
            Kind::Option => write!(f, "an Option"),
            Kind::List => write!(f, "a list"),
            Kind::Array(length) => write!(f, "an array of {length}"),
            Kind::Map => write!(f, "a map"),
            Kind::Tuple => write!(f, "a tuple of {}", self.parts.len()),
            Kind::Struct => write!(f, "a struct {{{}}}", self.names.join(", ")),
            Kind::Enum => write!(f, "an enum {{{}}}", self.names.join(", ")),
        }
    }
}
