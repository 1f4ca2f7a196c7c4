//! Reading plain values from an array that any tool may have written.
//!
//! A column of another type than the state's is taken where that loses nothing, and is otherwise refused at its first value.

use super::numbers;
use crate::convert::WELL_FORMED;
use crate::misfit::Misfit;
use crate::types::{Type, VARIANT, numbered, put_length, put_sized};
use arrow_array::cast::AsArray;
use arrow_array::types::Decimal128Type;
use arrow_array::{Array, ArrayRef, StructArray, new_null_array};
use arrow_buffer::OffsetBuffer;
use arrow_schema::DataType;
use std::sync::Arc;

/// Appends the plain value in one row.
pub type Reader = Box<dyn Fn(usize, &mut Vec<u8>) -> Result<(), Misfit>>;

/// `name` is that of the field which `array` is.
pub fn reader(plain: &Type, name: &str, array: &ArrayRef) -> Reader {
    let (inner, is_optional) = if let Type::Option(inner) = plain { (&**inner, true) } else { (plain, false) };
    let wrong_type = || refusing(format!("its type is {}, but the state has {}", array.data_type(), in_words(inner)));
    let read = of_values(inner, name, array).unwrap_or_else(wrong_type);
    let nulls = array.logical_nulls().filter(|nulls| nulls.null_count() > 0);
    if !is_optional && nulls.is_none() {
        return read;
    }
    Box::new(move |row, out| {
        let is_some = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        out.extend(is_optional.then_some(u8::from(is_some)));
        match is_some {
            true => read(row, out),
            false if is_optional => Ok(()),
            false => Err(Misfit::null()),
        }
    })
}

/// For the rows that are not null. There is none if the array has the wrong type.
fn of_values(plain: &Type, name: &str, array: &ArrayRef) -> Option<Reader> {
    match (plain, array.data_type()) {
        (Type::Bool, DataType::Boolean) => of_array(array.as_boolean(), |it, row, out| out.push(it.value(row).into())),
        (Type::Decimal, DataType::Decimal128(..)) => {
            of_array(array.as_primitive::<Decimal128Type>(), |it, row, out| {
                put_sized(it.value_as_string(row).as_bytes(), out)
            })
        }
        (Type::Text | Type::Decimal, DataType::Utf8) => {
            of_array(array.as_string::<i32>(), |it, row, out| put_sized(it.value(row).as_bytes(), out))
        }
        (Type::Id | Type::UsersId, DataType::Utf8) => {
            let (texts, is_exported) = (array.as_string::<i32>().clone(), *plain == Type::Id);
            Some(Box::new(move |row, out| id_of(texts.value(row), is_exported).map(|id| put_sized(id.as_bytes(), out))))
        }
        (Type::Id | Type::UsersId, _) => {
            let read = numbers::reader(&Type::Signed(size_of::<i128>()), "", array)?;
            Some(Box::new(move |row, out| {
                let mut number = Vec::new();
                read(row, &mut number)?;
                put_sized(i128::from_le_bytes(number.try_into().expect(WELL_FORMED)).to_string().as_bytes(), out);
                Ok(())
            }))
        }
        (Type::Bytes, DataType::Binary) => {
            of_array(array.as_binary::<i32>(), |it, row, out| put_sized(it.value(row), out))
        }
        (Type::Bytes, DataType::FixedSizeBinary(_)) => {
            of_array(array.as_fixed_size_binary(), |it, row, out| put_sized(it.value(row), out))
        }
        (Type::Bytes, DataType::List(_)) => of_values(&Type::List(Type::Unsigned(1).into()), name, array),
        (Type::List(item) | Type::Map(item), DataType::List(_)) => {
            let list = array.as_list::<i32>();
            Some(of_list(item, name, list.offsets().clone(), list.values()))
        }
        (Type::List(entry) | Type::Map(entry), DataType::Map(..)) => {
            let map = array.as_map();
            let entries =
                StructArray::try_from(vec![("key", map.keys().clone()), ("value", map.values().clone())]).ok()?;
            Some(of_list(entry, name, map.offsets().clone(), &(Arc::new(entries) as ArrayRef)))
        }
        (Type::Struct(fields), DataType::Struct(_)) => Some(of_struct(fields, array.as_struct())),
        // Serde takes a short array for a tuple.
        (Type::Struct(fields), DataType::List(_))
            if numbered(fields).iter().all(|(number, (name, _))| number == name) =>
        {
            let list = array.as_list::<i32>().clone();
            let parts = Vec::from_iter(fields.iter().map(|(_, field)| reader(field, name, list.values())));
            Some(Box::new(move |row, out| {
                let (start, count) = (list.value_offsets()[row] as usize, list.value_length(row) as usize);
                if count != parts.len() {
                    return Err(Misfit::new(format!("it has {count} elements, and needs {}", parts.len())));
                }
                parts
                    .iter()
                    .enumerate()
                    .try_for_each(|(index, read)| read(start + index, out).map_err(|it| it.within(index)))
            }))
        }
        _ => numbers::reader(plain, name, array),
    }
}

