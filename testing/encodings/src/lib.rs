//! Holds what is sent and stored to what each level says it is.
//!
//! `level-N.txt` lists the encodings that level N has added: a line for each message or row, each
//! struct, each of its optional fields, and each variant of an enum.
//! Beside each type that is encoded whole, a test calls [`check`].

mod tracer;

use std::collections::BTreeMap;
use std::fs;

use serde::de::DeserializeOwned;
use shoal_proto::level::Levels;

/// What each thing is encoded as, by its name.
type Shapes = BTreeMap<String, String>;

/// Panics unless `T`, which is sent or stored as `what`, and all types within it are as listed.
#[track_caller]
pub fn check<T: DeserializeOwned>(what: &str) {
    let differences = differences(&listed(), &tracer::trace::<T>(what));
    assert!(
        differences.is_empty(),
        "an encoding is not as in testing/encodings/level-*.txt, so the release before could not \
         read it; see \"Changing an encoding\" in CONTRIBUTING.md\n{differences}"
    );
}

fn listed() -> Shapes {
    let mut shapes = Shapes::new();
    for level in 1..=Levels::OURS.newest.0 {
        let path = format!("{}/level-{level}.txt", env!("CARGO_MANIFEST_DIR"));
        let text = fs::read_to_string(&path).expect(&path);
        for (name, shape) in text.lines().filter_map(|line| line.split_once(" = ")) {
            let earlier = shapes.insert(name.into(), shape.into());
            assert!(earlier.is_none(), "level {level} changes {name}, and may only add");
        }
    }
    shapes
}

/// The lines of the list that no longer hold, and those that it lacks, as in a diff.
fn differences(listed: &Shapes, found: &Shapes) -> String {
    let is_part_of_found = |name: &str| {
        name.split_once(" #").is_some_and(|(of, _)| found.contains_key(&format!("{of} #0")))
            || name.split_once(" +").is_some_and(|(of, _)| found.contains_key(of))
    };
    let broken = listed.iter().filter(|&(name, shape)| match found.get(name) {
        Some(found) => found != shape,
        None => is_part_of_found(name),
    });
    let unlisted = found.iter().filter(|&(name, shape)| listed.get(name) != Some(shape));
    let lines = broken.map(|line| ('-', line)).chain(unlisted.map(|line| ('+', line)));
    lines.map(|(sign, (name, shape))| format!("{sign}{name} = {shape}\n")).collect()
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;
    use shoal_proto::{lock, manager, map, meta, object, quota, relay};

    use super::*;

    #[test]
    fn the_shared_messages_are_encoded_as_listed() {
        check::<(relay::ToRelay, relay::FromRelay)>("wire: session");
        check::<(meta::ToShard, meta::FromShard)>("wire: to and from a shard");
        check::<(meta::Request, meta::Reply)>("wire: request");
        check::<(lock::Recall, lock::Releases, lock::Renewed)>("wire: locks");
        check::<map::MapUpdate>("wire: map");
        check::<(manager::Request, manager::Reply)>("wire: manager");
        check::<(object::Request, object::Reply)>("wire: object");
        check::<(quota::SetLimit, quota::Usage)>("mount: quotas");
    }

    /// How `Sample` differs from its first form, where each is defined in a block of its own.
    macro_rules! changed_to {
        ($($later:tt)*) => {{
            let first = {
                #[derive(Deserialize)]
                enum Inner { A, B { x: u64, y: u64 } }
                #[derive(Deserialize)]
                enum Sample { Plain, Nested(Option<Vec<Inner>>), Last }
                tracer::trace::<Sample>("sample")
            };
            #[derive(Deserialize)]
            enum Inner { $($later)* }
            #[derive(Deserialize)]
            enum Sample { Plain, Nested(Option<Vec<Inner>>), Last }
            let signs = differences(&first, &tracer::trace::<Sample>("sample"));
            signs.lines().map(|line| &line[..1]).collect::<String>()
        }};
    }

    #[test]
    #[allow(dead_code)]
    fn any_change_deep_in_a_type_shows_and_only_a_last_variant_as_a_mere_addition() {
        assert_eq!(changed_to!(A, B { x: u64, y: u64 }), "");
        assert_eq!(changed_to!(A, B { x: u64, y: u64 }, C), "+");
        assert_eq!(changed_to!(A), "-");
        assert_eq!(changed_to!(A, B { y: u64, x: u64 }), "-+");
        assert_eq!(changed_to!(A, B { x: u64, y: u8 }), "-+");
        assert_eq!(changed_to!(A, B { x: u64, y: u64, z: bool }), "-+");
        assert_eq!(changed_to!(A, C, B { x: u64, y: u64 }), "-++");
    }
}
