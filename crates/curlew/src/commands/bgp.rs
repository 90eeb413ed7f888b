//! `curlew bgp`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use clap::{ArgGroup, Args, value_parser};
use curlew_bgp::{GatewayConfig, MAX_GRACE_PERIOD, TABLE_AS};
use curlew_client::{Client, ClientConfig};
use curlew_table::Prefix;

use super::values::{check_address, resolve_address};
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
    /// Make this origin's routes equal to the router's, and renew its lease while the session is up
    #[arg(long, value_name = "NAME", requires = "import")]
    origin: Option<String>,
    /// Import routes with the community BLACKHOLE (65535:666) as discard routes
    #[arg(long, requires = "import")]
    accept_blackhole: bool,
    /// Announce the certified table to the router
    #[arg(long, group = "direction")]
    export: bool,
    /// The LOCAL_PREF of exported routes over iBGP; keep it below that of every imported route [default: 0]
    #[arg(long, value_name = "N", requires = "export")]
    local_preference: Option<u32>,
    /// Export nothing that takes this prefix: the next hops and tunnel endpoints on the way to the nodes; required unless all nodes are on this host
    #[arg(
        long = "control-prefix",
        value_name = "PREFIX",
        value_delimiter = ',',
        requires = "export"
    )]
    control_prefixes: Vec<Prefix>,
    /// The router's own, permanent, most specific route to a node or a control prefix, so that routes which cover those can be exported; repeatable
    #[arg(long = "node-route", value_name = "PREFIX", requires = "export")]
    node_routes: Vec<Prefix>,
    /// Serve /metrics and /ready over HTTP at this address, without authentication
    #[arg(long, value_name = "HOST:PORT", value_parser = check_address)]
    http_listen: Option<String>,
    /// Seconds for which each side keeps the other's routes after a connection is lost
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
    if arguments.local_preference.is_some() && arguments.local_as != arguments.peer_as {
        return Err(Failure::InvalidInput.with_message(format!(
            "--peer-as is {}, expected {} with --local-preference: eBGP carries no LOCAL_PREF, so set it on the router",
            arguments.peer_as, arguments.local_as
        )));
    }
    if [arguments.local_as, arguments.peer_as].contains(&TABLE_AS) {
        return Err(Failure::InvalidInput.with_message(format!(
            "--local-as or --peer-as is {TABLE_AS}, expected another AS: this one marks exported routes"
        )));
    }
    output::start_logging(options.json)?;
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
        origin: arguments.origin,
        accept_blackhole: arguments.accept_blackhole,
        export: arguments.export,
        local_preference: arguments.local_preference.unwrap_or(0),
        control_prefixes: arguments.control_prefixes,
        node_routes: arguments.node_routes,
        http_listen: (arguments.http_listen)
            .map(|text| resolve_address("--http-listen", &text))
            .transpose()?,
        grace_period: Duration::from_secs(arguments.grace_period_s),
    };
    super::block_on(async {
        let client_config = ClientConfig::load(options.get_config_path()?)?;
        let client = Client::from_config_for_writes(&client_config, options.node)?;
        let shutdown = curlew_server::listen_for_shutdown()?;
        tokio::select! {
            result = curlew_bgp::run_gateway(config, client, &client_config) => match result? {},
            () = shutdown => Ok(()),
        }
    })
}
