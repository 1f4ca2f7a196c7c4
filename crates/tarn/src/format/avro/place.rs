//! A type within a schema, and which branch of a union goes with which variant of an enum.

use super::linking::NO_NAMESPACE;
use super::units::scale_of;
use apache_avro::Schema;
use apache_avro::schema::{
    DecimalSchema, FixedSchema, InnerDecimalSchema, Names, ResolvedSchema, SchemaKind, UuidSchema,
};
use std::fmt;

/// A schema that declares every type that it names.
pub(super) struct Linked {
    pub schema: Schema,
    names: Names,
}

impl Linked {
    pub fn new(schema: Schema) -> Result<Linked, apache_avro::Error> {
        let resolved = ResolvedSchema::try_from(&schema)?;
        let names = resolved.get_names().iter().map(|(name, schema)| (name.clone(), (*schema).clone())).collect();
        Ok(Linked { schema, names })
    }

    pub fn root(&self) -> Place<'_> {
        Place::new(&self.schema, &self.names)
    }

    /// Each of its types, once, where it is declared.
    pub fn types(&self) -> impl Iterator<Item = Place<'_>> {
        let mut left = vec![&self.schema];
        std::iter::from_fn(move || {
            let schema = left.pop()?;
            let parts = match schema {
                Schema::Record(record) => record.fields.iter().map(|field| &field.schema).collect(),
                Schema::Union(union) => union.variants().iter().collect(),
                Schema::Array(array) => vec![&*array.items],
                Schema::Map(map) => vec![&*map.types],
                _ => Vec::new(),
            };
            left.extend(parts.into_iter().filter(|part| !matches!(part, Schema::Ref { .. })));
            Some(self.root().at(schema))
        })
    }
}

/// A type, with the definitions that the names in it stand for.
#[derive(Clone, Copy)]
pub(super) struct Place<'a> {
    pub schema: &'a Schema,
    names: &'a Names,
}

impl PartialEq for Place<'_> {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self.schema, other.schema)
    }
}

/// As a schema spells it.
impl fmt::Display for Place<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.schema, self.name()) {
            (Schema::Union(_), _) => {
                f.write_str(&Vec::from_iter(self.branches().map(|it| it.to_string())).join(" or "))
            }
            (Schema::Decimal(decimal), None) => write!(f, "decimal of scale {}", scale_of(decimal)),
            (_, Some(name)) => f.write_str(name),
            (schema, None) => f.write_str(&spelling(schema.into())),
        }
    }
}

pub(super) fn spelling(kind: SchemaKind) -> String {
    let mut words = String::new();
    for letter in format!("{kind:?}").chars() {
        words.extend((letter.is_uppercase() && !words.is_empty()).then_some('-'));
        words.push(letter.to_ascii_lowercase());
    }
    words
}

impl<'a> Place<'a> {
    fn new(schema: &'a Schema, names: &'a Names) -> Place<'a> {
        match schema {
            Schema::Ref { name } => Place { schema: names.get(name).unwrap_or(schema), names },
            _ => Place { schema, names },
        }
    }

    /// Another type of the same schema.
    pub fn at(self, schema: &'a Schema) -> Place<'a> {
        Place::new(schema, self.names)
    }

    /// None, unless it is a union.
    pub fn branches(self) -> impl Iterator<Item = Place<'a>> + Clone {
        let branches = if let Schema::Union(union) = self.schema { union.variants() } else { &[] };
        branches.iter().map(move |branch| self.at(branch))
    }

    /// The full name of a record, an enum or a `fixed`.
    pub fn name(self) -> Option<&'a str> {
        let name: &str = match self.schema {
            Schema::Record(record) => record.name.as_ref(),
            Schema::Enum(symbols) => symbols.name.as_ref(),
            _ => self.fixed()?.name.as_ref(),
        };
        Some(name.strip_prefix(NO_NAMESPACE).unwrap_or(name))
    }

    pub fn short_name(self) -> Option<&'a str> {
        self.name().map(short)
    }

    pub fn fixed(self) -> Option<&'a FixedSchema> {
        match self.schema {
            Schema::Fixed(fixed)
            | Schema::Duration(fixed)
            | Schema::Uuid(UuidSchema::Fixed(fixed))
            | Schema::Decimal(DecimalSchema { inner: InnerDecimalSchema::Fixed(fixed), .. }) => Some(fixed),
            _ => None,
        }
    }

    /// The type without its logical type.
    pub fn underlying(self) -> SchemaKind {
        match self.schema {
            Schema::Date | Schema::TimeMillis => SchemaKind::Int,
            Schema::TimeMicros
            | Schema::TimestampMillis
            | Schema::TimestampMicros
            | Schema::TimestampNanos
            | Schema::LocalTimestampMillis
            | Schema::LocalTimestampMicros
            | Schema::LocalTimestampNanos => SchemaKind::Long,
            Schema::Uuid(UuidSchema::String) => SchemaKind::String,
            _ if self.fixed().is_some() => SchemaKind::Fixed,
            Schema::BigDecimal | Schema::Uuid(_) | Schema::Decimal(_) => SchemaKind::Bytes,
            schema => schema.into(),
        }
    }

    pub fn is_logical(self) -> bool {
        self.underlying() != SchemaKind::from(self.schema)
    }

    pub fn is_null(self) -> bool {
        matches!(self.schema, Schema::Null)
    }

    pub fn is_record(self) -> bool {
        matches!(self.schema, Schema::Record(_))
    }

    pub fn is_union_of_records(self) -> bool {
        self.branches().filter(|branch| branch.is_record()).count() > 1
    }

    /// The branches with their indexes. Within an `Option`, that stands for the null, and its content for the rest.
    pub fn choices(self, is_in_option: bool) -> impl Iterator<Item = (usize, Place<'a>)> + Clone {
        self.branches().enumerate().filter(move |(_, branch)| !(is_in_option && branch.is_null()))
    }

    pub fn has_symbol(self, name: &str) -> bool {
        matches!(self.schema, Schema::Enum(known) if known.symbols.iter().any(|symbol| symbol == name))
    }

    /// The branch of this union that `variant` is named after, with its namespace or without.
    pub fn branch_named(self, variant: &str) -> Option<usize> {
        let names = || self.branches().map(Place::name).enumerate();
        let full = names().find(|(_, name)| *name == Some(variant));
        let short = || only(names().filter(|(_, name)| name.map(short) == Some(variant)));
        full.or_else(short).map(|(index, _)| index)
    }

    /// Lets a variant go with the branch at `index` for its position alone, unless another branch could hold the same
    /// values. Nothing would then show that the two are in different orders.
    pub fn allow_by_position(self, index: usize) -> Result<(), String> {
        let kind = |branch: Place<'_>| std::mem::discriminant(branch.schema);
        let Some(branch) = self.branches().nth(index) else { return Err("an enum has a variant too many".to_owned()) };
        match (branch.name(), only(self.branches().filter(|other| kind(*other) == kind(branch)))) {
            (Some(name), None) => Err(no_variant_for(name)),
            _ => Ok(()),
        }
    }
}

pub(super) fn no_variant_for(branch: &str) -> String {
    format!(
        "no variant of an enum is named after the branch {branch} of its union; add #[serde(rename = \"{branch}\")] to \
         the one that stands for it"
    )
}

/// A name without its namespace.
pub(super) fn short(name: &str) -> &str {
    name.rsplit_once('.').map_or(name, |(_, name)| name)
}

pub(super) fn only<T>(mut items: impl Iterator<Item = T>) -> Option<T> {
    items.next().filter(|_| items.next().is_none())
}
