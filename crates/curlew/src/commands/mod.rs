//! One module per subcommand.

mod admin;
mod archive;
mod bgp;
mod control_updates;
mod edge;
mod manual;
mod node;
mod origin;
mod relay_wait;
mod relays;
mod route;
mod status;
mod testnet;
mod trust;
mod values;
mod verify;
mod writes;

use clap::Subcommand;

pub use self::relay_wait::RelayWaitOptions;
use crate::GlobalOptions;
use crate::exit::Failure;

#[derive(Subcommand)]
pub enum Command {
    /// Run a local cluster behind a simulated wide-area network, and inject faults
    Testnet(testnet::TestnetArguments),
    /// Change, read, import and export routes
    #[command(subcommand)]
    Route(route::RouteCommand),
    /// Show, renew, drain and clear origins: the sites that each have their own route for a prefix
    #[command(subcommand)]
    Origin(origin::OriginCommand),
    /// Take a next hop out of all routes with one write, and put it back
    #[command(subcommand)]
    NextHop(origin::NextHopCommand),
    /// Check a receipt, an evidence file or an archive, offline
    Verify(verify::VerifyArguments),
    /// Show the state of every node
    Status(status::StatusArguments),
    /// Run an edge relay: a verified replica of the table that answers lookups
    Edge(edge::EdgeArguments),
    /// List the edge relays, and the height that each has installed
    Relays(relays::RelaysArguments),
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

impl Command {
    fn is_write(&self) -> bool {
        match self {
            Self::Route(command) => command.is_write(),
            Self::Origin(command) => command.is_write(),
            Self::NextHop(command) => !matches!(command, origin::NextHopCommand::List(_)),
            _ => false,
        }
    }
}

/// Runs `command`. No async runtime exists yet: a command that needs one calls [`block_on`].
pub fn run_command(command: Command, options: &GlobalOptions) -> anyhow::Result<()> {
    match options.relay_wait.wait_for_relays {
        None => dispatch_command(command, options),
        Some(percent) if command.is_write() => {
            relay_wait::write_and_wait(|| dispatch_command(command, options), percent, options)
        }
        Some(_) => Err(Failure::InvalidInput
            .with_message("--wait-for-relays needs a command that writes, without --dry-run")),
    }
}

fn dispatch_command(command: Command, options: &GlobalOptions) -> anyhow::Result<()> {
    match command {
        Command::Relays(arguments) => relays::run_relays(arguments, options),
        Command::Testnet(arguments) => testnet::run_testnet(arguments, options),
        Command::Route(command) => route::run_route(command, options),
        Command::Origin(command) => origin::run_origin(command, options),
        Command::NextHop(command) => origin::run_next_hop(command, options),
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
    block_on_threads(usize::MAX, future)
}

/// Like [`block_on`], with at most `max_thread_count` worker threads.
pub fn block_on_threads<T>(
    max_thread_count: usize,
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let runtime = (tokio::runtime::Builder::new_multi_thread())
        .worker_threads(core_count.min(max_thread_count))
        .enable_all()
        .build()?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}
