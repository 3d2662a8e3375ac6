//! Learns how a type is encoded, by noting what its decoder asks for.
//!
//! One decoding goes through one variant of each enum, so it is repeated until it has been through
//! all. No encoded type contains itself.

use std::any::type_name;
use std::collections::BTreeMap;
use std::mem;

use serde::de::value::Error;
use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess,
    SeqAccess, VariantAccess, Visitor,
};

use crate::Shapes;

#[derive(Default)]
struct Tracer {
    shapes: Shapes,
    /// Of the value that is being decoded, so far.
    shape: String,
    /// For each enum, how many of its first variants have been traced to the bottom.
    finished: BTreeMap<String, usize>,
    /// Whether this decoding has passed a variant by that has yet to be traced.
    has_more: bool,
    /// The last 64-bit number. They rise, since a range must end after its start.
    number: u64,
}

pub fn trace<T: DeserializeOwned>(what: &str) -> Shapes {
    let mut tracer = Tracer::default();
    loop {
        let traced = tracer.define(what.into(), |tracer| T::deserialize(tracer));
        traced.unwrap_or_else(|error| panic!("cannot trace {what}: {error}"));
        if !mem::take(&mut tracer.has_more) {
            return tracer.shapes;
        }
    }
}

/// Ours with their paths, which tell namesakes apart. Those of others may move with the compiler.
fn name_of<T>() -> String {
    let paths = type_name::<T>().split_inclusive(['<', '(', '[', ' ']);
    let shorten = |path: &'static str| {
        let name = path.rsplit("::").next().unwrap_or_default();
        match path.strip_prefix("shoal_") {
            // The shards' messages go by their public path, whichever file they are in.
            Some(ours) if ours.starts_with("proto::meta::") => format!("proto::meta::{name}"),
            ours => ours.unwrap_or(name).into(),
        }
    };
    paths.map(shorten).collect()
}

impl Tracer {
    /// Gives what `decode` asks for a line of its own.
    fn define<T>(&mut self, name: String, decode: impl FnOnce(&mut Self) -> T) -> T {
        let outer = mem::take(&mut self.shape);
        let value = decode(self);
        self.shapes.insert(name, mem::replace(&mut self.shape, outer));
        value
    }

    fn named<T>(&mut self, decode: impl FnOnce(&mut Self) -> Decoded<T>) -> Decoded<T> {
        self.shape += &name_of::<T>();
        self.define(name_of::<T>(), decode)
    }

    fn within<T>(&mut self, [open, close]: [&str; 2], decode: impl FnOnce(&mut Self) -> T) -> T {
        self.shape += open;
        let value = decode(self);
        self.shape += close;
        value
    }

    fn items(&mut self, count: usize, names: Names) -> Items<'_> {
        Items { tracer: self, count, names, next: 0 }
    }
}

type Decoded<T> = Result<T, Error>;
type Names = &'static [&'static str];

