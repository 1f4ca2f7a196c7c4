//! Motley, a job that takes awkward values across two `key_by`s and through state. `campaign/motley.py` knows what must come out.

#[path = "../arguments.rs"]
mod arguments;

use arguments::Arguments;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::process::ExitCode;
use tarn::collections::{ListState, MapState};
use tarn::format::Json;
use tarn::{Job, SelfDescribing};

type Tags = HashSet<String>;

#[derive(Clone, Serialize, Deserialize)]
struct Item {
    key: String,
    side: String,
    seq: u64,
    tags: Tags,
    nested: HashMap<String, HashMap<i64, HashSet<u64>>>,
    reals: Vec<f64>,
    wide: (i128, u128),
    letter: char,
    tree: Tree,
    loose: SelfDescribing<Loose>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Tree {
    Bare,
    Leaf(Option<String>),
    Pair(Box<Tree>, Box<Tree>),
    Named { branches: HashMap<String, Tree> },
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Loose {
    #[serde(skip_serializing_if = "Option::is_none")]
    note: Option<String>,
    tagged: Tagged,
    untagged: Vec<Untagged>,
    #[serde(flatten)]
    rest: BTreeMap<String, u64>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Tagged {
    Empty,
    Full { tags: Tags, weights: HashMap<String, f64> },
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged {
    Whole(i64),
    Real(f64),
    Text(String),
    Table(HashMap<String, bool>),
}

/// The `n`th item of its key, with the one before it, and the last one of that key that had the same tags.
#[derive(Clone, Serialize, Deserialize)]
struct Echo {
    n: u64,
    item: Item,
    before: Option<Item>,
    alike: Option<Item>,
}

/// The `m`th echo with its tags, with how many of them each key has had, and the item before it.
#[derive(Clone, Serialize, Deserialize)]
struct Row {
    m: u64,
    echo: Echo,
    tally: HashMap<String, u64>,
    earlier: Option<Item>,
}

const ALIKE: MapState<Tags, Item> = MapState::new("alike");
const EARLIER: ListState<Item> = ListState::new("earlier");

fn motley(arguments: Arguments) -> Job {
    let job = arguments.job("motley");
    let source = |side: &str| {
        job.source::<Item>(&format!("read-{side}"), &arguments.named(side), Json).key_by(|it| it.key.clone())
    };
    source("left")
        .union(source("right"))
        .process("chain", |item, (n, last): &mut (u64, Option<Item>), cx| {
            let alike = cx.map(ALIKE).get(&item.tags);
            cx.map(ALIKE).insert(&item.tags, &item);
            *n += 1;
            Some(Echo { n: *n, before: last.replace(item.clone()), item, alike })
        })
        .key_by(|echo| echo.item.tags.clone())
        .process("tally", |echo, tally: &mut HashMap<String, u64>, cx| {
            *tally.entry(echo.item.key.clone()).or_default() += 1;
            let earlier = cx.list(EARLIER).pop_front();
            cx.list(EARLIER).push(&echo.item);
            Some(Row { m: tally.values().sum(), echo, tally: tally.clone(), earlier })
        })
        .sink(&arguments.named("rows"), Json);
    job
}

fn main() -> ExitCode {
    tarn::main(motley)
}
