//! One order that only its payer and its payee can read and settle.

use anyhow::{Context, Result, ensure};
use rivenhall_client::{Access, DisclosedCertificate, ProducerOptions};
use rivenhall_protocol::Committee;

use super::instruction::{DeliveredInstruction, Instruction, Order};
use super::member::Member;
use crate::output::print_line;

const AMOUNT: i64 = 25_000;
/// It has no limit, since the workload does not use it.
const ACCOUNT: usize = 1000;

/// Requires that each member has read every earlier message.
pub(super) async fn settle_trade(committee: &Committee, members: &mut [Member]) -> Result<()> {
    let payer_client = members.first().context("there is no member")?.client.clone();
    let payee_client = members.last().context("there is no member")?.client.clone();
    let (payer, payee) = (payer_client.firm(), payee_client.firm());
    print_line(format_args!("\n{payer} pays {payee} {AMOUNT} in a private order:"))?;
    let order = Order { account: ACCOUNT, payee: payee.into(), amount: AMOUNT };
    let publication = Instruction::Order(order).to_publication().with_readers([payee]);
    let plaintext = publication.payload.clone();
    let producer = payer_client.create_producer(ProducerOptions::new_named("desk".parse()?, 1))?;
    let receipt = producer.publish(publication).await.await.into_result()?.receipt;

    let (mut other_firms, mut payee_message) = (Vec::new(), None);
    for member in members {
        let (message, firm) = (member.read_message().await?, member.client.firm().to_owned());
        ensure!(message.fingerprint() == receipt.fingerprint, "{firm} has another message");
        if [payer, payee].contains(&firm.as_str()) {
            let position = member.ledger.get_position(payee);
            member.ledger.apply_instruction(DeliveredInstruction::decode(&message)?)?;
            ensure!(
                member.ledger.get_position(payee) == position + AMOUNT,
                "{firm} has not settled"
            );
            payee_message = Some(message);
        } else {
            let mut windows = message.certified_payload().windows(plaintext.len());
            let is_hidden = *message.access() == Access::NotReader
                && message.payload().is_empty()
                && windows.all(|bytes| bytes != plaintext);
            ensure!(is_hidden, "{firm} can read the private order");
            other_firms.push(firm);
        }
    }
    other_firms.dedup();
    print_line(format_args!(
        "ok  {payer} and {payee} decrypted and settled it\n\
         ok  {} delivered it with the same fingerprint, and cannot read it",
        other_firms.join(" and "),
    ))?;

    let message = payee_message.context("no member belongs to the payee")?;
    let document = serde_json::to_string(&payee_client.disclose_message(&message).await?)?;
    let content = DisclosedCertificate::from_json(&document)?.open(committee)?;
    ensure!(content.is_some_and(|it| it.plaintext == plaintext), "the disclosure differs");
    print_line(format_args!("ok  {payee} disclosed it to an auditor, who verified it offline"))
}
