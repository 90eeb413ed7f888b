//! A node that was faulty and is reinstalled with the same keys.

use curlew_protocol::Role;
use curlew_protocol::message::Message;
use curlew_simulator::{Config, DiskFault, Fault};
use curlew_types::{Height, NodeSet};

use crate::{SECOND, TIMEOUT, restart_nodes, select_others, sign_boot_record, start_cluster};

/// An open bug: voters accept a boot record of any height, and no later one outranks it.
#[test]
#[should_panic(expected = "the reinstalled node does not vote")]
fn vote_after_own_key_signed_high_boot_record() {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 1)).unwrap();
    let [node] = select_others(&simulator, proposer);
    let request = sign_boot_record(&simulator, node, Height::new(1, u64::MAX, 0));
    let message = Message::BootRequests(vec![request]);
    (simulator.inject_message(node, NodeSet::from_node(proposer), &message)).unwrap();
    simulator.run_for(2 * SECOND).unwrap();
    let fault = Fault::DamageDisk(DiskFault::Empty);
    restart_nodes(&mut simulator, NodeSet::from_node(node), fault).unwrap();
    simulator.run_for(TIMEOUT).unwrap();
    let role = simulator.get_status(node).unwrap().role;
    assert_eq!(role, Role::Voting, "the reinstalled node does not vote");
}
