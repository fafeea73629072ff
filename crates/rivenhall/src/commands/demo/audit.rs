//! Compares the members' ledgers with each other and with the publishers' receipts.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::once;

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use rivenhall_protocol::{Committee, MessageCertificate, Receipt};

use super::CRASHING_NODE;
use super::instruction::InstructionKey;
use super::ledger::{Ledger, OrderState};
use super::member::Member;
use crate::output::{format_table, print_line};

pub(super) type Receipts = BTreeMap<InstructionKey, Receipt>;

pub(super) async fn run_audit(
    committee: &Committee,
    members: &[Member],
    receipts: &Receipts,
) -> Result<()> {
    print_line("\nEach member's ledger, with order counts and the firms' net positions:")?;
    print_line(format_args!("{}\n", format_ledgers(committee, members)))?;

    let restarted_member = &members[CRASHING_NODE.index()];
    for member in members {
        check_ledger(&member.ledger, &restarted_member.ledger, receipts)
            .with_context(|| format!("the ledger of node {} is wrong", member.node))?;
    }
    let cancellation_count = restarted_member.ledger.count_orders(OrderState::Cancelled);
    print_line(format_args!(
        "ok  all {} ledgers are equal\n\
         ok  each of {} certified instructions was applied exactly once by every member\n\
         ok  each of {} cancellations was applied after its order by every member",
        members.len(),
        HumanCount(receipts.len() as u64),
        HumanCount(cancellation_count as u64),
    ))?;

    let (key, receipt) = receipts.last_key_value().context("no instruction was certified")?;
    let document =
        serde_json::to_string(&restarted_member.client.get_certificate(receipt.id).await?)?;
    verify_certificate(committee, &document, receipt)
        .with_context(|| format!("the certificate of instruction {key} is invalid"))?;
    print_line(format_args!("ok  the certificate of instruction {key} verifies offline"))
}

/// Checks that `ledger` holds exactly the certified instructions and equals `reference`. The ledger
/// itself rejects duplicates and early cancellations.
pub(super) fn check_ledger(ledger: &Ledger, reference: &Ledger, receipts: &Receipts) -> Result<()> {
    for (key, receipt) in receipts {
        let fingerprint = (ledger.fingerprints().get(key))
            .with_context(|| format!("certified instruction {key} was not applied"))?;
        ensure!(*fingerprint == receipt.fingerprint, "instruction {key} differs from its receipt");
    }
    if let Some(key) = ledger.fingerprints().keys().find(|key| !receipts.contains_key(key)) {
        bail!("instruction {key} was applied but has no receipt");
    }
    ensure!(ledger == reference, "its state differs from that of node {CRASHING_NODE}");
    Ok(())
}

/// Uses only what an auditor has: the committee, the JSON document and the receipt.
fn verify_certificate(committee: &Committee, document: &str, receipt: &Receipt) -> Result<()> {
    let certificate: MessageCertificate = serde_json::from_str(document)?;
    certificate.verify(committee)?;
    ensure!(certificate.fingerprint == receipt.fingerprint, "its fingerprint is not the receipt's");
    Ok(())
}

fn format_ledgers(committee: &Committee, members: &[Member]) -> String {
    let firms: BTreeSet<_> = committee.node_ids().map(|node| committee.firm_name(node)).collect();
    let mut header = vec!["NODE", "SETTLED", "OVER LIMIT", "CANCELLED"];
    header.extend(&firms);
    let rows = members.iter().map(|Member { node, ledger, .. }| {
        let states = [OrderState::Settled, OrderState::OverLimit, OrderState::Cancelled];
        let mut cells = vec![node.to_string()];
        cells.extend(states.map(|state| ledger.count_orders(state).to_string()));
        cells.extend(firms.iter().map(|firm| format!("{:+}", ledger.get_position(firm))));
        cells.join("\t")
    });
    format_table(once(header.join("\t")).chain(rows))
}
