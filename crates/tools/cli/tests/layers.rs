//! `docs/design/architecture.md` is true of the crates.

use std::fs;
use std::path::Path;

#[test]
fn each_crate_is_in_the_table_of_layers_and_depends_only_on_those_after_it() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let guide = fs::read_to_string(root.join("docs/design/architecture.md")).unwrap();
    let rows = guide.lines().skip_while(|line| *line != "| layer | crates |");
    let rows = rows.take_while(|line| line.starts_with('|'));
    let order: Vec<_> = rows.flat_map(|row| row.split('`').skip(1).step_by(2)).collect();

    let manifests = ["crates/*/*/Cargo.toml", "testing/*/Cargo.toml"]
        .into_iter()
        .flat_map(|pattern| glob::glob(root.join(pattern).to_str().unwrap()).unwrap())
        .map(|path| fs::read_to_string(path.unwrap()).unwrap().parse::<toml::Table>().unwrap());
    // One that is a workspace of its own is no part of this one.
    let manifests: Vec<_> = manifests.filter(|it| !it.contains_key("workspace")).collect();
    assert_eq!(order.len(), manifests.len());

    for manifest in manifests {
        let name = manifest["package"]["name"].as_str().unwrap().strip_prefix("shoal-").unwrap();
        let place = order.iter().position(|listed| *listed == name).expect(name);
        let needs = manifest["dependencies"].as_table().unwrap().keys();
        for needed in needs.filter_map(|needed| needed.strip_prefix("shoal-")) {
            assert!(order[place + 1..].contains(&needed), "{name} depends on {needed}");
        }
    }
}
