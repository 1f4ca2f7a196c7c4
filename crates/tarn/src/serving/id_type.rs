//! An id is remembered as the job's type writes it. So an upgrade may not change to or from a type that rewrites ids.

use crate::encoding::Data;
use crate::upgrade::succession::Succession;
use serde::Deserializer;
use serde::de::value::{Error, MapDeserializer};
use serde::de::{Error as _, IntoDeserializer, Visitor};
use std::cell::Cell;
use tarn_plan::endpoint::Served;
use tarn_plan::program::Plan;
use tarn_plan::shape::{Kind, Node};

/// What the plan calls it, and its words for all the types that write an id as it was sent.
const THE_ID: &str = "the id";
const AS_SENT: &str = "text or an integer";

/// The name of the type of an endpoint's ids, unless that writes each as it was sent.
pub struct IdType(pub Option<String>);

/// What an upgrade must know of one endpoint's ids.
#[derive(Clone)]
pub struct NotedId {
    /// The one that admits.
    pub stage: String,
    endpoint: String,
    field: String,
    words: String,
}

impl IdType {
    /// That of the field of a `T`, within any `Option`s and newtypes.
    pub(super) fn in_request<T: Data>(field: &str) -> IdType {
        let found = Cell::new(None);
        let _refusal = T::deserialize(MapDeserializer::new([(field, Probe(&found))].into_iter()));
        let name = found.get().and_then(|path| path.split('<').next()?.rsplit("::").next());
        // An `Id` is read as a `Value`, and a field under `flatten` as a `Content`.
        let is_integer =
            |name: &str| name.strip_prefix(['i', 'u']).is_some_and(|it| it == "size" || it.parse::<u8>().is_ok());
        let keeps = |name: &&str| is_integer(name) || ["String", "Value", "Content", "IgnoredAny"].contains(name);
        IdType(name.filter(|name| !keeps(name)).map(str::to_owned))
    }

    pub(super) fn note(self, served: &Served, succession: &mut Succession) {
        let (stage, words) = (served.admitting_stage(), self.0.unwrap_or(AS_SENT.to_owned()));
        succession.note_words(&stage, THE_ID, &words);
        succession.id_types.push(NotedId {
            stage,
            endpoint: served.name.clone(),
            field: served.id_field.clone(),
            words,
        });
    }
}

impl NotedId {
    /// Fails unless a retry would find the id that `former` has remembered for it.
    pub fn check(&self, own: &Succession, former: &Plan) -> Result<(), String> {
        let (NotedId { stage, endpoint, words, .. }, next) = (self, own.next_version(former));
        let noted = former.shape(stage, THE_ID).and_then(|shape| shape.0.first()).map(Node::to_string);
        let or_discard = format!(
            "To forget the ids instead, stop all retries, and say job.version({next}) and job.discard(\"{stage}\", {next})"
        );
        match noted.or_else(|| self.words_in_shapes_of(former)) {
            Some(was) if was == *words => Ok(()),
            Some(was) => Err(format!(
                "the id of endpoint {endpoint:?} was {was}, and is {words}. The two may write one id differently, so a retry \
                 could be scored again. Keep the old type in the request, and convert it in a map. {or_discard}"
            )),
            // Another language holds each remembered id against its type.
            None if words == AS_SENT || own.interpreter.is_some() => Ok(()),
            None if own.confirms_layouts() && own.version > former.version => Ok(()),
            None => Err(format!(
                "the id of endpoint {endpoint:?} is {words}, which may rewrite ids, and the saved job does not say what it \
                 was. If it was the same, say job.version({next}) and job.confirm_layouts({next}). Otherwise keep the old \
                 type in the request, and convert it in a map. {or_discard}"
            )),
        }
    }

    /// A plan of stored format 25 or earlier has only the layout of the requests. That tells a UUID and a float from text.
    fn words_in_shapes_of(&self, former: &Plan) -> Option<String> {
        let nodes = &former.vertices.iter().find(|vertex| vertex.stages.contains(&self.stage))?.arrivals.first()?.0;
        let mut node = nodes.first()?;
        for name in ["record", "Ok", &self.field] {
            let place = node.names.iter().position(|it| it == name).filter(|_| node.names.len() == node.parts.len())?;
            node = nodes.get(node.parts[place])?;
            while let (Kind::Option | Kind::Tuple, [part]) = (&node.kind, &node.parts[..]) {
                node = nodes.get(*part)?;
            }
        }
        match &node.kind {
            Kind::List => Some("Uuid".to_owned()),
            Kind::Scalar(name) if name.starts_with('f') => Some(name.clone()),
            _ => None,
        }
    }
}

/// Notes which type asks it for a value, and gives none.
struct Probe<'a>(&'a Cell<Option<&'static str>>);

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        self.0.set(Some(std::any::type_name::<V::Value>()));
        Err(Error::custom("it has no value"))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf unit unit_struct seq tuple
        tuple_struct map struct enum identifier ignored_any
    }
}

impl IntoDeserializer<'_, Error> for Probe<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}
