//! `curlew bgp`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use clap::{ArgGroup, Args, value_parser};
use curlew_bgp::{GatewayConfig, MAX_GRACE_PERIOD};
use tokio::signal::unix::{SignalKind, signal};

use super::edge::{check_address, resolve_address};
use crate::exit::Failure;
use crate::{GlobalOptions, output};

const BGP_PORT: u16 = 179;

#[derive(Args)]
#[command(group(ArgGroup::new("direction").required(true).multiple(true)))]
pub struct BgpArguments {
    /// The gateway's AS number; equal to --peer-as for iBGP
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    local_as: u32,
    /// The gateway's BGP identifier
    #[arg(long, value_name = "IP")]
    router_id: Ipv4Addr,
    /// The router's address; the default port is 179
    #[arg(long, value_name = "IP[:PORT]", value_parser = parse_peer)]
    peer: SocketAddr,
    /// The router's AS number
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    peer_as: u32,
    /// Wait at this address for the router to connect, instead of connecting to it
    #[arg(long, value_name = "HOST:PORT", value_parser = check_address)]
    listen: Option<String>,
    /// Connect from this local address
    #[arg(long, value_name = "IP", conflicts_with = "listen")]
    source_address: Option<IpAddr>,
    /// Sign and submit the routes that the router announces
    #[arg(long, group = "direction")]
    import: bool,
    /// Import routes with the community BLACKHOLE (65535:666) as discard routes
    #[arg(long, requires = "import")]
    accept_blackhole: bool,
    /// Announce the certified table to the router
    #[arg(long, group = "direction")]
    export: bool,
    /// Seconds for which each side keeps the other's routes without a session
    #[arg(long, value_name = "N", default_value_t = 60, value_parser = value_parser!(u64).range(..=MAX_GRACE_PERIOD.as_secs()))]
    grace_period_s: u64,
}

fn parse_peer(text: &str) -> Result<SocketAddr, &'static str> {
    (text.parse())
        .or_else(|_| {
            text.parse()
                .map(|address| SocketAddr::new(address, BGP_PORT))
        })
        .map_err(|_| "expected IP, IPV4:PORT or [IPV6]:PORT")
}

pub fn run_bgp(arguments: BgpArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    if arguments.router_id.is_unspecified() {
        return Err(Failure::InvalidInput
            .with_message("--router-id is 0.0.0.0, expected a nonzero address"));
    }
    if let Some(address) = arguments.source_address
        && address.is_ipv6() != arguments.peer.is_ipv6()
    {
        let message = format!("--source-address {address} is not of the address family of --peer");
        return Err(Failure::InvalidInput.with_message(message));
    }
    output::start_logging(options.json);
    let config = GatewayConfig {
        local_as: arguments.local_as,
        router_id: arguments.router_id,
        peer: arguments.peer,
        peer_as: arguments.peer_as,
        listen: (arguments.listen)
            .map(|text| resolve_address("--listen", &text))
            .transpose()?,
        source_address: arguments.source_address,
        import: arguments.import,
        accept_blackhole: arguments.accept_blackhole,
        export: arguments.export,
        grace_period: Duration::from_secs(arguments.grace_period_s),
    };
    super::block_on(async {
        let (client, client_config) = options.open_client()?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            result = curlew_bgp::run_gateway(config, client, &client_config) => match result? {},
            result = tokio::signal::ctrl_c() => Ok(result?),
            _ = terminate.recv() => Ok(()),
        }
    })
}
