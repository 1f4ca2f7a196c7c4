//! Writes what bincode would, into room that has been [measured](super::measure).
//!
//! bincode's own encoder makes a call for each field. This one is inlined whole, so a plain record is a few wide stores.

use super::measure::Unfit;
use super::parts::serializes_parts_itself;
use serde::ser::{self, Serialize};
use std::marker::PhantomData;

/// Fills `room`, which must be as large as the value was measured to be.
#[inline(always)]
pub(super) fn write<W, T: Serialize>(value: &T, room: &mut [u8]) -> Done {
    value.serialize(&mut Encoder::<W> { room, whole: PhantomData })
}

/// Each `W`, which stands for a type of whole values and a caller, has an encoder of its own. So the code for each of its parts has one caller, and is inlined.
struct Encoder<'a, W> {
    room: &'a mut [u8],
    whole: PhantomData<W>,
}

type Done = Result<(), Unfit>;

impl<W> Encoder<'_, W> {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) -> &mut Self {
        let Some((place, rest)) = std::mem::take(&mut self.room).split_at_mut_checked(bytes.len()) else { unsteady() };
        self.room = rest;
        place.copy_from_slice(bytes);
        self
    }

    #[inline(always)]
    fn put_length(&mut self, length: Option<usize>) -> &mut Self {
        self.put(&(length.unwrap_or_else(|| unsteady()) as u64).to_le_bytes())
    }
}

#[cold]
#[inline(never)]
fn unsteady() -> ! {
    panic!("a value's Serialize wrote more the second time than the first; it must always write the same")
}

/// Methods that write some bytes, and give nothing or else the serializer of their parts.
macro_rules! writing {
    ($($method:ident($($argument:tt: $type:ty),*) -> $gives:ty $(= $number:expr)?;)*) => {$(
        #[inline(always)]
        fn $method(self, $($argument: $type),*) -> Result<$gives, Unfit> {
            Ok(self$(.put(&$number.to_le_bytes()))?.into())
        }
    )*};
}

impl<W> From<&mut Encoder<'_, W>> for () {
    #[inline(always)]
    fn from(_: &mut Encoder<'_, W>) {}
}

impl<W> ser::Serializer for &mut Encoder<'_, W> {
    type Ok = ();
    type Error = Unfit;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    writing! {
        serialize_bool(it: bool) -> () = u8::from(it);
        serialize_i8(it: i8) -> () = it;
        serialize_i16(it: i16) -> () = it;
        serialize_i32(it: i32) -> () = it;
        serialize_i64(it: i64) -> () = it;
        serialize_i128(it: i128) -> () = it;
        serialize_u8(it: u8) -> () = it;
        serialize_u16(it: u16) -> () = it;
        serialize_u32(it: u32) -> () = it;
        serialize_u64(it: u64) -> () = it;
        serialize_u128(it: u128) -> () = it;
        serialize_f32(it: f32) -> () = it;
        serialize_f64(it: f64) -> () = it;
        serialize_none() -> () = 0u8;
        serialize_unit() -> ();
        serialize_unit_struct(_: &str) -> ();
        serialize_unit_variant(_: &str, index: u32, _: &str) -> () = index;
        serialize_tuple(_: usize) -> Self;
        serialize_tuple_struct(_: &str, _: usize) -> Self;
        serialize_tuple_variant(_: &str, index: u32, _: &str, _: usize) -> Self = index;
        serialize_struct(_: &str, _: usize) -> Self;
        serialize_struct_variant(_: &str, index: u32, _: &str, _: usize) -> Self = index;
    }

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_char(self, letter: char) -> Done {
        self.put(letter.encode_utf8(&mut [0; 4]).as_bytes());
        Ok(())
    }

    #[inline]
    fn serialize_str(self, text: &str) -> Done {
        self.serialize_bytes(text.as_bytes())
    }

    #[inline]
    fn serialize_bytes(self, bytes: &[u8]) -> Done {
        self.put_length(Some(bytes.len())).put(bytes);
        Ok(())
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        value.serialize(self.put(&[1]))
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Done {
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(self, _: &str, index: u32, _: &str, value: &T) -> Done {
        value.serialize(self.put(&index.to_le_bytes()))
    }

    #[inline]
    fn serialize_seq(self, length: Option<usize>) -> Result<Self, Unfit> {
        Ok(self.put_length(length))
    }

    #[inline]
    fn serialize_map(self, length: Option<usize>) -> Result<Self, Unfit> {
        Ok(self.put_length(length))
    }

    /// Measuring has refused a list whose length is not known exactly.
    #[inline]
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, elements: I) -> Done {
        let mut elements = elements.into_iter();
        self.put_length(elements.size_hint().1);
        // A copy stays in registers throughout the list.
        let mut encoder = Encoder { room: std::mem::take(&mut self.room), whole: self.whole };
        let outcome = elements.try_for_each(|element| element.serialize(&mut encoder));
        self.room = encoder.room;
        outcome
    }
}

serializes_parts_itself!(impl[W] &mut Encoder<'_, W>, Unfit::skipped);
