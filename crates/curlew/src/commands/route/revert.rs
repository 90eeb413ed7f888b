//! `curlew route revert`.

use std::path::PathBuf;

use clap::Args;
use curlew_archive::{Archive, Selection, Time, TimeExpression};
use curlew_types::{Cluster, OperatorId};
use serde_json::json;

use super::rewrite::Rewrite;
use crate::commands::archive::describe_gaps;
use crate::{GlobalOptions, output};

#[derive(Args)]
pub struct RevertArguments {
    /// Undo the changes from this time on: 2027-01-08T14:30:00Z, Unix seconds, or an age such as 15m
    #[arg(long, value_name = "TIME")]
    since: TimeExpression,
    /// Keep the changes after this time
    #[arg(long, value_name = "TIME")]
    until: Option<TimeExpression>,
    /// Undo only this operator's changes
    #[arg(long, value_name = "ID")]
    operator: Option<OperatorId>,
    /// The data directory of `curlew archive`, or a copy of it
    #[arg(long, value_name = "DIRECTORY")]
    archive: PathBuf,
    /// Run every check and print the differences, but submit nothing
    #[arg(long)]
    dry_run: bool,
}

pub async fn revert_changes(
    arguments: RevertArguments,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let rewrite = Rewrite::read_table(options).await?;
    let now = Time::from_header(rewrite.get_view().get_certificate().get_header());
    let selection = Selection {
        since: arguments.since.resolve_time(now),
        until: arguments.until.map(|until| until.resolve_time(now)),
        operator_id: arguments.operator,
    };
    let archive = Archive::open(&arguments.archive, Cluster::clone(rewrite.get_cluster()))?;
    let plan = archive.plan_revert(selection, rewrite.get_view())?;
    for gap in &plan.gaps {
        output::print_notice(format!(
            "warning: the archive has a {gap}: a route that was both written and replaced in it is not restored"
        ));
    }
    let overwritten_count = plan.overwritten_count;
    if overwritten_count > 0 {
        output::print_notice(format!(
            "{overwritten_count} prefixes keep a later change that is not selected"
        ));
    }
    let fields =
        json!({ "overwritten_count": overwritten_count, "gaps": describe_gaps(&plan.gaps) });
    let before = rewrite.get_view().get_table().clone();
    // An operator whose key is still valid may write again while its changes are undone.
    let active_operator = selection.operator_id.filter(|_| selection.until.is_none());
    let list_remaining = |table: &curlew_table::Table| {
        let mut prefixes = table.list_changed_prefixes(&before);
        prefixes.retain(|prefix| {
            (table.get_entry(prefix))
                .is_some_and(|entry| Some(entry.operator_id) == active_operator)
        });
        prefixes
    };
    rewrite
        .write_routes(plan.routes, arguments.dry_run, fields, list_remaining)
        .await
}
