//! One key's collections while a stage has them open. Each is a typed view of a [`Chain`].

use super::Declared;
use super::allowance::Allowance;
use super::catalog::{Catalog, Layout, REMEDY};
use super::chain::{Chain, Entry, NEVER, chain_name, lost_entry};
use super::purges::Purges;
use crate::api::context::StateContext;
use crate::api::time::micros;
use crate::encoding::{
    Data, decode, decode_element, encode_element, encode_element_key, fingerprint, former_element_key,
};
use crate::format::debezium;
use crate::interpreter::{KeyType, Place, StateCheck};
use crate::step::fault::{Fault, Result};
use crate::step::rows::Rows;
use crate::task::key_types::KeyTypes;
use bytes::Bytes;
use std::marker::PhantomData;

/// Where a stage keeps its collections.
pub(crate) struct Store<'a> {
    pub rows: Rows<'a>,
    pub slot: u8,
    pub purges: &'a mut Purges,
    /// A trial has none, since the call that it copies will check.
    pub catalog: Option<&'a mut Catalog>,
}

struct Opened<'a> {
    chain: Chain<'a>,
    /// For what is written now.
    expires_us: u64,
    purges: &'a mut Purges,
}

/// A key's value. See [`ValueState`](super::ValueState).
pub struct Value<'a, V>(Opened<'a>, PhantomData<V>);

/// A key's list, oldest first. See [`ListState`](super::ListState).
pub struct List<'a, V>(Opened<'a>, PhantomData<V>);

/// A key's map. See [`MapState`](super::MapState).
pub struct Map<'a, K, V>(Opened<'a>, PhantomData<(K, V)>);

impl<Key> StateContext<'_, Key> {
    /// Whether the call is only a [trial](crate::task::spot_check).
    #[inline]
    pub(crate) fn is_trial(&self) -> bool {
        self.store.catalog.is_none()
    }

    /// Opens this key's value.
    pub fn value<V: Data>(&mut self, state: super::ValueState<V>) -> Value<'_, V> {
        Value(self.open(state), PhantomData)
    }

    /// Opens this key's list.
    pub fn list<V: Data>(&mut self, state: super::ListState<V>) -> List<'_, V> {
        List(self.open(state), PhantomData)
    }

    /// Opens this key's map.
    pub fn map<K: Data, V: Data>(&mut self, state: super::MapState<K, V>) -> Map<'_, K, V> {
        Map(self.open(state), PhantomData)
    }

    fn open<C: Layout>(&mut self, declared: Declared<C>) -> Opened<'_> {
        let (now_us, Store { rows, slot, purges, catalog }) = (self.context.now_us(), &mut self.store);
        catalog.iter_mut().for_each(|catalog| sure(catalog.open::<C>(declared.name)));
        let name = chain_name(*slot, self.context.key, &[C::KIND.as_bytes(), declared.name.as_bytes()]);
        let mut chain = sure(Chain::open(rows.reborrow(), name));
        sure(chain.expire(now_us, &mut { Allowance::BOUNDLESS }));
        Opened { chain, expires_us: declared.time_to_live.map_or(NEVER, |time| now_us + micros(time)), purges }
    }
}

impl<V: Data> Value<'_, V> {
    /// The value, if one is set.
    pub fn get(&mut self) -> Option<V> {
        self.0.get(&[])
    }

    /// Sets the value.
    pub fn set(&mut self, value: &V) {
        self.0.write(Some(&[]), value);
    }

    /// Removes the value.
    pub fn clear(&mut self) {
        self.0.note_replaced::<V>(&[]);
        sure(self.0.chain.clear());
    }
}

impl<V: Data> List<'_, V> {
    /// Adds an element at the end.
    pub fn push(&mut self, value: &V) {
        self.0.write(None, value);
    }

    /// Removes the oldest element, and gives it.
    pub fn pop_front(&mut self) -> Option<V> {
        let first = self.0.chain.first()?;
        let value = self.0.remove(&first).unwrap_or_else(|| lost_entry().escape());
        self.0.chain.note_dropped(&first, fingerprint::of_value(&value));
        Some(value)
    }

    /// The elements, each read when it is asked for.
    pub fn iter(&mut self) -> impl Iterator<Item = V> {
        self.0.entries(|_, value| decode_element(value))
    }

    /// How many elements it has.
    pub fn len(&self) -> usize {
        self.0.chain.len() as usize
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Removes them all.
    pub fn clear(&mut self) {
        self.0.chain.note_clear();
        sure(self.0.chain.clear());
    }
}

