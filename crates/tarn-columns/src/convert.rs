//! From a stored value to its [plain](Type::plain) form, and back.

use crate::misfit::Misfit;
use crate::types::{Type, put_length, put_sized, take_array, take_length, take_sized, with_length};
use tarn_plan::python_values::split_repeats;

/// Plain values are made only here and by [`columns`](crate::columns), both by their type.
pub const WELL_FORMED: &str = "a plain value has its type";

/// Units take no bytes, so nothing else bounds a list of them.
const UNITS_MAX: usize = 1 << 16;

impl Type {
    /// Takes a value off `stored`, and appends its plain form. There is none if the bytes are not of this type.
    pub fn project(&self, stored: &mut &[u8], out: &mut Vec<u8>) -> Option<()> {
        match self {
            Type::Signed(_) | Type::Unsigned(_) | Type::Float(_) | Type::Timestamp => {
                out.extend_from_slice(stored.split_off(..self.fixed_bytes()?)?)
            }
            Type::Bool => out.push(*stored.split_off_first().filter(|it| **it <= 1)?),
            Type::Text | Type::Decimal | Type::Id | Type::UsersId => {
                put_sized(str::from_utf8(take_sized(stored)?).ok()?.as_bytes(), out)
            }
            Type::Bytes => put_sized(take_sized(stored)?, out),
            Type::Option(inner) => {
                Type::Bool.project(stored, out)?;
                return if out.last() == Some(&1) { inner.project(stored, out) } else { Some(()) };
            }
            Type::List(item) | Type::Map(item) => return item.project_many(take_length(stored)?, stored, out),
            Type::Array(length, item) => return item.project_many(*length, stored, out),
            Type::Struct(fields) => return fields.iter().try_for_each(|(_, field)| field.project(stored, out)),
            Type::Unit => out.push(1),
            Type::Char => {
                let letter = stored[..stored.len().min(4)].utf8_chunks().next()?.valid().chars().next()?;
                put_sized(stored.split_off(..letter.len_utf8())?, out);
            }
            Type::Enum(variants) => {
                let chosen = u32::from_le_bytes(take_array(stored)?) as usize;
                put_sized(variants.get(chosen)?.0.as_bytes(), out);
                for (index, (_, variant)) in variants.iter().enumerate().filter(|(_, (_, it))| *it != Type::Unit) {
                    out.push((index == chosen).into());
                    if index == chosen {
                        variant.project(stored, out)?;
                    }
                }
            }
            Type::MessagePack => {
                let value = rmpv::decode::read_value(&mut take_sized(stored)?).ok()?;
                with_length(out, |out| serde_json::to_writer(out, &value)).ok()?;
            }
            Type::Python(form @ crate::types::PythonForm::Value, hint) => {
                return hint.project_whole(*form, split_repeats(take_sized(stored)?).1, out);
            }
            Type::Python(form, hint) => return hint.project_whole(*form, take_sized(stored)?, out),
        }
        Some(())
    }

    fn project_many(&self, count: usize, stored: &mut &[u8], out: &mut Vec<u8>) -> Option<()> {
        put_length(Some(count).filter(|count| *count <= stored.len().max(UNITS_MAX))?, out);
        match self.fixed_bytes() {
            Some(size_bytes) => {
                stored.split_off(..count.checked_mul(size_bytes)?).map(|all| out.extend_from_slice(all))
            }
            None => (0..count).try_for_each(|_| self.project(stored, out)),
        }
    }

    /// Takes a value off `plain`, and appends its stored form.
    pub fn restore(&self, plain: &mut &[u8], out: &mut Vec<u8>) -> Result<(), Misfit> {
        match self {
            Type::Option(inner) => {
                let is_some = take_flag(plain);
                out.push(is_some.into());
                return if is_some { inner.restore(plain, out) } else { Ok(()) };
            }
            Type::List(item) | Type::Map(item) | Type::Array(_, item) => {
                let count = take_length(plain).expect(WELL_FORMED);
                match self {
                    Type::Array(length, _) if *length == count => {}
                    Type::Array(length, _) => {
                        return Err(Misfit::new(format!("it has {count} elements, and needs {length}")));
                    }
                    _ => put_length(count, out),
                }
                return (0..count).try_for_each(|index| item.restore(plain, out).map_err(|it| it.within(index)));
            }
            Type::Struct(fields) => {
                return fields
                    .iter()
                    .try_for_each(|(name, field)| field.restore(plain, out).map_err(|it| it.within(name)));
            }
            Type::Unit => _ = take_flag(plain),
            Type::Char => match take_text(plain) {
                text if text.chars().count() == 1 => out.extend(text.as_bytes()),
                text => return Err(Misfit::new(format!("{text:?} is not one character"))),
            },
            Type::Enum(variants) => return restore_variant(variants, plain, out),
            Type::MessagePack => {
                let value = parse_json(take_text(plain))?;
                with_length(out, |out| rmpv::encode::write_value(out, &value)).map_err(Misfit::new)?;
            }
            Type::Python(form, hint) => return with_length(out, |out| hint.restore_whole(*form, plain, out)),
            scalar => scalar.project(plain, out).expect(WELL_FORMED),
        }
        Ok(())
    }

    /// Whether two stored values may have the same plain form.
    pub fn is_lossy(&self) -> bool {
        match self {
            Type::Option(part) | Type::List(part) | Type::Map(part) | Type::Array(_, part) => part.is_lossy(),
            Type::Struct(parts) | Type::Enum(parts) => parts.iter().any(|(_, part)| part.is_lossy()),
            other => matches!(other, Type::MessagePack | Type::Python(..)),
        }
    }
}

fn restore_variant(variants: &[(String, Type)], plain: &mut &[u8], out: &mut Vec<u8>) -> Result<(), Misfit> {
    let (chosen, names) = (take_text(plain), || variants.iter().map(|(name, _)| name.as_str()));
    let unknown = || Misfit::new(format!("{chosen:?} is none of {:?}", Vec::from_iter(names())));
    out.extend((names().position(|name| name == chosen).ok_or_else(unknown)? as u32).to_le_bytes());
    variants.iter().filter(|(_, it)| *it != Type::Unit).try_for_each(|(name, variant)| {
        let restored = match (take_flag(plain), name == chosen) {
            (true, true) => variant.restore(plain, out),
            (false, false) => Ok(()),
            (true, false) => Err(Misfit::new(format!("it must be null, since the variant is {chosen:?}"))),
            (false, true) => Err(Misfit::null()),
        };
        restored.map_err(|it| it.within(name))
    })
}

/// This kind of value keeps the order of an object's fields.
pub fn parse_json(text: &str) -> Result<rmpv::Value, Misfit> {
    serde_json::from_str(text).map_err(|error| Misfit::new(format!("it is not JSON: {error}")))
}

pub fn take_flag(plain: &mut &[u8]) -> bool {
    *plain.split_off_first().expect(WELL_FORMED) != 0
}

pub fn take_text<'a>(plain: &mut &'a [u8]) -> &'a str {
    take_sized(plain).and_then(|bytes| str::from_utf8(bytes).ok()).expect(WELL_FORMED)
}
