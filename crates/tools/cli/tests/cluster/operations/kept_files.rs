//! Files that are kept for `shoal undelete` give way on full disks.

use std::fs;
use std::os::unix::fs::chown;

use shoal_testkit::{cluster, run};

use crate::security::reconfigure;

#[test]
fn a_user_who_keeps_filling_the_disks_is_never_refused_and_costs_another_no_kept_file() {
    let cluster = cluster!(object: 3, mounts: 2);
    reconfigure(&cluster, |config| config.capacity_bytes = Some(64 << 20));
    let [here, there] = [0, 1].map(|number| cluster.mount(number));
    run(cluster.tool("project --keep-deleted 1h").arg(&here));
    let discard = |name: &str, owner, bytes: &[u8]| {
        fs::write(here.join(name), bytes).unwrap();
        assert!(fs::read(there.join(name)).unwrap() == bytes, "{name} was not saved");
        chown(here.join(name), Some(owner), None).unwrap();
        fs::remove_file(here.join(name)).unwrap();
    };
    let precious = vec![7; 2 << 20];
    discard("precious", 1000, &precious);
    (0..24).for_each(|number| discard(&number.to_string(), 1001, &vec![1; 8 << 20]));
    run(cluster.tool("undelete --since 1h").arg(there.join("precious")));
    assert!(fs::read(there.join("precious")).unwrap() == precious);
}
