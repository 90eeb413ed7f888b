//! `curlew route get` and `curlew route lookup`.

use std::net::IpAddr;

use curlew_client::Read;
use curlew_table::{Entry, Prefix};
use serde_json::json;

use super::{ReadArguments, describe_entry, format_route};
use crate::exit::Failure;
use crate::{GlobalOptions, output};

pub async fn get_route(
    prefix: Prefix,
    arguments: ReadArguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let (client, _) = options.open_client()?;
    let read = arguments
        .run_read(&client, client.read_prefix(prefix))
        .await?;
    print_entry(
        Some(prefix),
        read.value.as_ref(),
        &read,
        format!("prefix {prefix}"),
        options,
    )
}

pub async fn lookup_address(
    address: IpAddr,
    arguments: ReadArguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let (client, _) = options.open_client()?;
    let read = arguments
        .run_read(&client, client.lookup_address(address))
        .await?;
    let (prefix, entry) = read.value.clone().unzip();
    print_entry(
        prefix,
        entry.as_ref(),
        &read,
        format!("address {address}"),
        options,
    )
}

/// Absence is proven too, so it is printed with its certificate before the command fails.
fn print_entry<T>(
    prefix: Option<Prefix>,
    entry: Option<&Entry>,
    read: &Read<T>,
    query: String,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let route = entry.and_then(|entry| entry.route.as_ref());
    let mut fields = describe_entry(prefix, entry);
    fields["found"] = json!(route.is_some());
    fields["node"] = json!(read.node);
    let text = match prefix.filter(|_| route.is_some()) {
        Some(prefix) => format_route(prefix, route),
        None => format!("no route for {query}"),
    };
    output::print_certified(text, fields, &read.certificate, options.json)?;
    match route {
        Some(_) => Ok(()),
        None => Err(Failure::NotFound.with_message(format!("not found: {query}"))),
    }
}
