//! `docs/architecture.md` is true of the crates.

use std::fs;
use std::path::Path;

#[test]
fn each_crate_is_in_the_table_of_layers_and_depends_only_on_those_after_it() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let guide = fs::read_to_string(crates.join("../docs/architecture.md")).unwrap();
    let rows = guide.lines().skip_while(|line| *line != "| layer | crates |");
    let rows = rows.take_while(|line| line.starts_with('|'));
    let order: Vec<_> = rows.flat_map(|row| row.split('`').skip(1).step_by(2)).collect();
    assert_eq!(order.len(), fs::read_dir(crates).unwrap().count());

    for (place, name) in order.iter().enumerate() {
        let manifest = fs::read_to_string(crates.join(name).join("Cargo.toml")).unwrap();
        let manifest: toml::Table = manifest.parse().unwrap();
        let needs = manifest["dependencies"].as_table().unwrap().keys();
        for needed in needs.filter_map(|needed| needed.strip_prefix("shoal-")) {
            assert!(order[place + 1..].contains(&needed), "{name} depends on {needed}");
        }
    }
}