macro_rules! scalars {
    ($($method:ident: $shape:literal, $visit:ident($($value:expr)?);)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Decoded<V::Value> {
            self.shape += $shape;
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Tracer {
    type Error = Error;

    scalars! {
        deserialize_unit: "()", visit_unit();
        deserialize_bool: "bool", visit_bool(true);
        deserialize_u8: "u8", visit_u8(3);
        deserialize_u16: "u16", visit_u16(1);
        deserialize_u32: "u32", visit_u32(1);
        deserialize_i64: "i64", visit_i64(1);
        deserialize_string: "text", visit_str("a");
        deserialize_bytes: "bytes", visit_borrowed_bytes(b"a");
        deserialize_byte_buf: "bytes", visit_borrowed_bytes(b"a");
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 f32 f64 char unit_struct identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Decoded<V::Value> {
        Err(de::Error::custom(format!("no encoding has had a {} yet", name_of::<V::Value>())))
    }

    /// Only an array of bytes that is written in hexadecimal asks for this.
    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Decoded<V::Value> {
        self.shape += &format!("hex {}", name_of::<V::Value>());
        visitor.visit_str(&"00".repeat(size_of::<V::Value>()))
    }

    fn deserialize_u64<V: Visitor<'de>>(self, visitor: V) -> Decoded<V::Value> {
        self.shape += "u64";
        self.number += 1;
        visitor.visit_u64(self.number)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Decoded<V::Value> {
        self.within(["", "?"], |tracer| visitor.visit_some(tracer))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Decoded<V::Value> {
        self.within(["[", "]"], |tracer| visitor.visit_seq(tracer.items(1, &[])))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Decoded<V::Value> {
        self.within(["[", "]"], |tracer| visitor.visit_map(tracer.items(2, &[])))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Decoded<V::Value> {
        self.within(["(", ")"], |tracer| visitor.visit_seq(tracer.items(count, &[])))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &str,
        count: usize,
        visitor: V,
    ) -> Decoded<V::Value> {
        if name == shoal_proto::optional::NAME {
            return visitor.visit_map(Parts { tracer: self, of: name_of::<V::Value>(), next: 0 });
        }
        self.named(|tracer| tracer.deserialize_tuple(count, visitor))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Decoded<V::Value> {
        self.named(|tracer| visitor.visit_newtype_struct(tracer))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: Names,
        visitor: V,
    ) -> Decoded<V::Value> {
        self.named(|tracer| tracer.struct_variant(fields, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: Names,
        visitor: V,
    ) -> Decoded<V::Value> {
        let name = name_of::<V::Value>();
        self.shape += &name;
        let finished = self.finished.get(&name).copied().unwrap_or(0);
        let (index, had_more) = (finished.min(variants.len() - 1), mem::take(&mut self.has_more));
        let value = self.define(format!("{name} #{index}"), |tracer| {
            tracer.shape += variants[index];
            visitor.visit_enum(Variant(tracer, index as u32))
        });
        let finished = index + usize::from(!self.has_more);
        self.finished.insert(name, finished);
        self.has_more = had_more || finished < variants.len();
        value
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Items<'a> {
    tracer: &'a mut Tracer,
    count: usize,
    names: Names,
    next: usize,
}

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, item: T) -> Decoded<Option<T::Value>> {
        if self.next == self.count {
            return Ok(None);
        }
        self.tracer.shape.extend((self.next > 0).then_some(", "));
        self.tracer.shape.extend(self.names.get(self.next).map(|name| format!("{name}: ")));
        self.next += 1;
        item.deserialize(&mut *self.tracer).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, key: K) -> Decoded<Option<K::Value>> {
        self.next_element_seed(key)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, value: V) -> Decoded<V::Value> {
        Ok(self.next_element_seed(value)?.expect("it follows its key"))
    }
}

/// The required part of a struct, and then its optional fields, each of which gets a line.
struct Parts<'a> {
    tracer: &'a mut Tracer,
    of: String,
    next: usize,
}

impl<'de> MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, _: K) -> Decoded<Option<K::Value>> {
        Ok(None)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, part: V) -> Decoded<V::Value> {
        self.next += 1;
        match self.next - 1 {
            0 => part.deserialize(&mut *self.tracer),
            field => self.tracer.define(format!("{} +{field}", self.of), |it| part.deserialize(it)),
        }
    }
}

struct Variant<'a>(&'a mut Tracer, u32);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = &'a mut Tracer;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Decoded<(V::Value, Self::Variant)> {
        Ok((seed.deserialize(self.1.into_deserializer())?, self.0))
    }
}

impl<'de> VariantAccess<'de> for &mut Tracer {
    type Error = Error;

    fn unit_variant(self) -> Decoded<()> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, field: T) -> Decoded<T::Value> {
        self.within(["(", ")"], |tracer| field.deserialize(tracer))
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Decoded<V::Value> {
        self.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Decoded<V::Value> {
        self.within(["{", "}"], |tracer| visitor.visit_seq(tracer.items(fields.len(), fields)))
    }
}