impl<K: Data, V: Data> Map<'_, K, V> {
    /// The value for `key`, if there is one.
    pub fn get(&mut self, key: &K) -> Option<V> {
        let id = self.0.id_of(key);
        self.0.get(&id)
    }

    /// Sets the value for `key`.
    pub fn insert(&mut self, key: &K, value: &V) {
        let (id, last) = (self.0.id_of(key), self.0.chain.last());
        self.0.write(Some(&id), value);
        // Its place counts too, since `iter` shows it.
        if self.0.chain.last() != last {
            self.0.chain.note_kept(&id, fingerprint::of_value(&last));
        }
    }

    /// Removes the value for `key`, and gives it.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let id = self.0.id_of(key);
        self.0.remove(&id).inspect(|value| self.0.chain.note_dropped(&id, fingerprint::of_value(value)))
    }

    /// The entries, in the order in which they were added or, with a time to live, last written.
    pub fn iter(&mut self) -> impl Iterator<Item = (K, V)> {
        self.0.entries(|key, value| Ok((decode_element(key)?, decode_element(value)?)))
    }

    /// How many entries it has.
    pub fn len(&self) -> usize {
        self.0.chain.len() as usize
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Removes them all.
    pub fn clear(&mut self) {
        self.0.chain.note_clear();
        sure(self.0.chain.clear());
    }
}

impl Opened<'_> {
    /// The id of a map's entry. One that an earlier release stored under `-0.0` is still found by just that key.
    fn id_of<K: Data>(&mut self, key: &K) -> Vec<u8> {
        let mut id = Vec::new();
        sure(encode_element_key(key, &mut id));
        former_element_key(key).filter(|former| *former != id && sure(self.chain.get(former)).is_some()).unwrap_or(id)
    }

    fn get<V: Data>(&mut self, id: &[u8]) -> Option<V> {
        sure(self.chain.read(id)).map(|(_, value)| sure(decode_element(value)))
    }

    fn remove<V: Data>(&mut self, id: &[u8]) -> Option<V> {
        self.get(id).inspect(|_| sure(self.chain.remove(id)))
    }

    /// An old value that cannot be read any more may still be replaced.
    fn note_replaced<V: Data>(&mut self, id: &[u8]) {
        let Some((_, old)) = sure(self.chain.get(id)) else { return };
        let old = decode_element::<V>(old).map_or(0, |old| fingerprint::of_value(&old));
        self.chain.note_dropped(id, old);
    }

    fn write<V: Data>(&mut self, id: Option<&[u8]>, value: &V) {
        let (value, fingerprint) = (encoded(value), fingerprint::of_value(value));
        let pushed = self.chain.next_pushed();
        self.chain.note_kept(id.unwrap_or(&pushed), fingerprint);
        if let Some(id) = id {
            self.note_replaced::<V>(id);
            sure(self.chain.insert(id, &value, self.expires_us));
        } else {
            sure(self.chain.push(&value, self.expires_us));
        }
        if self.expires_us != NEVER {
            sure(self.purges.note_write(&mut self.chain, self.expires_us));
        }
    }

    fn entries<E>(&mut self, decode: impl Fn(&[u8], &[u8]) -> Result<E>) -> impl Iterator<Item = E> {
        let mut cursor = self.chain.cursor();
        std::iter::from_fn(move || sure(self.chain.advance(&mut cursor)).map(|(id, value)| sure(decode(&id, value))))
    }
}

/// The maps that the engine fills with its own types, in a job of any language.
const OWN_MAPS: [&str; 2] = [crate::features::SKETCHES_NAME, crate::api::call_ids::MAP_NAME];

/// Fails if a job in another language, whose elements are all bytes to Rust, could not read this one.
pub(crate) fn check_entry(check: &dyn StateCheck, entry: Entry<'_>, key_types: Option<&mut KeyTypes>) -> Result<()> {
    let label = String::from_utf8_lossy(entry.label);
    // The engine has chains of its own.
    let is_own = |name| OWN_MAPS.contains(&name) || debezium::is_own_collection(name);
    if !matches!(label.split_once(' '), Some(("value" | "list" | "map", name)) if !is_own(name)) {
        return Ok(());
    }
    check.check_element(Place::Element(&label), &decode::<Bytes>(entry.value)?).map_err(|why| unfit(&label, why))?;
    check_map_key(check, &entry, key_types).map(drop)
}

/// The same for its key alone, if it is in a map. Notes that key's type, and gives it.
pub(crate) fn check_map_key(
    check: &dyn StateCheck,
    entry: &Entry<'_>,
    key_types: Option<&mut KeyTypes>,
) -> Result<KeyType> {
    let label = String::from_utf8_lossy(entry.label);
    let Some(name) = label.strip_prefix("map ").filter(|name| !OWN_MAPS.contains(name)) else {
        return Ok(KeyType::Declared);
    };
    let key = decode::<Bytes>(entry.id)?;
    let key_type = check.check_element(Place::MapKey(&label), &key).map_err(|why| unfit(&label, why))?;
    if let (KeyType::Undeclared(words), Some(types)) = (&key_type, key_types) {
        types.of_maps.entry(name.to_owned()).or_default().insert(words.clone());
    }
    Ok(key_type)
}

fn unfit(label: &str, why: String) -> Fault {
    let (kind, name) = label.split_once(' ').unwrap_or_default();
    Fault::new(format!("its {kind} \"{name}\" has an element that it cannot read ({why}); {REMEDY}"))
}

fn encoded<V: Data>(value: &V) -> Vec<u8> {
    let mut bytes = Vec::new();
    sure(encode_element(value, &mut bytes));
    bytes
}

fn sure<T>(result: Result<T>) -> T {
    result.unwrap_or_else(|fault| fault.escape())
}
