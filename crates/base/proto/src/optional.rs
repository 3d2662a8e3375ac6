//! Lets an encoded struct gain fields, which postcard by itself does not allow.
//!
//! A struct whose optional fields all have their defaults is encoded as it was before it had any. So
//! old rows and messages still decode, and replicas of two builds write the same bytes. Otherwise
//! the struct follows a marker and the fields that are set. Each of those has its number and its
//! length, so a build skips the ones that a later build has added.

mod replay;

use std::fmt;
use std::marker::PhantomData;

use postcard::ser_flavors::Flavor;
use replay::Replay;
use serde::de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::codec;

/// Zero with a needless second digit, which postcard writes for no number, length or variant.
const MARKER: [u8; 2] = [0x80, 0x00];

/// The name under which such a struct asks a deserializer for a tuple. One that makes values up may
/// give it a map instead, whose values are the required part and then each optional field.
pub const NAME: &str = "OptionalFields";

/// Names the optional fields of a struct, in the order in which it gained them. None may be removed.
///
/// The struct must derive with `remote = "Self"`, and skip those fields. Its first field must not
/// begin with a `u8`, a signed number, a tuple, an array or a map.
///
/// ```
/// #[derive(serde::Serialize, serde::Deserialize)]
/// #[serde(remote = "Self")]
/// struct Limit {
///     hard: u64,
///     #[serde(skip)]
///     soft: Option<u64>,
/// }
/// shoal_proto::optional_fields!(Limit { soft });
///
/// assert_eq!(shoal_proto::codec::encode(&Limit { hard: 7, soft: None }), [7]);
/// ```
#[macro_export]
macro_rules! optional_fields {
    ($name:ty { $($field:ident),+ $(,)? }) => {
        impl $crate::optional::OptionalFields for $name {
            const FIELDS: &[&str] = &[$(stringify!($field)),+];

            fn serialize_required<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                Self::serialize(self, to)
            }

            fn deserialize_required<'de, D: serde::Deserializer<'de>>(
                from: D,
            ) -> Result<Self, D::Error> {
                Self::deserialize(from)
            }

            fn encode_optional(&self, fields: &mut $crate::optional::Encoded) {
                $(fields.push(&self.$field);)+
            }

            fn deserialize_optional<'de, D: serde::Deserializer<'de>>(
                &mut self,
                field: &str,
                from: D,
            ) -> Result<(), D::Error> {
                match field {
                    $(stringify!($field) => self.$field = serde::Deserialize::deserialize(from)?,)+
                    _ => unreachable!("the name is from FIELDS"),
                }
                Ok(())
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                $crate::optional::serialize(self, to)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                $crate::optional::deserialize(from)
            }
        }
    };
}

/// What [`optional_fields!`] implements.
pub trait OptionalFields: Sized {
    const FIELDS: &[&str];

    fn serialize_required<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error>;
    fn deserialize_required<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error>;
    fn encode_optional(&self, fields: &mut Encoded);
    fn deserialize_optional<'de, D: Deserializer<'de>>(
        &mut self,
        field: &str,
        from: D,
    ) -> Result<(), D::Error>;
}

/// The optional fields of one struct that are set.
#[derive(Default)]
pub struct Encoded {
    bytes: SmallVec<[u8; 64]>,
    next_number: u8,
}

impl Encoded {
    #[inline]
    pub fn push<T: Serialize + Default + PartialEq>(&mut self, field: &T) {
        if *field != T::default() {
            let field = (self.next_number, codec::encoded_len(field), field);
            postcard::serialize_with_flavor(&field, &mut *self)
                .expect("our types all have an encoding");
        }
        self.next_number += 1;
    }
}

impl Flavor for &mut Encoded {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.bytes.push(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn serialize<T: OptionalFields, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
    let mut fields = Encoded::default();
    value.encode_optional(&mut fields);
    if fields.bytes.is_empty() {
        return value.serialize_required(to);
    }
    let mut parts = to.serialize_tuple(2)?;
    parts.serialize_element(&(MARKER, &fields.bytes[..]))?;
    parts.serialize_element(&Required(value))?;
    parts.end()
}

pub fn deserialize<'de, T: OptionalFields, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    from.deserialize_tuple_struct(NAME, usize::MAX, Whole(PhantomData))
}

/// A struct without its optional fields.
struct Required<T>(T);

impl<T: OptionalFields> Serialize for Required<&T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.serialize_required(to)
    }
}

impl<'de, T: OptionalFields> DeserializeSeed<'de> for Required<PhantomData<T>> {
    type Value = T;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<T, D::Error> {
        T::deserialize_required(from)
    }
}

/// Sets the optional field with this name.
struct Field<'a, T>(&'a mut T, &'a str);

impl<'de, T: OptionalFields> DeserializeSeed<'de> for Field<'_, T> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<(), D::Error> {
        self.0.deserialize_optional(self.1, from)
    }
}

struct Whole<T>(PhantomData<T>);

impl<'de, T: OptionalFields> Visitor<'de> for Whole<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a struct with optional fields")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<T, A::Error> {
        let required = Required(self.0);
        if let Some(number) = leading_number(&mut input)? {
            return next(&mut input, Replay { number, rest: required });
        }
        let mut fields: &[u8] = next(&mut input, PhantomData)?;
        let mut value = next(&mut input, required)?;
        while !fields.is_empty() {
            let (number, bytes): (u8, &[u8]);
            ((number, bytes), fields) = codec::decode_prefix(fields).map_err(Error::custom)?;
            if let Some(name) = T::FIELDS.get(usize::from(number)) {
                let from = &mut postcard::Deserializer::from_bytes(bytes);
                value.deserialize_optional(name, from).map_err(Error::custom)?;
            }
        }
        Ok(value)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut parts: A) -> Result<T, A::Error> {
        let mut value = parts.next_value_seed(Required(self.0))?;
        T::FIELDS.iter().try_for_each(|name| parts.next_value_seed(Field(&mut value, name)))?;
        Ok(value)
    }
}

/// Reads the number, length or variant with which a struct begins. `None` is the marker.
fn leading_number<'de, A: SeqAccess<'de>>(input: &mut A) -> Result<Option<u64>, A::Error> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let digit: u8 = next(input, PhantomData)?;
        number |= u64::from(digit & 0x7f) << shift;
        if digit < 0x80 {
            return Ok(Some(number).filter(|_| number > 0 || shift == 0));
        }
    }
    Err(Error::custom("a number is too long"))
}

fn next<'de, A: SeqAccess<'de>, T: DeserializeSeed<'de>>(
    input: &mut A,
    part: T,
) -> Result<T::Value, A::Error> {
    input.next_element_seed(part)?.ok_or_else(|| Error::custom("a struct ends early"))
}

#[cfg(test)]
mod tests;
