//! `curlew route get` and `curlew route lookup`.

use std::net::IpAddr;

use clap::Args;
use curlew_client::{Client, ProvenCandidates, Read};
use curlew_table::Prefix;
use curlew_types::Selected;
use serde_json::{Value, json};

use super::origins::{LabelArguments, format_origin_suffix};
use super::{ReadArguments, describe_entry, describe_selected, format_route};
use crate::exit::Failure;
use crate::{GlobalOptions, output};

#[derive(Args)]
pub struct SelectArguments {
    /// Also print the candidate of each origin with its state, and why the first one wins
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    labels: LabelArguments,
    #[command(flatten)]
    read: ReadArguments,
}

pub async fn get_route(
    prefix: Prefix,
    arguments: SelectArguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let ((client, _), prefixes) = (options.open_client()?, [prefix]);
    let read = client.read_candidates(&prefixes, arguments.labels.to_labels()?);
    let read = arguments.read.run_read(&client, read).await?;
    let selected = (read.value.selector).select_entry(&read.value.candidates[0].1);
    let answer = Answer {
        query: format!("prefix {prefix}"),
        prefix: Some(prefix),
        selected,
    };
    answer.print(&client, &read, arguments.all, options)
}

pub async fn lookup_address(
    address: IpAddr,
    arguments: SelectArguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let (client, _) = options.open_client()?;
    let read = client.lookup_candidates(address, arguments.labels.to_labels()?);
    let read = arguments.read.run_read(&client, read).await?;
    let covering = (read.value.candidates.iter()).map(|(prefix, candidates)| (*prefix, candidates));
    let (prefix, selected) = read.value.selector.find_longest_match(covering).unzip();
    let answer = Answer {
        query: format!("address {address}"),
        prefix,
        selected,
    };
    answer.print(&client, &read, arguments.all, options)
}

struct Answer {
    query: String,
    prefix: Option<Prefix>,
    selected: Option<Selected>,
}

impl Answer {
    /// Absence is proven too, so it is printed with its certificate before the command fails.
    fn print(
        self,
        client: &Client,
        read: &Read<ProvenCandidates>,
        has_candidates: bool,
        options: &GlobalOptions,
    ) -> anyhow::Result<()> {
        let (cluster, selected) = (client.get_cluster(), self.selected.as_ref());
        let found =
            (self.prefix.zip(selected)).filter(|(_, selected)| selected.entry.route.is_some());
        let mut fields = describe_selected(self.prefix, selected, cluster);
        fields["found"] = json!(found.is_some());
        fields["node"] = json!(read.node);
        let mut text = match found {
            Some((prefix, selected)) => {
                let route = format_route(prefix, selected.entry.route.as_ref());
                let text = route + &format_origin_suffix(cluster, selected.origin_id);
                match selected.availability {
                    availability if availability.is_live() => text,
                    availability => format!("{text} ({})", availability.get_name()),
                }
            }
            None => format!("no route for {}", self.query),
        };
        if has_candidates {
            let (lines, explanation) = self.explain_selection(client, &read.value);
            text += &lines;
            output::merge_fields(&mut fields, explanation);
        }
        output::print_certified(text, fields, &read.certificate, options.json)?;
        match found {
            Some(_) => Ok(()),
            None => Err(Failure::NotFound.with_message(format!("not found: {}", self.query))),
        }
    }

    /// Returns the candidates of the answer's prefix as further lines and as JSON fields.
    fn explain_selection(&self, client: &Client, proven: &ProvenCandidates) -> (String, Value) {
        let (mut rows, mut items, mut reason) = (Vec::new(), Vec::new(), None);
        let mut prefixes = proven.candidates.iter();
        if let Some((prefix, candidates)) =
            prefixes.find(|(prefix, _)| Some(*prefix) == self.prefix)
        {
            let explanation = proven.selector.explain_selection(candidates);
            reason = explanation.reason;
            for (origin_id, entry, state) in explanation.candidates {
                let (name, state) = (
                    client.get_cluster().format_origin(origin_id),
                    state.get_name(),
                );
                let mut item = describe_entry(Some(*prefix), Some(&entry));
                output::merge_fields(&mut item, json!({ "origin": name, "state": state }));
                items.push(item);
                let route = format_route(*prefix, entry.route.as_ref());
                rows.push(vec![format!("  {name}"), state.into(), route]);
            }
        }
        let mut text = String::new();
        if !rows.is_empty() {
            text = format!("\n{}", output::format_table(&rows));
        }
        text.extend(reason.map(|reason| format!("\nreason: {reason}")));
        (text, json!({ "candidates": items, "reason": reason }))
    }
}
