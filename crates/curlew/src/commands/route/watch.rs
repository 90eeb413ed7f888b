//! `curlew route watch`.

use std::io::{self, Write};

use clap::Args;
use curlew_client::Error;
use curlew_table::{Prefix, Table};
use curlew_types::View;
use serde_json::json;

use super::{describe_route, format_route};
use crate::{GlobalOptions, output};

#[derive(Args)]
pub struct WatchArguments {
    /// Print only this prefix and those that it contains
    scope: Option<Prefix>,
    /// Print the current routes first
    #[arg(long)]
    initial: bool,
}

pub async fn watch_routes(
    arguments: WatchArguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let mut watch = options.open_client()?.0.watch_views().await?;
    let view = watch.get_view();
    output::print_notice(format!(
        "watching {} routes from {}",
        view.get_table().get_route_count(),
        output::format_certificate(view.get_certificate())
    ));
    let mut previous = if arguments.initial {
        Table::default()
    } else {
        view.get_table().clone()
    };
    loop {
        print_changes(watch.get_view(), &previous, arguments.scope, options.json)?;
        previous = watch.get_view().get_table().clone();
        match watch.wait_for_view().await {
            Err(error @ (Error::Unauthorized(_) | Error::Io(_))) => return Err(error.into()),
            Err(error) => output::print_notice(format!("warning: {error}; still trying")),
            Ok(()) => {}
        }
    }
}

fn print_changes(
    view: &View,
    previous: &Table,
    scope: Option<Prefix>,
    json: bool,
) -> io::Result<()> {
    let view_fields = output::add_certificate(json!({}), view.get_certificate());
    let mut writer = io::BufWriter::new(io::stdout());
    for prefix in view.get_table().list_changed_prefixes(previous) {
        let [route, previous_route] =
            [view.get_table(), previous].map(|table| table.get_entry(&prefix)?.route);
        if route == previous_route || scope.is_some_and(|scope| !scope.contains(&prefix)) {
            continue;
        }
        if json {
            let mut fields = describe_route(Some(prefix), route.as_ref());
            fields["action"] = json!(if route.is_some() {
                "announce"
            } else {
                "withdraw"
            });
            output::merge_fields(&mut fields, view_fields.clone());
            writeln!(writer, "{fields}")?;
        } else {
            writeln!(
                writer,
                "{} {}",
                view.get_height(),
                format_route(prefix, route.as_ref())
            )?;
        }
    }
    writer.flush()
}
