//! Why servers are drained or in maintenance, in their operators' words.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_proto::NodeId;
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
