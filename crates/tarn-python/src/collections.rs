//! A key's collections, and broadcast state, for the call that is under way.

use crate::context::Access;
use crate::function::OrFail;
use crate::job::state_check::key_type;
use crate::keys::{self, BroadcastKey, Key};
use crate::record::{Encoded, Record};
use parking_lot::Mutex;
use pyo3::prelude::*;
use std::collections::BTreeSet;
use std::time::Duration;
use tarn::StateContext;
use tarn::collections::{Declared, ListState, MapState, ValueState};
use tarn::interpreter::{Map, vet_map_key};

type Object<'py> = Bound<'py, PyAny>;

/// The name and time to live of a value, a list or a map.
#[pyclass(frozen)]
pub struct Collection {
    name: &'static str,
    time_to_live: Option<Duration>,
}

fn in_state<T>(work: impl FnOnce(&mut StateContext<'_, Key>) -> T) -> PyResult<T> {
    Access::require("a stage with state has collections", |access| access.state().map(work))
}

/// The names of the collections that the process has declared.
static DECLARED: Mutex<BTreeSet<&'static str>> = Mutex::new(BTreeSet::new());

pub fn is_declared(collection: &str) -> bool {
    DECLARED.lock().contains(collection)
}

/// No record is to blame for an element that cannot be read, so that stops the job, even if the stage catches it.
fn opened<'py>(py: Python<'py>, value: &Encoded) -> PyResult<Object<'py>> {
    crate::codec::decode(py, &value.0).map_err(|error| {
        let reason = format!("a stored element cannot be read ({error}); put its class back as it was");
        Access::with::<()>(|_| tarn::interpreter::fail_job(reason)).err().unwrap_or(error)
    })
}

/// In a list, since the value may itself be `None`.
fn found(py: Python<'_>, values: impl IntoIterator<Item = Encoded>) -> PyResult<Vec<Object<'_>>> {
    values.into_iter().map(|value| opened(py, &value)).collect()
}

impl Collection {
    fn declared<C>(&self) -> Declared<C> {
        let declared = Declared::new(self.name);
        self.time_to_live.map_or(declared, |time| declared.time_to_live(time))
    }

    fn value(&self) -> ValueState<Encoded> {
        self.declared()
    }

    fn list(&self) -> ListState<Encoded> {
        self.declared()
    }

    fn map(&self) -> MapState<Encoded, Encoded> {
        self.declared()
    }

    /// Calls `work` with an encoded key of the map.
    fn with_key<T>(
        &self,
        key: &Object<'_>,
        work: impl FnOnce(&mut StateContext<'_, Key>, &Encoded) -> T,
    ) -> PyResult<T> {
        let (py, key) = (key.py(), Encoded(crate::codec::encode_key(key, Vec::new())?));
        let undeclared_type = || -> PyResult<_> {
            let key = crate::codec::decode(py, &key.0)?;
            crate::helper(py, "tarn._succession", "undeclared_type_in_map")?.call1((self.name, key))?.extract()
        };
        in_state(|cx| {
            vet_map_key(Map::Collection(self.name), || key_type(undeclared_type().or_fail_job(py)));
            work(cx, &key)
        })
    }

    pub fn show_in(&self, kind: &str, stream: tarn::Stream<Record, Key>) -> tarn::Stream<Record, Key> {
        match kind {
            "value" => stream.queryable(self.value()),
            "list" => stream.queryable(self.list()),
            _ => stream.queryable(self.map()),
        }
    }
}

#[pymethods]
impl Collection {
    /// The package makes one for each name and time, so few names are leaked.
    #[new]
    fn new(name: String, time_to_live: Option<Duration>) -> Collection {
        let name = name.leak();
        DECLARED.lock().insert(name);
        Collection { name, time_to_live }
    }

    fn value_get<'py>(&self, py: Python<'py>) -> PyResult<Vec<Object<'py>>> {
        found(py, in_state(|cx| cx.value(self.value()).get())?)
    }

    fn value_set(&self, value: Object<'_>) -> PyResult<()> {
        Encoded::of(&value).and_then(|value| in_state(|cx| cx.value(self.value()).set(&value)))
    }

    fn value_clear(&self) -> PyResult<()> {
        in_state(|cx| cx.value(self.value()).clear())
    }

    fn list_push(&self, value: Object<'_>) -> PyResult<()> {
        Encoded::of(&value).and_then(|value| in_state(|cx| cx.list(self.list()).push(&value)))
    }

    fn list_pop_front<'py>(&self, py: Python<'py>) -> PyResult<Vec<Object<'py>>> {
        found(py, in_state(|cx| cx.list(self.list()).pop_front())?)
    }

    fn list_items<'py>(&self, py: Python<'py>, most: usize) -> PyResult<Vec<Object<'py>>> {
        found(py, in_state(|cx| Vec::from_iter(cx.list(self.list()).iter().take(most)))?)
    }

    fn list_len(&self) -> PyResult<usize> {
        in_state(|cx| cx.list(self.list()).len())
    }

    fn list_clear(&self) -> PyResult<()> {
        in_state(|cx| cx.list(self.list()).clear())
    }

    fn map_get<'py>(&self, key: Object<'py>) -> PyResult<Vec<Object<'py>>> {
        found(key.py(), self.with_key(&key, |cx, key| cx.map(self.map()).get(key))?)
    }

    fn map_insert(&self, key: Object<'_>, value: Object<'_>) -> PyResult<()> {
        Encoded::of(&value).and_then(|value| self.with_key(&key, |cx, key| cx.map(self.map()).insert(key, &value)))
    }

    fn map_remove(&self, key: Object<'_>) -> PyResult<bool> {
        self.with_key(&key, |cx, key| cx.map(self.map()).remove(key).is_some())
    }

    fn map_keys<'py>(&self, py: Python<'py>) -> PyResult<Vec<Object<'py>>> {
        found(py, in_state(|cx| Vec::from_iter(cx.map(self.map()).iter().map(|(key, _)| key)))?)
    }

    fn map_len(&self) -> PyResult<usize> {
        in_state(|cx| cx.map(self.map()).len())
    }

    fn map_clear(&self) -> PyResult<()> {
        in_state(|cx| cx.map(self.map()).clear())
    }
}

fn in_broadcast<T>(work: impl FnOnce(&crate::context::BroadcastMap) -> T) -> PyResult<T> {
    Access::require("the stage that was given broadcast state may read it", |access| match access {
        Access::State(_, map) => map.map(work),
        _ => None,
    })
}

/// `stored` is the `tarn._keys.StoredKeys` of the broadcast state with this `name`.
#[pyfunction]
pub fn broadcast_get<'py>(name: &str, stored: Object<'py>, key: Object<'py>) -> PyResult<Vec<Object<'py>>> {
    let (py, key) = (key.py(), BroadcastKey(keys::encode(&key)?));
    let undeclared_type =
        || -> PyResult<_> { stored.call_method1("undeclared_type", (keys::decode(py, &key.0)?,))?.extract() };
    let get = |map: &crate::context::BroadcastMap| {
        vet_map_key(Map::Broadcast(name), || key_type(undeclared_type().or_fail_job(py)));
        map.get(&key).cloned()
    };
    found(py, in_broadcast(get)?)
}

#[pyfunction]
pub fn broadcast_keys(py: Python<'_>) -> PyResult<Vec<Object<'_>>> {
    in_broadcast(|map| Vec::from_iter(map.keys().cloned()))?.iter().map(|key| keys::decode(py, &key.0)).collect()
}
