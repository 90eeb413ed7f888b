//! The `curlew` command line.

mod commands;
mod exit;
mod output;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::{Args, Parser};
use curlew_client::{Client, ClientConfig};

use crate::exit::Failure;

/// Byzantine-fault-tolerant routing-state service.
#[derive(Parser)]
#[command(name = "curlew", version, after_long_help = exit::EXIT_CODE_HELP)]
struct CommandLine {
    #[command(flatten)]
    options: GlobalOptions,
    #[command(subcommand)]
    command: commands::Command,
}

/// Options that every subcommand accepts.
#[derive(Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// Client configuration file, such as the client.toml that `testnet up` writes
    #[arg(long, global = true, env = "CURLEW_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Talk to this node only, without failover
    #[arg(long, global = true, value_name = "INDEX")]
    pub node: Option<u16>,
    /// Print the result, or the error, as one JSON object
    #[arg(long, global = true)]
    pub json: bool,
    #[command(flatten)]
    pub relay_wait: commands::RelayWaitOptions,
}

impl GlobalOptions {
    /// Loads `--config` and builds its client, which has not connected yet.
    pub fn open_client(&self) -> anyhow::Result<(Client, ClientConfig)> {
        let config = ClientConfig::load(self.get_config_path()?)?;
        Ok((Client::from_config(&config, self.node)?, config))
    }

    /// Returns `--config`, or a usage error if neither it nor `CURLEW_CONFIG` is set.
    pub fn get_config_path(&self) -> anyhow::Result<&Path> {
        self.config.as_deref().ok_or_else(|| {
            Failure::InvalidInput
                .with_message("no configuration file: pass --config FILE or set CURLEW_CONFIG")
        })
    }
}

fn main() -> ExitCode {
    let CommandLine { options, command } = match CommandLine::try_parse() {
        Ok(command_line) => command_line,
        Err(error)
            if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") =>
        {
            let message = error.to_string();
            let message = message.trim_start_matches("error: ").trim_end();
            return exit::report_error(&Failure::InvalidInput.with_message(message), true);
        }
        Err(error) => error.exit(),
    };
    let exit_code = match commands::run_command(command, &options) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit::report_error(&error, options.json),
    };
    curlew_server::LogQueue::flush_messages();
    exit_code
}
