//! Decodes a value whose leading number has been read already, since serde cannot look ahead.

use std::fmt;

use serde::de::value::SeqAccessDeserializer;
use serde::de::{
    DeserializeSeed, EnumAccess, Error, IntoDeserializer, SeqAccess, VariantAccess, Visitor,
};
use serde::{Deserialize, Deserializer};

/// Carries the number down through each of serde's roles, until it reaches the field that it is of.
pub struct Replay<T> {
    pub number: u64,
    pub rest: T,
}

type Names = &'static [&'static str];

impl<T> Replay<T> {
    fn flag<E: Error>(&self) -> Result<bool, E> {
        (self.number <= 1).then_some(self.number == 1).ok_or_else(|| E::custom("not a flag"))
    }
}

impl<'de, T: DeserializeSeed<'de>> DeserializeSeed<'de> for Replay<T> {
    type Value = T::Value;

    fn deserialize<D: Deserializer<'de>>(self, rest: D) -> Result<T::Value, D::Error> {
        self.rest.deserialize(Replay { number: self.number, rest })
    }
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Replay<D> {
    type Error = D::Error;

    serde::forward_to_deserialize_any! {
        u8 i8 i16 i32 i64 f32 f64 char str bytes unit unit_struct tuple tuple_struct map identifier
        ignored_any
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, D::Error> {
        Err(Error::custom("a struct with optional fields cannot begin with this type"))
    }

    fn deserialize_u16<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.deserialize_u64(visitor)
    }

    fn deserialize_u32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.deserialize_u64(visitor)
    }

    fn deserialize_u64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        visitor.visit_u64(self.number)
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        visitor.visit_bool(self.flag::<D::Error>()?)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        if self.flag::<D::Error>()? { visitor.visit_some(self.rest) } else { visitor.visit_none() }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.rest.deserialize_tuple(self.number as usize, visitor)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        visitor.visit_byte_buf(self.deserialize_seq(ByteList)?)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.deserialize_byte_buf(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        self.rest.deserialize_tuple(fields.len(), Replay { number: self.number, rest: visitor })
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: Names,
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        visitor.visit_enum(self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Replay<V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.rest.expecting(f)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, rest: A) -> Result<V::Value, A::Error> {
        self.rest.visit_seq(Fields { number: Some(self.number), rest })
    }
}

/// A struct's fields, of which the first takes the number.
struct Fields<A> {
    number: Option<u64>,
    rest: A,
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Fields<A> {
    type Error = A::Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        field: T,
    ) -> Result<Option<T::Value>, A::Error> {
        match self.number.take() {
            Some(number) => self.rest.next_element_seed(Replay { number, rest: field }),
            None => self.rest.next_element_seed(field),
        }
    }
}

impl<'de, D: Deserializer<'de>> EnumAccess<'de> for Replay<D> {
    type Error = D::Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, name: T) -> Result<(T::Value, Self), D::Error> {
        let index = IntoDeserializer::<D::Error>::into_deserializer(self.number);
        Ok((name.deserialize(index)?, self))
    }
}

impl<'de, D: Deserializer<'de>> VariantAccess<'de> for Replay<D> {
    type Error = D::Error;

    fn unit_variant(self) -> Result<(), D::Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, field: T) -> Result<T::Value, D::Error> {
        field.deserialize(self.rest)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, D::Error> {
        self.rest.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        self.tuple_variant(fields.len(), visitor)
    }
}

struct ByteList;

impl<'de> Visitor<'de> for ByteList {
    type Value = Vec<u8>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("bytes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, bytes: A) -> Result<Vec<u8>, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(bytes))
    }
}
