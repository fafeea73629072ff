//! `rivenhall status`: one node's view of the committee, as a table or as JSON.

use std::iter::once;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use rivenhall_api::{ArchiveReport, MemberReport, StatusReport};

use crate::arguments::ProfileArgument;
use crate::output::{format_epoch, format_list, format_table, print_line};

const MEMBER_HEADER: &str = "NODE\tFIRM\tCONNECTION\tREGION\tROUND TRIP\tLAG\tDELIVERED\tPENDING\tCONFLICTS\tFAULTS\tVERSION\tMAX PROTOCOL";

/// Show the quorum, who lags, which chain is blocked, who holds retention and who has equivocated
///
/// The first node of the profile that responds is shown.
#[derive(Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    profile: ProfileArgument,
    /// Print one JSON object instead of a table
    #[arg(long)]
    json: bool,
}

pub(super) async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.profile.connect_client().await?;
    let report = StatusReport::new(client.get_status().await?, client.committee())?;
    if arguments.json {
        return print_line(serde_json::to_string(&report)?);
    }
    let rows = once(MEMBER_HEADER.to_owned()).chain(report.members.iter().map(format_member_row));
    print_line(format_args!("{}\n\n{}", format_summary(&report), format_table(rows)))
}

fn format_summary(report: &StatusReport) -> String {
    let StatusReport { node, firm, version, members, .. } = report;
    let [used, budget, free] =
        [report.store_size_bytes, report.disk_budget_bytes, report.disk_free_bytes].map(ByteSize);
    let format_members = |is_listed: fn(&&MemberReport) -> bool| {
        let listed = members.iter().filter(is_listed);
        format_list(listed.map(|member| format!("node {} of {}", member.node, member.firm)))
    };
    let abandoned = report.abandoned_nodes.iter().map(|node| format!("node {node}"));
    let unconnected = report.unconnected_consumers.iter().map(|name| format!("consumer {name}"));
    let expiry = UNIX_EPOCH + Duration::from_secs(report.tls_expiry_unix_s);
    format_table([
        format!("Node:\t{node} of {firm}, version {version}"),
        match &report.not_ready_reason {
            None => "State:\tready".to_owned(),
            Some(reason) => format!("State:\tnot ready: {reason}"),
        },
        format!("Quorum:\t{}", describe_quorum(report)),
        format!(
            "Unreachable:\t{}",
            format_members(|member| member.is_member() && !member.is_connected())
        ),
        format!("Lagging:\t{}", format_members(|member| member.lagging)),
        format!("Blocked:\t{}", format_lines(report.list_blockers())),
        format!("Equivocated:\t{}", format_members(|member| member.equivocating)),
        format!("Warnings:\t{}", format_lines(report.warnings.iter().cloned())),
        format!("Committee:\t{}", report.committee_digest),
        format!("Epoch:\t{}", format_epoch(report.epoch, report.decided_epoch)),
        format!("Protocol version:\t{}", report.protocol_version),
        format!("TLS expiry:\t{}", humantime::format_rfc3339_seconds(expiry)),
        format!("Delivered:\t{}", report.delivered_count),
        format!("Cursor:\t{}", report.cursor),
        format!("Queued:\t{}", ByteSize(report.queued_bytes)),
        format!("On disk:\t{used} of {budget}, with space for {free}"),
        format!("Earliest:\t{}", report.earliest_cursor),
        format!("Held by:\t{}", format_list(report.describe_holders())),
        format!("Held:\t{}", report.describe_held_data()),
        format!("Never connected:\t{}", format_list(unconnected)),
        format!("Over share:\t{}", format_lines(describe_excesses(report))),
        format!("Abandoned:\t{}", format_list(abandoned)),
        format!(
            "Damage:\t{} batches, {} repaired",
            report.damaged_batch_count, report.repaired_batch_count
        ),
        format!("Archive:\t{}", format_list(report.archive.iter().flat_map(list_archive_facts))),
    ])
}

fn describe_quorum(report: &StatusReport) -> String {
    let StatusReport { committee_size, quorum, quorum_slack, .. } = report;
    let answer = if report.has_quorum { "yes" } else { "no" };
    let reachable =
        report.members.iter().filter(|member| member.is_voter() && member.is_connected());
    let stalled_count = reachable.clone().filter(|member| !member.available).count();
    format!(
        "{answer}, slack {quorum_slack} ({} of {committee_size} nodes reachable, {stalled_count} of \
         them stalled, {quorum} needed)",
        reachable.count()
    )
}

fn describe_excesses(report: &StatusReport) -> impl Iterator<Item = String> {
    report.firms_over_share.iter().map(|firm| {
        let [held, share] = [report.held_bytes_by_firm[firm], report.share_bytes].map(ByteSize);
        format!("{firm} has published {held} of the held data, and its share is {share}")
    })
}

fn list_archive_facts(archive: &ArchiveReport) -> impl Iterator<Item = String> {
    let ArchiveReport { chunk_count, pending_batch_count, error, .. } = archive;
    once(format!("{chunk_count} chunks, {pending_batch_count} batches pending"))
        .chain(error.clone())
}

fn format_member_row(member: &MemberReport) -> String {
    let format_round_trip = |micros| format!("{:.1} ms", micros as f64 / 1000.0);
    [
        member.node.to_string(),
        member.firm.clone(),
        if member.is_voter() {
            member.connection.to_owned()
        } else if member.is_member() {
            format!("{} ({})", member.connection, member.role)
        } else {
            member.role.clone()
        },
        member.region.escape_debug().to_string(),
        member.round_trip_us.map_or("-".to_owned(), format_round_trip),
        format!("{} s ({} batches)", member.lag_s, member.lag_batch_count),
        member.delivered_count.to_string(),
        member.count_pending_batches().to_string(),
        member.conflict_count.to_string(),
        member.fault_count.to_string(),
        member.version.clone().unwrap_or("-".to_owned()),
        format_list(member.max_protocol_version.iter()),
    ]
    .join("\t")
}

fn format_lines(lines: impl Iterator<Item = String>) -> String {
    lines.reduce(|text, line| format!("{text}\n\t{line}")).unwrap_or("-".to_owned())
}
