//! Fault parsing, topology files and the link table.

use curlew_testnet::{Fault, LinkTable, Topology};
use serde_json::{Value, json};

fn apply_fault(links: &mut LinkTable, fault: Value) -> Result<(), String> {
    let fault: Fault = serde_json::from_value(fault).map_err(|error| error.to_string())?;
    let encoded = serde_json::to_value(&fault).unwrap();
    assert_eq!(serde_json::from_value::<Fault>(encoded).unwrap(), fault);
    links.apply_fault(&fault).map_err(|error| error.to_string())
}

#[test]
fn accumulate_cuts_until_heal() {
    let mut links = LinkTable::new(&Topology::default());
    apply_fault(
        &mut links,
        json!({"action": "partition", "sides": [["us-east"], [1, "2"]], "one_way": true}),
    )
    .unwrap();
    assert_eq!(links.list_cut_links(), [(0, 1), (0, 2)]);
    apply_fault(
        &mut links,
        json!({"action": "cut_link", "regions": [7, "sa-east"]}),
    )
    .unwrap();
    apply_fault(
        &mut links,
        json!({"action": "set_link", "regions": "all", "mbit_s": 100}),
    )
    .unwrap();
    assert_eq!(links.list_cut_links(), [(0, 1), (0, 2), (4, 7), (7, 4)]);
    apply_fault(&mut links, json!({"action": "heal"})).unwrap();
    apply_fault(
        &mut links,
        json!({"action": "partition", "sides": [[0], [1], [2]]}),
    )
    .unwrap();
    assert_eq!(
        links.list_cut_links(),
        [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)]
    );
}

#[test]
fn refuse_invalid_faults_without_effect() {
    let mut links = LinkTable::new(&Topology::default());
    for (fault, expected) in [
        (
            json!({"action": "partition", "sides": [[0], [1, "mars"]]}),
            "\"mars\"",
        ),
        (
            json!({"action": "partition", "sides": [[0], [1, 0]]}),
            "us-east is on two sides",
        ),
        (json!({"action": "partition", "sides": [[0]]}), "1 sides"),
        (
            json!({"action": "cut_link", "regions": [0, 8]}),
            "region is 8",
        ),
        (
            json!({"action": "set_link", "regions": "any"}),
            "a pair of regions",
        ),
        (
            json!({"action": "set_link", "regions": "all", "loss": 1}),
            "`loss`",
        ),
        (
            json!({"action": "set_link", "regions": [0, 1], "mbit_s": 0}),
            "mbit_s is 0",
        ),
        (
            json!({"action": "set_link", "regions": "all", "extra_delay_ms": -1}),
            "extra_delay_ms is -1",
        ),
    ] {
        let message = apply_fault(&mut links, fault).unwrap_err();
        assert!(message.contains(expected), "{message}");
        assert_eq!(links.list_cut_links(), []);
    }
}

#[test]
fn validate_topology_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let load_topology = |topology: &Topology| {
        std::fs::write(&file, format!("\u{feff}{}\r\n", json!(topology))).unwrap();
        Topology::load(file.path())
    };
    let mut topology = Topology::default();
    assert_eq!(load_topology(&topology).unwrap(), topology);
    topology.round_trip_ms[3].pop();
    let message = load_topology(&topology).unwrap_err().to_string();
    assert!(
        message.contains("round_trip_ms[3] has 7 values"),
        "{message}"
    );
}
