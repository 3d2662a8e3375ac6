//! Why servers are drained or in maintenance, in their operators' words.
//!
//! Invariant: there are none until [`Level::REASONS`] is active, and so no entry or row has any.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_proto::NodeId;
use shoal_proto::level::Level;
use shoal_proto::manager::{Refusal, Verb};
use shoal_proto::map::ClusterMap;

use crate::cluster::Cluster;

/// The most bytes of one that are kept.
const MAX_BYTES: usize = 200;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reasons(pub BTreeMap<NodeId, String>);

impl Reasons {
    pub fn operate(
        &mut self,
        cluster: &mut Cluster,
        name: &str,
        verb: Verb,
        reason: &str,
    ) -> Result<(), Refusal> {
        cluster.map.level.require(Level::REASONS)?;
        cluster.operate(name, verb)?;
        let reason = &reason[..reason.floor_char_boundary(MAX_BYTES)];
        self.0.extend(cluster.meant_by(name, verb).into_iter().map(|id| (id, reason.into())));
        Ok(())
    }

    /// A reason ends with what it explains.
    pub fn prune(&mut self, map: &ClusterMap) {
        self.0.retain(|id, _| map.nodes.get(id).is_some_and(|it| it.draining || it.in_maintenance));
    }
}

#[test]
fn no_reason_is_kept_before_its_level_is_active_whatever_a_tool_sends() {
    use shoal_proto::manager::Profile;
    use shoal_proto::{NameKey, map::Role};

    let (name, address, domain) = ("disk".into(), String::new(), String::new());
    let founders = [(NodeId(1), Profile { name, role: Role::Object, address, domain })];
    let (mut cluster, mut reasons) = (Cluster::form(1, NameKey(1), &founders), Reasons::default());
    cluster.map_mut().level.active = Level(1);
    let outcome = reasons.operate(&mut cluster, "disk", Verb::Drain, "worn");
    assert_eq!((outcome, reasons), (Err(Refusal::NeedsLevel(Level::REASONS)), Reasons::default()));
    assert!(!cluster.map.nodes[&NodeId(1)].draining);
}
