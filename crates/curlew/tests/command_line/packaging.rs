//! The generated and the example files of the Debian package.

use std::path::Path;
use std::process::Command;

use curlew_client::ClientConfig;
use curlew_node::NodeConfig;

fn capture_output(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_curlew"))
        .args(arguments)
        .env("CURLEW_CONFIG", "/build/machine")
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn generate_man_pages_and_completions_for_nested_commands() {
    for shell in ["bash", "zsh", "fish"] {
        assert!(
            capture_output(&["completions", shell]).contains("next-hop"),
            "{shell}"
        );
    }
    let directory = tempfile::tempdir().unwrap();
    let output_directory = directory.path().join("man1");
    capture_output(&["man-pages", output_directory.to_str().unwrap()]);
    let read_page = |name| std::fs::read_to_string(output_directory.join(name)).unwrap();
    assert!(read_page("curlew-route-add.1").contains(r"next\-hop"));
    assert!(read_page("curlew.1").contains("Exit codes"));
    assert!(!read_page("curlew.1").contains("/build/machine"));
}

#[test]
fn point_example_configs_at_state_directories_of_units() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging");
    let node = NodeConfig::load(directory.join("examples/node.toml")).unwrap();
    let load_state_directory = |name| {
        ClientConfig::load(&directory.join("examples").join(name))
            .unwrap()
            .state_directory
    };
    for (data_directory, suffix) in [
        (node.data_directory, ""),
        (load_state_directory("edge.toml"), ""),
        (load_state_directory("archive.toml"), ""),
        (load_state_directory("bgp.toml"), "@"),
    ] {
        let name = data_directory.strip_prefix("/var/lib").unwrap().display();
        let unit =
            std::fs::read_to_string(directory.join(format!("systemd/{name}{suffix}.service")))
                .unwrap();
        assert!(unit.contains(&format!("\nStateDirectory={name}\n")));
    }
}

/// systemd counts death by SIGHUP as a clean exit, which `on-failure` does not restart.
#[test]
fn restart_services_after_any_exit_except_invalid_configuration() {
    let settings =
        Vec::from_iter(include_str!("../../../../packaging/systemd/common.conf").lines());
    assert!(settings.contains(&"Restart=always"));
    assert!(settings.contains(&"RestartPreventExitStatus=2"));
}
