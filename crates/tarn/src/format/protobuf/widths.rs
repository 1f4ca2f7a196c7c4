//! Refuses a number that is too wide for its field. `prost` cuts one to 32 bits, if its writer has widened the field.
//!
//! A type that `prost` made has no descriptor. So each field that has had a long number is tried out once: messages with
//! only that field are decoded and encoded again, which shows how many bits it keeps.

use crate::Error;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, encode_key, encode_varint, skip_field};
use std::any::TypeId;
use std::cell::RefCell;
use std::collections::BTreeMap;

/// Writers choose the fields' numbers, so a type's are forgotten and tried again once there are so many.
const FIELDS_MAX: usize = 4096;
/// The field with the highest number there is, and the value 0. No list of fixed width has six bytes.
const UNKNOWN_FIELD: [u8; 6] = [0xf8, 0xff, 0xff, 0xff, 0x0f, 0];

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// An `int32` or an enum, whose negative numbers are written in 64 bits.
    Signed,
    /// A `uint32` or a `sint32`.
    Unsigned,
    Message,
    Other,
}

/// By the numbers of the fields that lead to each.
type Kinds = BTreeMap<Vec<u32>, Kind>;

thread_local! {
    static KINDS: RefCell<BTreeMap<TypeId, Kinds>> = const { RefCell::new(BTreeMap::new()) };
}

pub(super) fn decode<T: prost::Message + Default + 'static>(body: &[u8]) -> Result<T, Error> {
    // This also shows that the message is sound, and not too deep.
    let record = T::decode(body)?;
    if has_long_number(body) {
        KINDS.with_borrow_mut(|all| {
            let (kinds, echo) =
                (all.entry(TypeId::of::<T>()).or_default(), |it: &[u8]| Some(T::decode(it).ok()?.encode_to_vec()));
            Checker { kinds, echo, path: Vec::new() }.check(body)
        })?;
    }
    Ok(record)
}

/// One of over 28 bits begins with four bytes that have their highest bit set.
fn has_long_number(bytes: &[u8]) -> bool {
    bytes.split(|byte| *byte < 0x80).any(|run| run.len() >= 4)
}

struct Checker<'a> {
    kinds: &'a mut Kinds,
    /// What the job's type writes after it has read these bytes, if it can read them.
    echo: fn(&[u8]) -> Option<Vec<u8>>,
    path: Vec<u32>,
}

impl Checker<'_> {
    fn check(&mut self, mut message: &[u8]) -> Result<(), Error> {
        while !message.is_empty() {
            let (number, wire_type) = decode_key(&mut message)?;
            let start = message;
            skip_field(wire_type, number, &mut message, DecodeContext::default())?;
            let mut value = &start[..start.len() - message.len()];
            if wire_type == WireType::LengthDelimited {
                decode_varint(&mut value)?;
            }
            if matches!(wire_type, WireType::Varint | WireType::LengthDelimited) && has_long_number(value) {
                self.path.push(number);
                self.check_field(value)?;
                self.path.pop();
            }
        }
        Ok(())
    }

    /// `value` may be a packed list.
    fn check_field(&mut self, mut value: &[u8]) -> Result<(), Error> {
        let fits: fn(u64) -> bool = match self.kind() {
            Kind::Signed => |it| i32::try_from(it.cast_signed()).is_ok(),
            Kind::Unsigned => |it| u32::try_from(it).is_ok(),
            Kind::Message => return self.check(value),
            Kind::Other => return Ok(()),
        };
        while !value.is_empty() {
            if !fits(decode_varint(&mut value)?) {
                let path = Vec::from_iter(self.path.iter().map(u32::to_string)).join(".");
                return Err(
                    format!("its field {path} has a number beyond the 32 bits of the job's field; widen that").into()
                );
            }
        }
        Ok(())
    }

    fn kind(&mut self) -> Kind {
        if let Some(kind) = self.kinds.get(&self.path) {
            return *kind;
        }
        if self.kinds.len() >= FIELDS_MAX {
            self.kinds.clear();
        }
        let kind = self.try_out();
        self.kinds.insert(self.path.clone(), kind);
        kind
    }

    #[cold]
    fn try_out(&self) -> Kind {
        let of_bytes = |bytes: &[u8]| (self.echo)(&self.path.iter().rev().fold(bytes.to_vec(), sized_field));
        let of_number = |value: u64| {
            let ((own, outer), mut field) = (self.path.split_last()?, Vec::new());
            encode_key(*own, WireType::Varint, &mut field);
            encode_varint(value, &mut field);
            (self.echo)(&outer.iter().rev().fold(field, sized_field))
        };
        match [1, 2, 1 << 40 | 1, u32::MAX.into()].map(of_number) {
            // The last grows by nine bytes if it is taken for -1, and otherwise by four.
            [Some(one), Some(two), Some(wide), Some(ones)] if one != two && one == wide => {
                if ones.len() >= one.len() + 9 { Kind::Signed } else { Kind::Unsigned }
            }
            // No field has the number 0, which is nothing to text, to bytes or to a list of numbers.
            _ if of_bytes(&[0]).is_none() && of_bytes(&UNKNOWN_FIELD).is_some() => Kind::Message,
            _ => Kind::Other,
        }
    }
}

fn sized_field(value: Vec<u8>, number: &u32) -> Vec<u8> {
    let mut field = Vec::new();
    prost::encoding::bytes::encode(*number, &value, &mut field);
    field
}
