//! The bytes that a record's key has in a message.
//!
//! Tasks and state know a key by its [stored](crate::encoding::encode_key) bytes. Kafka's standard serializers write
//! numbers, UUIDs and null in other ways, and the bytes decide a message's partition. The key's type says once, when the
//! job is described, how the two differ.

use crate::encoding::Data;
use crate::interpreter::Interpreter;
use crate::plan::graph::{Graph, Vertex};
use serde::de::value::Error as ProbeEnded;
use serde::de::{self, DeserializeSeed, Deserializer, SeqAccess, Visitor};
use std::any::type_name;
use std::sync::Arc;
pub use tarn_plan::program::KeyEncoding;
use uuid::Uuid;

/// Stored text and bytes have their length in front.
const LENGTH_BYTES: usize = size_of::<u64>();
/// Ends the look at a type that wraps itself.
const WRAPPERS_MAX: usize = 16;

/// How Kafka's serializer for a type differs from Tarn's storage.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) enum KeyForm {
    /// It does not, or Kafka has none.
    #[default]
    Same,
    /// It is big-endian.
    Number,
    /// It has no length in front.
    Unsized,
    /// It is text.
    Uuid,
    /// It is null.
    Unit,
    /// It is null, or else the inner value alone.
    Optional(Box<KeyForm>),
}

impl KeyForm {
    pub fn of<K: Data>() -> KeyForm {
        let mut form = KeyForm::Same;
        if !crate::encoding::is_plain_key::<K>() {
            // It always fails, once it has seen what the type asks for.
            let _ = K::deserialize(Probe { form: &mut form, wrappers_left: WRAPPERS_MAX });
        }
        form
    }

    /// What Kafka's serializer writes for a stored key, which may be null.
    #[inline]
    fn serialized<'a>(&self, stored: &'a [u8], buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        buffer.clear();
        match self {
            KeyForm::Same => return Some(stored),
            KeyForm::Unsized => return stored.get(LENGTH_BYTES..),
            KeyForm::Unit => return None,
            KeyForm::Optional(inner) => return inner.serialized(stored.strip_prefix(&[1])?, buffer),
            KeyForm::Number => buffer.extend(stored.iter().rev()),
            KeyForm::Uuid => {
                let uuid = Uuid::from_slice(stored.get(LENGTH_BYTES..)?).ok()?;
                buffer.extend(uuid.hyphenated().encode_lower(&mut Uuid::encode_buffer()).bytes());
            }
        }
        Some(buffer)
    }

    /// The opposite of [`serialized`](Self::serialized), for a key that is not null.
    pub fn stored(&self, serialized: &[u8]) -> Result<Vec<u8>, crate::Error> {
        let sized = |bytes: &[u8]| [&(bytes.len() as u64).to_le_bytes(), bytes].concat();
        Ok(match self {
            KeyForm::Same | KeyForm::Unit => serialized.to_vec(),
            KeyForm::Number => serialized.iter().rev().copied().collect(),
            KeyForm::Unsized => sized(serialized),
            KeyForm::Uuid => sized(Uuid::try_parse_ascii(serialized)?.as_bytes()),
            KeyForm::Optional(inner) => [vec![1], inner.stored(serialized)?].concat(),
        })
    }
}

/// Writes the keys of one task's messages and dead letters. All its keyed records have keys of one type.
pub(crate) struct MessageKeys {
    form: KeyForm,
    /// What the job's code asks for, if anything.
    chosen: Option<KeyEncoding>,
    /// For a job in another language, whose keys only that can read.
    interpreter: Option<Arc<dyn Interpreter>>,
    buffer: Vec<u8>,
}

impl MessageKeys {
    pub fn new(vertex: &Vertex, graph: &Graph) -> MessageKeys {
        let (form, chosen) = (vertex.key_form.clone(), graph.key_encoding);
        MessageKeys { form, chosen, interpreter: graph.interpreter.clone(), buffer: Vec::new() }
    }

    /// A message's key, or `None` for a null one.
    #[inline]
    pub fn of<'a>(&'a mut self, stored: &'a [u8], default: KeyEncoding) -> Option<&'a [u8]> {
        match (&self.interpreter, self.chosen.unwrap_or(default)) {
            (Some(interpreter), encoding) => interpreter.message_key(stored, encoding, &mut self.buffer),
            (None, KeyEncoding::Kafka) => self.form.serialized(stored, &mut self.buffer),
            (None, KeyEncoding::LittleEndian) => Some(stored),
        }
    }
}

/// Notes what a type asks its deserializer for, through any newtypes and options.
struct Probe<'a> {
    form: &'a mut KeyForm,
    wrappers_left: usize,
}

impl<'a> Probe<'a> {
    fn found<T>(self, form: KeyForm) -> Result<T, ProbeEnded> {
        *self.form = form;
        Err(de::Error::custom("the form is known"))
    }

    fn inside(form: &'a mut KeyForm, wrappers_left: usize) -> Result<Probe<'a>, ProbeEnded> {
        let wrappers_left = wrappers_left.checked_sub(1).ok_or_else(|| de::Error::custom("the type has no end"))?;
        Ok(Probe { form, wrappers_left })
    }
}

macro_rules! forms {
    ($($form:ident: $($method:ident)+;)+) => {$($(
        fn $method<V: Visitor<'de>>(self, _: V) -> Result<V::Value, ProbeEnded> {
            self.found(KeyForm::$form)
        }
    )+)+};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = ProbeEnded;

    forms! {
        Number: deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128 deserialize_f32 deserialize_f64;
        Number: deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128;
        Unsized: deserialize_str deserialize_string deserialize_byte_buf;
        Unit: deserialize_unit;
        Same: deserialize_any;
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, _: V) -> Result<V::Value, ProbeEnded> {
        self.found(if type_name::<V::Value>() == type_name::<Uuid>() { KeyForm::Uuid } else { KeyForm::Unsized })
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, ProbeEnded> {
        visitor.visit_seq(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, ProbeEnded> {
        visitor.visit_newtype_struct(Probe::inside(self.form, self.wrappers_left)?)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, ProbeEnded> {
        let mut inner = KeyForm::Same;
        let _ = visitor.visit_some(Probe::inside(&mut inner, self.wrappers_left)?);
        // Two kinds of null could not be told apart.
        let is_nullable = matches!(inner, KeyForm::Unit | KeyForm::Optional(_));
        self.found(if is_nullable { KeyForm::Same } else { KeyForm::Optional(Box::new(inner)) })
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    serde::forward_to_deserialize_any! {
        bool i8 u8 char unit_struct tuple tuple_struct map struct enum identifier ignored_any
    }
}

/// Tells a list of bytes from any other list.
impl<'de> SeqAccess<'de> for Probe<'_> {
    type Error = ProbeEnded;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, _: S) -> Result<Option<S::Value>, ProbeEnded> {
        let is_bytes = type_name::<S::Value>() == type_name::<u8>();
        Probe { form: self.form, wrappers_left: 0 }.found(if is_bytes { KeyForm::Unsized } else { KeyForm::Same })
    }
}
