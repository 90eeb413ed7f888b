//! `curlew route watch`.

use std::io::{self, Write};

use clap::Args;
use curlew_client::Error;
use curlew_table::{Prefix, Record, Table};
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
    for record in view.get_table().diff(previous).iter() {
        let Record::Route(prefix, entry) = record else {
            continue;
        };
        let is_unchanged = entry.route == previous.get_entry(&prefix).and_then(|entry| entry.route);
        if is_unchanged || scope.is_some_and(|scope| !scope.contains(&prefix)) {
            continue;
        }
        if json {
            let mut fields = describe_route(Some(prefix), entry.route.as_ref());
            fields["action"] = json!(if entry.route.is_some() {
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
                format_route(prefix, entry.route.as_ref())
            )?;
        }
    }
    writer.flush()
}
