mod decode;
mod export;
mod lease;
mod ownership;
mod protection;
mod session;

use std::time::Duration;

use curlew_client::RouteChange;
use curlew_table::{Entry, Prefix, Record, Route, Table};
use curlew_types::SelectedTable;
use tokio_util::codec::Decoder;

use crate::GatewayConfig;
use crate::attributes::FAMILIES;
use crate::codec::{MessageCodec, ReceivedMessage};
use crate::decode::{Update, decode_update};
use crate::handshake::Parameters;

fn build_config(local_as: u32) -> GatewayConfig {
    GatewayConfig {
        local_as,
        router_id: [10, 0, 0, 100].into(),
        peer: "10.0.0.200:179".parse().unwrap(),
        peer_as: 65001,
        listen: None,
        source_address: None,
        import: true,
        origin: None,
        accept_blackhole: false,
        export: true,
        local_preference: 0,
        control_prefixes: Vec::new(),
        node_routes: Vec::new(),
        http_listen: None,
        grace_period: Duration::from_secs(60),
    }
}

fn parse_prefix(text: &str) -> Prefix {
    text.parse().unwrap()
}

fn build_route(next_hops: &str) -> Route {
    let next_hops: Vec<_> = next_hops
        .split(',')
        .map(|text| text.parse().unwrap())
        .collect();
    Route::new(&next_hops, 0).unwrap()
}

fn build_entry(operator_id: u32, version: u64, route: Option<Route>) -> Entry {
    Entry {
        epoch: 0,
        version,
        operator_id,
        route,
    }
}

fn build_frame(message_type: u8, body: &str) -> Vec<u8> {
    let body = hex::decode(body.replace(' ', "")).unwrap();
    let length = (19 + body.len() as u16).to_be_bytes();
    [&[0xff; 16][..], &length, &[message_type], &body].concat()
}

fn build_parameters(local_as: u32) -> Parameters {
    Parameters {
        config: build_config(local_as),
        local_address: [10, 0, 0, 100].into(),
        hold_time: Duration::MAX,
        families: FAMILIES.into(),
        has_four_octet_as: true,
        has_extended_next_hop: false,
        restarting_families: Vec::new(),
        retention_time: Duration::ZERO,
    }
}

fn decode_frame(frame: &[u8], parameters: &Parameters) -> anyhow::Result<Update> {
    match MessageCodec::default().decode(&mut frame.into())? {
        Some(ReceivedMessage::Update(body)) => decode_update(&body, parameters),
        _ => anyhow::bail!("the frame is no UPDATE"),
    }
}

fn build_table(version: u64, changes: &[RouteChange]) -> SelectedTable {
    let build_record = |(prefix, route)| Record::Route(prefix, build_entry(1, version, route));
    Table::default()
        .join_records(changes.iter().cloned().map(build_record))
        .into()
}

fn build_changes(routes: &[(&str, &str)]) -> Vec<RouteChange> {
    let build_change = |&(prefix, next_hops): &(&str, &str)| {
        (
            parse_prefix(prefix),
            (!next_hops.is_empty()).then(|| build_route(next_hops)),
        )
    };
    routes.iter().map(build_change).collect()
}
