//! Writes that derive from a fresh read and yield to concurrent changes: `drain` and `revert`.

use std::collections::BTreeSet;

use anyhow::Context;
use curlew_client::{
    Client, PlannedChange, RouteChange, SUBMIT_TIMEOUT, VersionPolicy, ViewWatch, Writer,
};
use curlew_table::{Prefix, Table};
use curlew_types::{Cluster, View};
use serde_json::{Value, json};

use super::bulk::{open_writer, submit_changes};
use super::plan::Plan;
use super::report_lag_as_unavailable;
use crate::exit::Failure;
use crate::{GlobalOptions, output};

pub struct Rewrite {
    client: Client,
    writer: Writer,
    watch: ViewWatch,
    json: bool,
}

impl Rewrite {
    pub async fn read_table(options: &GlobalOptions) -> anyhow::Result<Self> {
        let (client, config) = options.open_client()?;
        Ok(Self {
            writer: open_writer(&client, config.load_operator_key()?, &config).await?,
            watch: (client.watch_views().await).map_err(report_lag_as_unavailable)?,
            client,
            json: options.json,
        })
    }

    pub fn get_view(&self) -> &View {
        self.watch.get_view()
    }

    pub fn get_cluster(&self) -> &Cluster {
        self.client.get_cluster()
    }

    /// Submits those of the sorted `routes` that are in the operator's scopes, reads the table
    /// again, and prints the result with `fields`. `list_remaining` returns the prefixes of that
    /// table that need another run unless they have their planned route.
    pub async fn write_routes(
        mut self,
        mut routes: Vec<RouteChange>,
        is_dry_run: bool,
        mut fields: Value,
        list_remaining: impl FnOnce(&Table) -> Vec<Prefix>,
    ) -> anyhow::Result<()> {
        let is_in_scope = self.writer.build_scope_filter()?;
        let out_of_scope_count = routes
            .extract_if(.., |(prefix, _)| !is_in_scope(prefix))
            .count();
        if out_of_scope_count > 0 {
            output::print_notice(format!(
                "warning: {out_of_scope_count} routes outside this operator's scopes stay unchanged"
            ));
        }
        let mut plan = Plan::from_view(self.get_view(), routes);
        let max_rank = (self.get_cluster().get_epoch(), u64::MAX);
        let has_max_version = |change: &mut PlannedChange| {
            (change.current.as_ref()).is_some_and(|entry| (entry.epoch, entry.version) == max_rank)
        };
        let blocked_changes: Vec<_> = plan.changes.extract_if(.., has_max_version).collect();
        let max_version_count = blocked_changes.len();
        if max_version_count > 0 {
            output::print_notice(format!(
                "warning: {max_version_count} entries have the maximum version, and stay unchanged: \
                 only an update of a later epoch outranks them, so run `curlew admin change-epoch` first"
            ));
        }
        plan.check_admission(&self.writer, |_| true)?;
        fields["out_of_scope_count"] = json!(out_of_scope_count);
        fields["max_version_count"] = json!(max_version_count);
        if is_dry_run {
            return Ok(plan.print_differences(fields, self.json)?);
        }

        let (summary, counts) = plan.summarize_changes();
        let progress =
            submit_changes(self.writer, &mut plan.changes, VersionPolicy::Lowest).await?;
        (refresh_view(&self.client, &mut self.watch).await)
            .context("the updates are certified, but their result is not checked")?;
        let view = self.watch.get_view();
        let table = view.get_table();
        let mut remaining: BTreeSet<_> = list_remaining(table)
            .into_iter()
            .filter(is_in_scope)
            .collect();
        remaining.extend(blocked_changes.iter().map(|change| change.prefix));
        for change in &plan.changes {
            if table
                .get_entry(&change.prefix)
                .and_then(|entry| entry.route)
                == change.route
            {
                remaining.remove(&change.prefix);
            }
        }
        let (tied_prefixes, remaining_count) = (progress.find_ties(table), remaining.len());
        let (certified_count, superseded_count) =
            (progress.certified_count, progress.superseded_count);
        let is_complete = tied_prefixes.is_empty() && remaining_count == 0;
        output::merge_fields(&mut fields, counts);
        output::merge_fields(
            &mut fields,
            json!({
                "outcome": if is_complete { "applied" } else { "superseded" },
                "certified_count": certified_count,
                "superseded_count": superseded_count,
                "tied_prefixes": tied_prefixes,
                "remaining_count": remaining_count,
            }),
        );
        let ties = (tied_prefixes.iter())
            .map(|prefix| format!("tie: another update with the same version holds {prefix}\n"));
        let text = format!(
            "{}certified {certified_count} updates: {summary}; {superseded_count} superseded by concurrent changes",
            ties.collect::<String>()
        );
        output::print_certified(text, fields, view.get_certificate(), self.json)?;
        if !is_complete {
            return Err(Failure::Superseded.with_message(format!(
                "superseded: {} prefixes had a tie, and {remaining_count} still need the change; run the command again",
                tied_prefixes.len()
            )));
        }
        Ok(())
    }
}

async fn refresh_view(client: &Client, watch: &mut ViewWatch) -> anyhow::Result<()> {
    let height = client
        .read_fresh_certificate()
        .await?
        .certificate
        .get_height();
    while watch.get_view().get_height() < height {
        let result = tokio::time::timeout(SUBMIT_TIMEOUT * 3, watch.wait_for_view()).await;
        result.map_err(|_| {
            Failure::Unavailable.with_message(format!("unavailable: no view at height {height}"))
        })??;
    }
    Ok(())
}
