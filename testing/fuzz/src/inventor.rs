//! Turns any bytes into a value of any message type.
//!
//! Random bytes almost never decode, so they test the decoder and nothing behind it. This reads
//! them as *choices* instead, and leans toward the values that find bugs: small ones, which
//! collide, and the edges of each range.

use postcard::Error;
use serde::Serialize;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess,
    SeqAccess, VariantAccess, Visitor,
};
use shoal_proto::{codec, optional};

/// Lets its input make each choice that a type's decoder asks for.
pub struct Inventor<'a> {
    choices: &'a [u8],
    /// Encoded values that could never be guessed, by the name of their type.
    samples: Vec<(&'static str, Vec<u8>)>,
}

impl<'a> Inventor<'a> {
    pub fn new(choices: &'a [u8]) -> Self {
        Self { choices, samples: Vec::new() }
    }

    pub fn is_exhausted(&self) -> bool {
        self.choices.is_empty()
    }

    /// From now on, a struct of this type is usually one of those that were shown.
    pub fn show<T: Serialize>(&mut self, sample: &T) {
        let name = std::any::type_name::<T>().rsplit("::").next().unwrap_or_default();
        let sample = (name, codec::encode(sample));
        if !self.samples.contains(&sample) {
            self.samples.push(sample);
        }
    }

    /// `None` if the type refuses what was chosen.
    pub fn invent<T: DeserializeOwned>(&mut self) -> Option<T> {
        T::deserialize(&mut Source { choices: &mut self.choices, samples: &self.samples }).ok()
    }

    pub fn byte(&mut self) -> u8 {
        Source { choices: &mut self.choices, samples: &[] }.byte()
    }
}

struct Source<'de, 'a> {
    choices: &'de mut &'a [u8],
    samples: &'de [(&'static str, Vec<u8>)],
}

impl<'de> Source<'de, '_> {
    fn byte(&mut self) -> u8 {
        self.choices.split_off_first().copied().unwrap_or(0)
    }

    /// Narrower numbers take the low bits.
    fn number(&mut self) -> u64 {
        match self.byte() {
            kind @ 0..176 => u64::from(kind % 4),
            176..200 => self.byte().into(),
            kind @ 200..230 => (1_u64 << (self.byte() % 64)) - u64::from(kind % 2),
            kind @ 230..250 => u64::MAX - u64::from(kind % 2),
            _ => u64::from_le_bytes(std::array::from_fn(|_| self.byte())),
        }
    }

    fn text(&mut self) -> Vec<u8> {
        match self.byte() {
            kind @ 0..200 => vec![b'a' + kind % 3],
            200..220 => [&b"user."[..], &[b'a' + self.byte() % 2]].concat(),
            220..240 => (0..self.byte() % 8).map(|_| self.byte()).collect(),
            _ => vec![b'x'; self.number() as usize % 70_000],
        }
    }

    fn sample(
        &mut self,
        wanted: &str,
    ) -> Option<postcard::Deserializer<'de, postcard::de_flavors::Slice<'de>>> {
        let shown: Vec<_> = self.samples.iter().filter(|(name, _)| *name == wanted).collect();
        let choice =
            if shown.is_empty() { None } else { Some(self.byte()).filter(|byte| *byte < 240) };
        Some(postcard::Deserializer::from_bytes(&shown[usize::from(choice?) % shown.len()].1))
    }
}

macro_rules! scalars {
    ($($method:ident: $visit:ident($source:pat => $value:expr),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            let $source = self;
            visitor.$visit($value)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Source<'de, '_> {
    type Error = Error;

    scalars! {
        deserialize_bool: visit_bool(source => source.byte() % 2 == 1),
        deserialize_u8: visit_u8(source => source.number() as u8),
        deserialize_u16: visit_u16(source => source.number() as u16),
        deserialize_u32: visit_u32(source => source.number() as u32),
        deserialize_u64: visit_u64(source => source.number()),
        deserialize_i64: visit_i64(source => source.number() as i64),
        deserialize_byte_buf: visit_byte_buf(source => source.text()),
        deserialize_string: visit_str(source => &String::from_utf8_lossy(&source.text())),
    }

    // No message has these.
    serde::forward_to_deserialize_any! {
        i8 i16 i32 f32 f64 char str bytes unit_struct identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::WontImplement)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.byte() % 2 == 1 { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let left = usize::from(self.byte() % 4);
        self.deserialize_tuple(left, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items { left: usize::from(self.byte() % 4), source: self })
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        left: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items { source: self, left })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        if name == optional::NAME {
            return self.deserialize_map(visitor);
        }
        match self.sample(name) {
            Some(mut sample) => sample.deserialize_tuple(fields, visitor),
            None => self.deserialize_tuple(fields, visitor),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple_struct(name, 1, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple_struct(name, fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_enum(Variant {
            index: u32::from(self.byte()) % variants.len() as u32,
            source: self,
        })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Items<'s, 'de, 'a> {
    source: &'s mut Source<'de, 'a>,
    left: usize,
}

impl<'de> SeqAccess<'de> for Items<'_, 'de, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        item: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        item.deserialize(&mut *self.source).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_, 'de, '_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        key: K,
    ) -> Result<Option<K::Value>, Error> {
        self.next_element_seed(key)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, value: V) -> Result<V::Value, Error> {
        value.deserialize(&mut *self.source)
    }
}

struct Variant<'s, 'de, 'a> {
    source: &'s mut Source<'de, 'a>,
    index: u32,
}

impl<'de> EnumAccess<'de> for Variant<'_, 'de, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, variant: V) -> Result<(V::Value, Self), Error> {
        Ok((variant.deserialize(IntoDeserializer::<Error>::into_deserializer(self.index))?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, 'de, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, field: T) -> Result<T::Value, Error> {
        field.deserialize(self.source)
    }

    fn tuple_variant<V: Visitor<'de>>(self, fields: usize, visitor: V) -> Result<V::Value, Error> {
        self.source.deserialize_tuple(fields, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.tuple_variant(fields.len(), visitor)
    }
}
