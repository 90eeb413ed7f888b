//! Spreads a client's connections over the regions.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::{DELTA, NodeIndex};

use crate::Connector;

/// Of a client's request streams, and of its connections for reads.
pub const MAX_CONNECTION_COUNT: usize = 9;
/// The connections to the client's own region. With eight regions, each other one gets one too.
const HOME_INDEXES: [usize; 3] = [0, 1, 9];

/// Removes the node for connection `index` from `unused_nodes`, which is not empty: the first in the
/// own region, or else the first in a region that has the fewest `used_nodes`.
pub fn take_next_node(
    connector: &Connector,
    index: usize,
    used_nodes: &[NodeIndex],
    unused_nodes: &mut VecDeque<NodeIndex>,
) -> NodeIndex {
    let cluster = connector.get_cluster();
    let mut counts = vec![0; cluster.get_region_count()];
    (used_nodes.iter()).for_each(|&node| counts[cluster.get_region(node)] += 1);
    let position = (0..unused_nodes.len()).min_by_key(|&position| {
        let region = cluster.get_region(unused_nodes[position]);
        let is_home = region == connector.get_region();
        (is_home != HOME_INDEXES.contains(&index), counts[region])
    });
    (position.and_then(|position| unused_nodes.remove(position))).expect("a node is unused")
}

/// Returns the longest round trip that is expected, or zero within the client's region.
pub fn estimate_round_trip(connector: &Connector, node: NodeIndex) -> Duration {
    2 * DELTA * u32::from(connector.get_cluster().get_region(node) != connector.get_region())
}