/// An id's JSON. An export writes that, so text that is JSON already stays as it is.
fn id_of(text: &str, is_exported: bool) -> Result<String, Misfit> {
    use serde_json::Value;
    match text.parse() {
        Ok(Value::Number(_)) if is_exported => Ok(text.trim().into()),
        Ok(Value::Number(_)) => Err(Misfit::new(format!(
            "{text:?} could be a string or a number, which are different ids; give strings in JSON's quotes, as \
             DuckDB's to_json does, and numbers in a column of integers"
        ))),
        Ok(string @ Value::String(_)) => Ok(string.to_string()),
        _ => Ok(Value::from(text).to_string()),
    }
}

fn of_array<A: Clone + 'static>(array: &A, put: impl Fn(&A, usize, &mut Vec<u8>) + 'static) -> Option<Reader> {
    let array = array.clone();
    Some(Box::new(move |row, out| {
        put(&array, row, out);
        Ok(())
    }))
}

fn of_list(item: &Type, name: &str, offsets: OffsetBuffer<i32>, items: &ArrayRef) -> Reader {
    let (read, as_stored) =
        (reader(item, name, items), numbers::as_stored(item, items).filter(|_| items.null_count() == 0));
    Box::new(move |row, out| {
        let (start, end) = (offsets[row] as usize, offsets[row + 1] as usize);
        put_length(end - start, out);
        let Some((bytes, size_bytes)) = &as_stored else {
            return (start..end).try_for_each(|index| read(index, out).map_err(|it| it.within(index - start)));
        };
        out.extend_from_slice(&bytes[start * size_bytes..end * size_bytes]);
        Ok(())
    })
}

fn of_struct(fields: &[(String, Type)], array: &StructArray) -> Reader {
    let (wanted, found) = (Vec::from_iter(fields.iter().map(|(name, _)| name.as_str())), array.column_names());
    let is_surplus = |(index, name): &(usize, &&str)| !wanted.contains(name) || found[..*index].contains(name);
    let surplus = found.iter().enumerate().filter(is_surplus).map(|(_, name)| {
        ((*name).to_owned(), refusing(format!("the state has no place for it; its fields are {}", wanted.join(", "))))
    });
    let own = fields.iter().map(|(name, field)| {
        // A file need have only the variants that it uses, since an enum may gain more.
        let missing = || match wanted[0] == VARIANT && name != VARIANT {
            true => reader(field, name, &new_null_array(&DataType::Null, array.len())),
            false => refusing(format!("the file lacks it, and has only [{}] there", found.join(", "))),
        };
        (name.clone(), array.column_by_name(name).map_or_else(missing, |column| reader(field, name, column)))
    });
    let parts = Vec::from_iter(surplus.chain(own));
    Box::new(move |row, out| parts.iter().try_for_each(|(name, read)| read(row, out).map_err(|it| it.within(name))))
}

fn refusing(reason: String) -> Reader {
    Box::new(move |_, _| Err(Misfit::new(&reason)))
}

pub(super) fn in_words(plain: &Type) -> String {
    match plain {
        Type::Signed(size_bytes) => format!("an integer of {} bits", size_bytes * 8),
        Type::Unsigned(size_bytes) => format!("an unsigned integer of {} bits", size_bytes * 8),
        Type::Float(size_bytes) => format!("a float of {} bits", size_bytes * 8),
        Type::Struct(fields) => {
            format!("a struct of {}", Vec::from_iter(fields.iter().map(|it| it.0.as_str())).join(", "))
        }
        Type::Bool => "a boolean".into(),
        Type::Timestamp => "a timestamp".into(),
        Type::Decimal => "a decimal".into(),
        Type::Bytes => "bytes".into(),
        Type::List(_) => "a list".into(),
        Type::Map(_) => "a map".into(),
        _ => "text".into(),
    }
}
