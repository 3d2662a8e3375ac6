//! The one encoding used on the wire and on disk: postcard.
//!
//! It is not self-describing, so an encoded type never changes, but for variants added at its end
//! and [optional fields](crate::optional): see [`level`](crate::level).

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use postcard::ser_flavors::{Flavor, Size};
use serde::{Deserialize, Deserializer, Serialize};

/// Bytes that are not an encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(#[from] postcard::Error);

/// The bytes that stand for `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(128);
    encode_into(value, &mut buffer);
    buffer
}

/// Shows `act` the bytes that stand for `value`, in a buffer that this thread uses again. That one is in the processor's
/// cache, and a new one seldom is.
pub fn with_encoded<T: Serialize + ?Sized, R>(value: &T, act: impl FnOnce(&[u8]) -> R) -> R {
    const KEPT_BYTES: usize = 64 << 10;
    thread_local! {
        static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    }
    let mut buffer = BUFFER.take();
    buffer.clear();
    encode_into(value, &mut buffer);
    let outcome = act(&buffer);
    if buffer.capacity() <= KEPT_BYTES {
        BUFFER.set(buffer);
    }
    outcome
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(buffer)).expect("our types all have an encoding");
}

/// The length of the encoding of `value`, without making it.
pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, Size::default()).expect("our types all have an encoding")
}

/// Postcard's own sinks call `memcpy` for every number, most of which are a byte or two.
struct Append<'a>(&'a mut Vec<u8>);

impl Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        const LONGEST_NUMBER: usize = 10;
        if bytes.len() <= LONGEST_NUMBER {
            bytes.iter().for_each(|byte| self.0.push(*byte));
        } else {
            // Else the few fields after a file's bytes would double the buffer.
            self.0.reserve(bytes.len() + 64);
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Ignores any bytes that follow the value.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    Ok(postcard::from_bytes(bytes)?)
}

thread_local! {
    /// What is being [shared](sharing). Serde has no way to pass it along.
    static SHARED: RefCell<Option<Bytes>> = const { RefCell::new(None) };
}

/// What `act` decodes from `bytes` has slices of them in its [`shared`] fields, and so keeps them all in memory.
pub fn sharing<T>(bytes: &Bytes, act: impl FnOnce() -> T) -> T {
    let outer = SHARED.replace(Some(bytes.clone()));
    let outcome = act();
    SHARED.set(outer);
    outcome
}

/// For `#[serde(deserialize_with)]`, on a field that holds a file's bytes.
pub fn shared<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
    if SHARED.with_borrow(Option::is_none) {
        return Bytes::deserialize(from);
    }
    let part = <&[u8]>::deserialize(from)?;
    Ok(SHARED.with_borrow(|whole| match whole {
        Some(whole) if whole.as_ptr_range().contains(&part.as_ptr()) => whole.slice_ref(part),
        _ => Bytes::copy_from_slice(part),
    }))
}

/// Decodes a value from the start of `bytes`, and returns what follows it too.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    Ok(postcard::take_from_bytes(bytes)?)
}
