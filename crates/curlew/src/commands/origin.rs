//! `curlew origin` and `curlew next-hop`: leases and drains.

use std::net::IpAddr;
use std::path::PathBuf;

use clap::{Args, Subcommand};
use curlew_client::{Commit, Error, Writer};
use curlew_table::{DEFAULT_ORIGIN_ID, DrainState, DrainTarget};
use curlew_types::{OriginState, Outcome};
use serde_json::json;

use super::block_on;
use super::control_updates::{format_replacement, print_commit, set_drain};
use super::route::{ReadArguments, check_replacement, clear_origin};
use super::writes::open_named_writer;
use crate::exit::Failure;
use crate::{GlobalOptions, output};

#[derive(Subcommand)]
pub enum OriginCommand {
    /// Show each origin's settings, lease and drain, with proof
    List(ReadArguments),
    /// Renew the origin's lease, which keeps all its routes live
    Renew {
        /// An origin of the cluster file
        name: String,
        /// Renew every quarter of the lease until interrupted
        #[arg(long)]
        repeat: bool,
    },
    /// Make every reader prefer the routes of other origins
    Drain(OriginArguments),
    /// End the origin's drain
    Undrain(OriginArguments),
    /// Withdraw all routes of the origin in the operator's scopes
    Clear {
        /// An origin of the cluster file
        name: String,
        /// Run every check and print the differences, but submit nothing
        #[arg(long)]
        dry_run: bool,
    },
}

impl OriginCommand {
    pub fn is_write(&self) -> bool {
        match self {
            Self::List(_) => false,
            Self::Renew { repeat, .. } => !repeat,
            Self::Drain(_) | Self::Undrain(_) => true,
            Self::Clear { dry_run, .. } => !dry_run,
        }
    }
}

#[derive(Args)]
pub struct OriginArguments {
    /// An origin of the cluster file
    name: String,
    /// Save the receipt, which `curlew verify` checks offline
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
}

#[derive(Subcommand)]
pub enum NextHopCommand {
    /// Show the drained next hops, with proof
    List(ReadArguments),
    /// Make every reader avoid this next hop, in all present and later routes
    Drain {
        #[command(flatten)]
        target: NextHopArguments,
        /// Put this next hop in its position instead
        #[arg(long, value_name = "IP")]
        to: Option<IpAddr>,
    },
    /// End the next hop's drain
    Undrain(NextHopArguments),
}

#[derive(Args)]
pub struct NextHopArguments {
    /// An IPv4 or IPv6 address
    #[arg(value_name = "IP")]
    next_hop: IpAddr,
    /// Save the receipt, which `curlew verify` checks offline
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
}

pub fn run_origin(command: OriginCommand, options: &GlobalOptions) -> anyhow::Result<()> {
    output::start_storage_warnings();
    block_on(async {
        let (arguments, state) = match command {
            OriginCommand::List(read) => return list_origins(&read, options).await,
            OriginCommand::Renew { name, repeat } => return renew(&name, repeat, options).await,
            OriginCommand::Clear { name, dry_run } => {
                return clear_origin(&name, dry_run, options).await;
            }
            OriginCommand::Drain(arguments) => (arguments, DrainState::Drained),
            OriginCommand::Undrain(arguments) => (arguments, DrainState::Undrained),
        };
        let writer = open_listed_origin(&arguments.name, options).await?;
        let target = DrainTarget::Origin(writer.get_origin_id());
        set_drain(
            &writer,
            target,
            state,
            arguments.receipt.as_deref(),
            options,
        )
        .await
    })
}

pub fn run_next_hop(command: NextHopCommand, options: &GlobalOptions) -> anyhow::Result<()> {
    output::start_storage_warnings();
    block_on(async {
        let (arguments, state) = match command {
            NextHopCommand::List(read) => return list_next_hops(&read, options).await,
            NextHopCommand::Drain { target, to } => {
                check_replacement(target.next_hop, to)?;
                let replaced = to.map(|address| DrainState::Replaced(address.into()));
                (target, replaced.unwrap_or(DrainState::Drained))
            }
            NextHopCommand::Undrain(target) => (target, DrainState::Undrained),
        };
        let writer = open_named_writer(None, options).await?;
        let target = DrainTarget::NextHop(arguments.next_hop.into());
        set_drain(
            &writer,
            target,
            state,
            arguments.receipt.as_deref(),
            options,
        )
        .await
    })
}

async fn open_listed_origin(name: &str, options: &GlobalOptions) -> anyhow::Result<Writer> {
    let writer = open_named_writer(Some(name), options).await?;
    if writer.get_origin_id() == DEFAULT_ORIGIN_ID {
        let message = "origin is \"default\", expected another: it has no lease and no drain";
        return Err(Failure::InvalidInput.with_message(message));
    }
    Ok(writer)
}

