//! Reading the elements that `tarn state set` gives a collection. They are given as `tarn state` shows them.

use super::catalog::Layout;
use super::{Declared, ListState, MapState, ValueState};
use crate::api::time::micros;
use crate::encoding::{Data, encode_element, encode_element_key};
use crate::interpreter::Place;
use crate::step::fault::{Fault, Result};
use crate::task::editing::{Editor, Parser, Part, Setting};
use crate::task::queryable::{Json, json};
use std::collections::BTreeSet;

/// An element's id and bytes, and its JSON.
type Element = ((Option<Vec<u8>>, Vec<u8>), Json);

impl<C> Declared<C> {
    fn allow(self, editor: &mut Editor, read: fn(&Parser<'_>, &str) -> Result<Vec<Element>>)
    where
        C: Layout,
    {
        editor.allow(Part::Collection(self.name.to_owned()), move |it| {
            let label = [C::KIND, self.name].concat();
            let (elements, shown): (_, Vec<Json>) = read(it, &label)?.into_iter().unzip();
            Ok((Setting::Collection { label, elements, time_to_live_us: self.time_to_live.map(micros) }, json(&shown)))
        });
    }
}

fn element<V: Data>(it: &Parser<'_>, label: &str, id: Option<Vec<u8>>, given: &Json) -> Result<Element> {
    let (value, mut bytes) = (it.read::<V>(given, Place::Element(label))?, Vec::new());
    encode_element(&value, &mut bytes).map(|()| ((id, bytes), json(&value)))
}

impl<V: Data> ValueState<V> {
    pub(super) fn allow_in(self, editor: &mut Editor) {
        self.allow(editor, |it, label| {
            it.plain::<Option<Json>>()?.iter().map(|given| element::<V>(it, label, Some(Vec::new()), given)).collect()
        });
    }
}

impl<V: Data> ListState<V> {
    pub(super) fn allow_in(self, editor: &mut Editor) {
        self.allow(editor, |it, label| {
            it.plain::<Vec<Json>>()?.iter().map(|given| element::<V>(it, label, None, given)).collect()
        });
    }
}

impl<K: Data, V: Data> MapState<K, V> {
    pub(super) fn allow_in(self, editor: &mut Editor) {
        self.allow(editor, |it, label| {
            let mut ids = BTreeSet::new();
            let entry = |(key, value): &(Json, Json)| {
                let (key, mut id) = (it.read::<K>(key, Place::MapKey(label))?, Vec::new());
                encode_element_key(&key, &mut id)?;
                if !ids.insert(id.clone()) {
                    return Err(Fault::new(format!("it has the map's key {} twice", json(&key))));
                }
                element::<V>(it, label, Some(id), value).map(|(stored, shown)| (stored, json(&(json(&key), shown))))
            };
            it.plain::<Vec<(Json, Json)>>()?.iter().map(entry).collect()
        });
    }
}
