use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode, encoded_len};
use crate::meta::CommitMode;
use crate::{Entry, FileId, Kind};

/// Defines `$name`, which begins with a `$first` and has these optional fields.
macro_rules! sample {
    ($name:ident, $first:ty, $($field:ident: $kind:ty),+) => {
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        #[serde(remote = "Self")]
        struct $name { first: $first, last: u8, $(#[serde(skip)] $field: $kind),+ }
        optional_fields!($name { $($field),+ });
    };
}

macro_rules! assert_may_begin_with {
    ($($kind:ty: $values:expr;)+) => {$({
        sample!(Sample, $kind, age: u32);
        for first in $values {
            let old = encode(&(&first, 9_u8));
            let unset = Sample { first, last: 9, age: 0 };
            assert_eq!(encode(&unset), old);
            let both = vec![Sample { age: 300, ..unset.clone() }, unset];
            assert_eq!(decode::<Vec<Sample>>(&encode(&both)).unwrap(), both);
            assert_eq!(encoded_len(&both), encode(&both).len());
        }
    })+};
}

#[test]
fn a_struct_keeps_its_old_encoding_until_an_optional_field_is_set() {
    assert_may_begin_with! {
        u64: [0, 1, 127, 128, 1 << 14, u64::MAX];
        bool: [false, true];
        Option<u16>: [None, Some(0), Some(128)];
        String: [String::new(), "x".repeat(128)];
        Bytes: [Bytes::from_static(&super::MARKER)];
        Vec<u32>: [vec![], vec![0; 128]];
        CommitMode: [CommitMode::Write, CommitMode::Compact { segment: 128, version: 0 }];
        Entry: [Entry { file: FileId(128), kind: Kind::File }];
    }
}

sample!(Earlier, u32, age: u32);
sample!(Later, u32, age: u32, pool: String);

#[test]
fn a_build_skips_the_fields_that_a_later_one_has_added() {
    let later = Later { first: 1, last: 2, age: 3, pool: "flash".into() };
    let encoded = encode(&(&later, 4_u8));
    assert_eq!(decode(&encoded).ok(), Some((Earlier { first: 1, last: 2, age: 3 }, 4_u8)));
    assert_eq!(decode(&encoded).ok(), Some((later, 4_u8)));
}

#[test]
fn an_encoding_that_is_cut_short_or_out_of_range_is_refused() {
    let encoded = encode(&Later { first: 1, last: 2, age: 0, pool: "flash".into() });
    assert!((0..encoded.len()).all(|end| decode::<Later>(&encoded[..end]).is_err()));
    assert!(decode::<Earlier>(&encode(&(u64::MAX, 0_u8))).is_err());
    assert!(decode::<Earlier>(&[0xff; 32]).is_err());
}
