//! Serde's seven traits for the parts of a value, for a serializer that treats every part as it does a whole value.

/// `$skipped` makes the error for a field that serde leaves out.
macro_rules! serializes_parts_itself {
    (impl $generics:tt $serializer:ty, $skipped:expr) => {
        serializes_parts_itself!(@ $generics $serializer, SerializeSeq { serialize_element() });
        serializes_parts_itself!(@ $generics $serializer, SerializeTuple { serialize_element() });
        serializes_parts_itself!(@ $generics $serializer, SerializeTupleStruct { serialize_field() });
        serializes_parts_itself!(@ $generics $serializer, SerializeTupleVariant { serialize_field() });
        serializes_parts_itself!(@ $generics $serializer, SerializeMap { serialize_key() serialize_value() });
        serializes_parts_itself!(@ $generics $serializer, SerializeStruct { serialize_field(&str) } $skipped);
        serializes_parts_itself!(@ $generics $serializer, SerializeStructVariant { serialize_field(&str) } $skipped);
    };
    (@ [$($generic:ident)?] $serializer:ty, $trait:ident { $($method:ident($($name:ty)?))* } $($skipped:expr)?) => {
        impl$(<$generic>)? serde::ser::$trait for $serializer {
            type Ok = ();
            type Error = <Self as serde::Serializer>::Error;

            $(
                #[inline(always)]
                fn $method<T: serde::Serialize + ?Sized>(&mut self, $(_: $name,)? part: &T) -> Result<(), Self::Error> {
                    part.serialize(&mut **self)
                }
            )*

            $(
                #[cold]
                fn skip_field(&mut self, field: &'static str) -> Result<(), Self::Error> {
                    Err($skipped(field))
                }
            )?

            #[inline(always)]
            fn end(self) -> Result<(), Self::Error> {
                Ok(())
            }
        }
    };
}
pub(super) use serializes_parts_itself;
