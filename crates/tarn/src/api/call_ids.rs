//! Where a call's id comes from: the record's lineage if the job's code cannot change that, and otherwise its author.
//!
//! Two records that their author gives one name would be one call to the service, and the second charge would be lost. So a
//! stage before the lookup keeps each key's names for a day, and stops the job at a second. Its state rolls back with all
//! the rest, so a record that is handled again never meets itself.

use crate::api::service::CallId;
use crate::api::stream::Stream;
use crate::collections::MapState;
use crate::encoding::{Data, encode_checked_key, encode_key, needs_key_check};
use crate::step::fault::{Fault, Result};
use std::sync::Arc;
use std::time::Duration;
use tarn_plan::program::{CALL_NAMES, CALL_NAMES_SUFFIX};
use xxhash_rust::xxh3::xxh3_128;

/// Services commonly keep an idempotency key for this long.
const NAME_MEMORY: Duration = Duration::from_secs(24 * 60 * 60);
pub(crate) const MAP_NAME: &str = "tarn-ids";
/// By the two halves of their hashes.
const NAMES: MapState<(u64, u64), ()> = MapState::new(MAP_NAME).time_to_live(NAME_MEMORY);

type NameOf<T> = Arc<dyn Fn(&T) -> Result<u128> + Send + Sync>;

/// How one lookup's calls that may write get their ids. Any other call's is derived.
pub(crate) enum Naming<T> {
    /// From the lineage, which is the same however often the record's message is handled.
    Derived,
    /// From the hash of what the author's function gives.
    Named(NameOf<T>),
    /// There is none to be trusted, and this is the error for such a call.
    Refused(&'static str),
}

impl<T> Clone for Naming<T> {
    fn clone(&self) -> Self {
        match self {
            Naming::Derived => Naming::Derived,
            Naming::Named(name_of) => Naming::Named(name_of.clone()),
            Naming::Refused(reason) => Naming::Refused(reason),
        }
    }
}

impl<T> Naming<T> {
    pub fn refused(is_python: bool) -> Self {
        macro_rules! because {
            ($remedy:literal) => {
                concat!(
                    "its calls may write, and follow a stage with state, a flat_map, a session window or a union of two \
                     copies of a stream. A record that is handled again could there get another idempotency key, and be \
                     charged twice. ",
                    $remedy
                )
            };
        }
        Naming::Refused(match is_python {
            true => because!(
                "Add id=lambda record: ... to the lookup, with something of the input that tells the call from all others of \
                 its key, such as a payment's number. If the calls change nothing, add read_only=True instead"
            ),
            false => because!(
                "Use lookup_with_id(name, lookup, |record| ..., ask, finish), with something of the input that tells the \
                 call from all others of its key, such as a payment's number. If the calls change nothing, have \
                 Service::only_reads or Http::read_only say so instead"
            ),
        })
    }

    /// The id of a call that may write, unless that is derived.
    pub fn id_of(&self, stage_salt: u128, key: &[u8], record: &T) -> Result<Option<CallId>> {
        match self {
            Naming::Derived => Ok(None),
            Naming::Named(name_of) => {
                let words = [stage_salt, xxh3_128(key), name_of(record)?];
                Ok(Some(CallId(xxh3_128(words.map(u128::to_le_bytes).as_flattened()))))
            }
            Naming::Refused(reason) => Err(Fault::new(*reason)),
        }
    }
}

impl<T: Data, K: Data> Stream<T, K> {
    /// Adds the stage that keeps the names of a `lookup`'s calls, for the records which it `writes` for.
    pub(crate) fn with_names<I: Data>(
        self,
        lookup: &str,
        id_of: impl Fn(&T) -> I + Send + Sync + 'static,
        writes: impl Fn(&T) -> bool + Send + Sync + 'static,
    ) -> (Self, Naming<T>) {
        let (stage, id_of) = (format!("{lookup}{CALL_NAMES_SUFFIX}"), Arc::new(id_of));
        let mut graph = self.graph.borrow_mut();
        let vertex = self.flow.place(&mut graph).port.vertex;
        let (interpreter, gets_requests) = (graph.interpreter.clone(), graph.gets_requests(vertex));
        graph.succession.note_words(&stage, CALL_NAMES, "hashes");
        drop(graph);
        let naming = Naming::Named(Arc::new({
            let id_of = id_of.clone();
            move |record| encoded(&id_of(record)).map(|name| xxh3_128(&name))
        }));
        let pass = move |record: T, (): &mut (), cx: &mut crate::TimerContext<K>| {
            if writes(&record) {
                let id = id_of(&record);
                let name = encoded(&id)?;
                let (hash, mut names) = (xxh3_128(&name), cx.map(NAMES));
                let halves = ((hash >> 64) as u64, hash as u64);
                if names.get(&halves).is_some() {
                    let spelled = interpreter.as_ref().and_then(|it| Some(it.show_key(&name)?.to_string()));
                    let fault = second_record(&spelled.unwrap_or_else(|| crate::dead_letter::shown(&id).text));
                    // A caller chooses what it sends, and so could otherwise stop the job at will.
                    return Err(if gets_requests { fault.blame_record() } else { fault });
                }
                names.insert(&halves, &());
            }
            Ok([record])
        };
        (self.add_stateful(&stage, None, pass, |_, _| None), naming)
    }
}

fn encoded<I: Data>(id: &I) -> Result<Vec<u8>> {
    let (mut name, encode) = (Vec::new(), if needs_key_check::<I>() { encode_checked_key } else { encode_key });
    encode(id, &mut name).map(|()| name)
}

/// It blames the job, since a name that is too coarse would otherwise set aside every later charge.
fn second_record(id: &str) -> Fault {
    Fault::new(format!(
        "a second record with one key has the id {id} within a day. The service would take its call for a repeat of the \
         first, so it has not been made. If the record is a repeat, filter it out before the lookup. Otherwise give it an id \
         of its own, and keep the ids of the records before it"
    ))
}
