//! One module per subcommand.

mod admin;
mod archive;
mod bgp;
mod edge;
mod manual;
mod node;
mod route;
mod status;
mod testnet;
mod verify;

use clap::Subcommand;

use crate::GlobalOptions;

#[derive(Subcommand)]
pub enum Command {
    /// Run a local cluster behind a simulated wide-area network, and inject faults
    Testnet(testnet::TestnetArguments),
    /// Change, read, import and export routes
    #[command(subcommand)]
    Route(route::RouteCommand),
    /// Check a receipt, an evidence file or an archive, offline
    Verify(verify::VerifyArguments),
    /// Show the state of every node
    Status(status::StatusArguments),
    /// Run an edge relay: a verified replica of the table that answers lookups
    Edge(edge::EdgeArguments),
    /// Store the changes of every certified view, for `route history` and `route revert`
    Archive(archive::ArchiveArguments),
    /// Run a BGP gateway: import a router's routes, or export the certified table to it
    Bgp(bgp::BgpArguments),
    /// Run a voting node; --config names its configuration file, and --json makes its logs JSON
    Node,
    /// Create keys, cluster files and credentials, and change the membership
    #[command(subcommand)]
    Admin(admin::AdminCommand),
    /// Print the completion script for a shell
    Completions {
        /// The shell that will read the script
        shell: clap_complete::Shell,
    },
    /// Write a man page for each command
    ManPages {
        /// Created if it is missing; existing pages are replaced
        output_directory: std::path::PathBuf,
    },
}

/// Runs `command`. No async runtime exists yet: a command that needs one calls [`block_on`].
pub fn run_command(command: Command, options: &GlobalOptions) -> anyhow::Result<()> {
    match command {
        Command::Testnet(arguments) => testnet::run_testnet(arguments, options),
        Command::Route(command) => route::run_route(command, options),
        Command::Verify(arguments) => verify::run_verify(arguments, options),
        Command::Status(arguments) => status::run_status(arguments, options),
        Command::Edge(arguments) => edge::run_edge(arguments, options),
        Command::Archive(arguments) => archive::run_archive(arguments, options),
        Command::Bgp(arguments) => bgp::run_bgp(arguments, options),
        Command::Admin(command) => admin::run_admin(command, options),
        Command::Node => node::run_node(options),
        Command::Completions { shell } => manual::print_completions(shell),
        Command::ManPages { output_directory } => manual::write_man_pages(&output_directory),
    }
}

/// Runs `future` on a new runtime, and abandons the tasks that it leaves behind.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}
