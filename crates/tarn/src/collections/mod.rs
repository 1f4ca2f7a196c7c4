//! Values, lists and maps that a stage keeps for each key, with an optional time to live.
//!
//! A stage's own state is one value, which is read and written whole. These are for what is too large for that, or
//! should expire: each element has a row of its own, so a change costs the same however many there are.
//!
//! Declare one as a constant, and open it with the [`StateContext`](crate::StateContext) of a keyed stage:
//!
//! ```
//! # use std::time::Duration;
//! # use tarn::{Job, collections::ValueState, format::Json, testing::TestRun};
//! const SEEN: ValueState<()> = ValueState::new("seen").time_to_live(Duration::from_secs(60));
//!
//! let job = Job::new("once");
//! job.source("read", "in", Json)
//!     .key_by(|id: &u64| *id)
//!     .process("drop-repeats", |id, _: &mut (), cx| {
//!         let mut seen = cx.value(SEEN);
//!         let is_new = seen.get().is_none();
//!         seen.set(&());
//!         is_new.then_some(id)
//!     })
//!     .sink("out", Json);
//!
//! let mut run = TestRun::new(job, 1)?;
//! for pause in [0, 59, 60] {
//!     run.advance(Duration::from_secs(pause));
//!     run.send("in", None, b"7");
//!     run.step()?;
//! }
//! assert_eq!(run.take_text("out"), ["7", "7"]);
//! # Ok::<(), tarn::Error>(())
//! ```

pub(crate) mod allowance;
pub(crate) mod catalog;
pub(crate) mod chain;
mod handles;
mod purges;
mod queryable;
mod setting;

pub(crate) use catalog::Catalog;
pub use handles::{List, Map, Value};
pub(crate) use handles::{Store, check_entry, check_map_key};
pub(crate) use purges::Purges;
pub use queryable::Collection;

use std::marker::PhantomData;
use std::time::Duration;

/// Declares one optional value for each key.
pub type ValueState<V> = Declared<Value<'static, V>>;
/// Declares a list for each key.
pub type ListState<V> = Declared<List<'static, V>>;
/// Declares a map for each key.
pub type MapState<K, V> = Declared<Map<'static, K, V>>;

/// The name and time to live of a collection of type `C`. Each stage that opens it has its own.
pub struct Declared<C> {
    name: &'static str,
    time_to_live: Option<Duration>,
    collection: PhantomData<fn() -> C>,
}

impl<C> Declared<C> {
    /// One whose elements never expire. State is found by `name`, so keep it when the code changes, and take another
    /// when the type changes.
    pub const fn new(name: &'static str) -> Self {
        Declared { name, time_to_live: None, collection: PhantomData }
    }

    /// Makes each element vanish this long after it was last written, by the clock that
    /// [`Context::now`](crate::Context::now) reads. Its room is freed then too, even if its key never comes again:
    /// about a thousand elements in each step, or all that remain when the collection is next opened.
    ///
    /// An element keeps the time to live that it was last written with, whatever later code declares.
    pub const fn time_to_live(self, time_to_live: Duration) -> Self {
        Declared { time_to_live: Some(time_to_live), ..self }
    }
}

impl<C> Clone for Declared<C> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<C> Copy for Declared<C> {}
