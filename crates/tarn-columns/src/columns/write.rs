//! Making an array of plain values.

use crate::convert::{WELL_FORMED, take_flag};
use crate::types::{Type, take_array, take_length, take_sized};
use anyhow::Result;
use arrow_buffer::{BooleanBuffer, Buffer, MutableBuffer, NullBufferBuilder};
use arrow_data::ArrayData;
use arrow_schema::{DataType, Field, TimeUnit};

/// One column, with its parts.
pub struct Builder {
    kind: Kind,
    data_type: DataType,
    /// Whether each value has a byte in front that says if it is there.
    is_optional: bool,
    nulls: NullBufferBuilder,
    /// Where each value ends, in `bytes` or in its part.
    ends: Vec<usize>,
    bytes: MutableBuffer,
    parts: Vec<Builder>,
}

#[derive(Clone, Copy)]
enum Kind {
    Fixed(usize),
    Bool,
    /// Parquet has no integer of 128 bits, so that is written as text.
    Wide {
        is_signed: bool,
    },
    Sized,
    List,
    Struct,
}

impl Builder {
    pub fn new(plain: &Type) -> Builder {
        use DataType::*;
        let mut parts = Vec::new();
        let fixed = |size_bytes: usize, by_size: [DataType; 4]| {
            (Kind::Fixed(size_bytes), by_size[size_bytes.ilog2() as usize].clone())
        };
        let (kind, data_type) = match plain {
            Type::Option(inner) => return Builder { is_optional: true, ..Builder::new(inner) },
            Type::Bool => (Kind::Bool, Boolean),
            Type::Signed(16) => (Kind::Wide { is_signed: true }, Utf8),
            Type::Unsigned(16) => (Kind::Wide { is_signed: false }, Utf8),
            Type::Signed(size_bytes) => fixed(*size_bytes, [Int8, Int16, Int32, Int64]),
            Type::Unsigned(size_bytes) => fixed(*size_bytes, [UInt8, UInt16, UInt32, UInt64]),
            Type::Float(size_bytes) => fixed(*size_bytes, [Null, Float16, Float32, Float64]),
            Type::Timestamp => (Kind::Fixed(size_of::<i64>()), Timestamp(TimeUnit::Microsecond, Some("UTC".into()))),
            Type::Text | Type::Decimal | Type::Id => (Kind::Sized, Utf8),
            Type::Bytes => (Kind::Sized, Binary),
            Type::List(item) => {
                parts.push(Builder::new(item));
                (Kind::List, List(parts[0].field("element").with_nullable(parts[0].is_optional).into()))
            }
            Type::Map(entry) => {
                let mut entries = Builder::new(entry);
                let (key, value) =
                    (entries.parts[0].field("key").with_nullable(false), entries.parts[1].field("value"));
                entries.data_type = Struct(vec![key, value].into());
                parts.push(entries);
                (Kind::List, Map(parts[0].field("key_value").with_nullable(false).into(), false))
            }
            Type::Struct(fields) => {
                parts.extend(fields.iter().map(|(_, field)| Builder::new(field)));
                (Kind::Struct, Struct(fields.iter().zip(&parts).map(|((name, _), part)| part.field(name)).collect()))
            }
            _ => unreachable!("{plain:?} is not plain"),
        };
        let (nulls, bytes) = (NullBufferBuilder::new(0), MutableBuffer::new(0));
        Builder { kind, data_type, is_optional: false, nulls, ends: Vec::new(), bytes, parts }
    }

    pub fn field(&self, name: &str) -> Field {
        Field::new(name, self.data_type.clone(), true)
    }

    /// Takes a value off `plain`.
    pub fn push(&mut self, plain: &mut &[u8]) {
        if self.is_optional && !take_flag(plain) {
            return self.push_null();
        }
        self.nulls.append_non_null();
        match self.kind {
            Kind::Fixed(size_bytes) => self.bytes.extend_from_slice(plain.split_off(..size_bytes).expect(WELL_FORMED)),
            Kind::Bool => self.bytes.push(u8::from(take_flag(plain))),
            Kind::Wide { is_signed } => {
                let number = u128::from_le_bytes(take_array(plain).expect(WELL_FORMED));
                let text = if is_signed { number.cast_signed().to_string() } else { number.to_string() };
                self.bytes.extend_from_slice(text.as_bytes());
            }
            Kind::Sized => self.bytes.extend_from_slice(take_sized(plain).expect(WELL_FORMED)),
            Kind::List => self.parts[0].push_many(take_length(plain).expect(WELL_FORMED), plain),
            Kind::Struct => self.parts.iter_mut().for_each(|part| part.push(plain)),
        }
        self.note_end();
    }

    fn push_many(&mut self, count: usize, plain: &mut &[u8]) {
        match self.kind {
            Kind::Fixed(size_bytes) if !self.is_optional => {
                self.nulls.append_n_non_nulls(count);
                self.bytes.extend_from_slice(plain.split_off(..count * size_bytes).expect(WELL_FORMED));
            }
            _ => (0..count).for_each(|_| self.push(plain)),
        }
    }

    pub fn push_null(&mut self) {
        self.nulls.append_null();
        match self.kind {
            Kind::Fixed(size_bytes) => self.bytes.extend_zeros(size_bytes),
            Kind::Bool => self.bytes.extend_zeros(1),
            Kind::Struct => self.parts.iter_mut().for_each(Builder::push_null),
            Kind::Wide { .. } | Kind::Sized | Kind::List => self.note_end(),
        }
    }

    fn note_end(&mut self) {
        match self.kind {
            Kind::Wide { .. } | Kind::Sized => self.ends.push(self.bytes.len()),
            Kind::List => self.ends.push(self.parts[0].nulls.len()),
            Kind::Fixed(_) | Kind::Bool | Kind::Struct => {}
        }
    }

    /// Gives what it has, and starts again.
    pub fn finish(&mut self) -> Result<ArrayData> {
        let offsets = [0].into_iter().chain(self.ends.drain(..)).map(i32::try_from).collect::<Result<Vec<_>, _>>()?;
        let next = MutableBuffer::new(self.bytes.len());
        let (offsets, bytes) = (Buffer::from_vec(offsets), Buffer::from(std::mem::replace(&mut self.bytes, next)));
        let buffers = match self.kind {
            Kind::Fixed(_) => vec![bytes],
            Kind::Bool => vec![BooleanBuffer::from_iter(bytes.iter().map(|byte| *byte != 0)).into_inner()],
            Kind::Wide { .. } | Kind::Sized => vec![offsets, bytes],
            Kind::List => vec![offsets],
            Kind::Struct => Vec::new(),
        };
        let parts = self.parts.iter_mut().map(Builder::finish).collect::<Result<_>>()?;
        let data = ArrayData::builder(self.data_type.clone()).len(self.nulls.len()).buffers(buffers).child_data(parts);
        Ok(data.nulls(self.nulls.finish()).build()?)
    }
}
