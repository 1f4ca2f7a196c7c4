//! Whether a sink's type writes what its schema says. Readers go by the schema, and find each field by its number.

use prost_types::field_descriptor_proto::{Label, Type};
use prost_types::{DescriptorProto, FieldDescriptorProto, FileDescriptorProto};
use std::collections::BTreeSet;

/// Compares the type `name`, and those of its file that it holds. Either side may lack a field, or have renamed one.
pub(super) fn check(compiled: &FileDescriptorProto, schema: &FileDescriptorProto, name: &str) -> Result<(), String> {
    let (mut left, mut seen) = (vec![name], BTreeSet::from([name]));
    while let Some(name) = left.pop() {
        let path = name.strip_prefix(&format!("{}.", compiled.package())).unwrap_or(name);
        let Some((own, declared)) = find(compiled, path).zip(find(schema, path)) else { continue };
        for field in &own.field {
            let namesake = declared.field.iter().find(|it| it.name == field.name);
            if let Some(other) = namesake.or_else(|| declared.field.iter().find(|it| it.number == field.number))
                && encoding(field) != encoding(other)
            {
                return Err(format!(
                    "the field {} of {name} is {} in its class, but {} in the sink's schema; give the sink the file that \
                     the class was made from",
                    field.name(),
                    encoding(field),
                    encoding(other)
                ));
            }
            left.extend(field.type_name().strip_prefix('.').filter(|held| seen.insert(held)));
        }
    }
    Ok(())
}

fn find<'a>(file: &'a FileDescriptorProto, path: &str) -> Option<&'a DescriptorProto> {
    path.split('.').try_fold(None, |outer: Option<&DescriptorProto>, name| {
        outer.map_or(&file.message_type, |outer| &outer.nested_type).iter().find(|it| it.name() == name).map(Some)
    })?
}

fn encoding(field: &FieldDescriptorProto) -> String {
    let kind = match field.r#type.map(|_| field.r#type()) {
        None | Some(Type::Enum | Type::Message | Type::Group) => "message or enum".to_owned(),
        Some(scalar) => format!("{scalar:?}").to_lowercase(),
    };
    format!("\"{}{kind} = {}\"", if field.label() == Label::Repeated { "repeated " } else { "" }, field.number())
}
