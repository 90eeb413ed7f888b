//! Runs `scripts/benchmark` at a tiny size. It checks the output's form, and no speed.

use std::path::Path;
use std::process::Command;

use curlew_testnet::reserve_port_block;

#[test]
fn print_tables_and_write_plot() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_port_block().unwrap());
    let harness = Path::new(env!("CARGO_BIN_EXE_curlew-harness"));
    let arguments = "load operations large-writes route-add bgp-import --nodes 4 --small-nodes 4 --prefixes 1000 --rates 500,1000 --step-s 2";
    let output = Command::new(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../scripts/benchmark"
    ))
    .args(arguments.split(' '))
    .arg(format!("--base-port={}", ports.get_base_port()))
    .arg("--binary-directory")
    .arg(harness.parent().unwrap())
    .arg("--output-directory")
    .arg(directory.path())
    .output()
    .unwrap();
    assert!(output.status.success(), "{output:?}");

    let markdown = String::from_utf8(output.stdout).unwrap();
    for row_start in [
        "| 500 |",
        "| 1,000 |",
        "| `route import` of 1,000 routes |",
        "| `route stream`, shuffled | 1,000 |",
        "| Fastest ms |",
        "| Routes | Seconds |",
        "| Reads with proof, one prefix per call |",
        "| Relay lookups, single |",
    ] {
        assert!(markdown.contains(&format!("\n{row_start}")), "{markdown}");
    }
    let plot = std::fs::read_to_string(directory.path().join("latency-against-load-4.svg"));
    assert!(plot.unwrap().contains("<circle"));
}