async fn list_origins(read: &ReadArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let (client, _) = options.open_client()?;
    let read = read.run_read(&client, client.read_origin_states()).await?;
    let header = ["NAME", "STATE", "DISTANCE", "LEASE", "REGION", "SELECTOR"];
    let mut rows = vec![header.map(String::from).to_vec()];
    rows.extend(read.value.origins.iter().map(format_origin));
    let text = match rows.len() {
        1 => "the cluster file has no origin except default".into(),
        _ => output::format_table(&rows),
    };
    let fields = json!({
        "lease_clock_ms": read.value.lease_clock_ms,
        "origins": Vec::from_iter(read.value.origins.iter().map(OriginState::to_json)),
    });
    Ok(output::print_certified(
        text,
        fields,
        &read.certificate,
        options.json,
    )?)
}

fn format_origin(state: &OriginState) -> Vec<String> {
    let origin = &state.origin;
    let lease = match (origin.lease_s, state.remaining_lease_ms, state.lease) {
        (0, ..) => "none".into(),
        (lease_s, Some(ms), _) => format!("{:.1} of {lease_s} s left", ms as f64 / 1000.0),
        (_, None, Some(_)) => "expired".into(),
        (_, None, None) => "never renewed".into(),
    };
    let labels = (origin.relay_selector.iter()).map(|(key, value)| format!("{key}={value}"));
    vec![
        origin.name.clone(),
        state.availability.get_name().into(),
        origin.distance.to_string(),
        lease,
        origin.region.clone().unwrap_or_default(),
        output::join_items(labels, ","),
    ]
}

async fn list_next_hops(read: &ReadArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let (client, _) = options.open_client()?;
    let read = read.run_read(&client, client.read_origin_states()).await?;
    let lines = read.value.next_hop_drains.iter().map(|(next_hop, drain)| {
        let replacement = format_replacement(drain.state);
        format!(
            "{next_hop} drained{replacement} by operator {}",
            drain.operator_id
        )
    });
    let text = match output::join_items(lines, "\n") {
        text if text.is_empty() => "no next hop is drained".into(),
        text => text,
    };
    let fields = json!({ "next_hops": read.value.describe_next_hop_drains() });
    Ok(output::print_certified(
        text,
        fields,
        &read.certificate,
        options.json,
    )?)
}

async fn renew(name: &str, repeat: bool, options: &GlobalOptions) -> anyhow::Result<()> {
    let writer = open_listed_origin(name, options).await?;
    let (client, origin_id) = (writer.get_client(), writer.get_origin_id());
    if repeat {
        return renew_repeatedly(&writer, options).await;
    }
    let states = client.read_origin_states().await?.value;
    let state = states
        .origins
        .iter()
        .find(|state| state.origin.id == origin_id);
    if state.is_some_and(|state| state.origin.lease_s == 0) {
        let message = format!("origin {name:?} has lease_s 0, so it is live without a renewal");
        return Err(Failure::InvalidInput.with_message(message));
    }
    let mut commit = writer.renew_lease_at(states.lease_clock_ms).await?;
    // A concurrent renewal is as good as this one, unless it cites the future.
    if commit.outcomes[0] == Outcome::Superseded {
        let states = client.read_origin_states().await?.value.origins;
        if (states.iter()).any(|state| state.origin.id == origin_id && !state.availability.is_stale)
        {
            commit.outcomes[0] = Outcome::Applied;
        }
    }
    print_commit(&writer, &commit, options)
}

/// Prints the first renewal, and the first after each failure.
async fn renew_repeatedly(writer: &Writer, options: &GlobalOptions) -> anyhow::Result<()> {
    let (shutdown, mut is_renewing) = (curlew_server::listen_for_shutdown()?, false);
    let handle_result = |result: Result<Commit, Error>| match result {
        Ok(commit) if commit.outcomes[0] == Outcome::Applied => {
            match std::mem::replace(&mut is_renewing, true) {
                true => Ok(()),
                false => print_commit(writer, &commit, options),
            }
        }
        Ok(_) => Ok(()),
        Err(error @ (Error::Unauthorized(_) | Error::InvalidRequest(_))) => Err(error.into()),
        Err(error) => {
            is_renewing = false;
            output::print_notice(format!("warning: {error}; still trying"));
            Ok(())
        }
    };
    tokio::select! {
        result = writer.keep_lease(handle_result) => match result? {},
        () = shutdown => Ok(()),
    }
}
