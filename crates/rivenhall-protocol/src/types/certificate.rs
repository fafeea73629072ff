//! Quorum certificates for a range of one chain.

use std::collections::BTreeMap;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::crypto::signed::Signed;
use crate::crypto::verifier::verify_signatures;
use crate::membership::committee::Committee;
use crate::types::ack::AckStatement;
use crate::types::ack::{AckProof, VerifiedAck};
use crate::types::ack_tips::TipStatus;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::Header;
use crate::types::ids::{Height, NodeId};

/// Consecutive headers of one chain, and acks of q nodes whose tips are among them. It certifies
/// the headers up to the lowest tip; the others only link the higher tips to those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certificate {
    pub headers: Vec<Header>,
    pub acks: Vec<AckProof>,
}

impl Certificate {
    /// Panics if `headers` is empty.
    pub fn assemble(
        headers: Vec<Header>,
        acks: impl IntoIterator<Item = impl Deref<Target = VerifiedAck>>,
    ) -> Self {
        let chain = headers[0].sender;
        Self { headers, acks: acks.into_iter().map(|ack| ack.prove_tip(chain)).collect() }
    }

    /// Drops the headers below `height`, which must be certified.
    pub fn start_at(mut self, height: Height) -> Self {
        self.headers.retain(|header| header.height >= height);
        self
    }

    /// The committee that has signed the acks: `latest` or one of its predecessors.
    pub(crate) fn get_committee<'a>(
        &self,
        latest: &'a Committee,
    ) -> Result<&'a Committee, PeerFault> {
        self.acks.first().map_or(Ok(latest), |it| latest.resolve_epoch(it.statement.epoch))
    }

    /// M8: the header whose endorsements must replace the acks, if those are of a retired epoch. It is the
    /// first that ends a range, because a voter may have no other (G2), or else the last that can be delivered.
    pub(crate) fn find_header_to_endorse(&self, latest: &Committee) -> Option<&Header> {
        self.acks.first().filter(|ack| latest.is_retired(ack.statement.epoch))?;
        let first = self.headers.first()?;
        let end = latest.get_seal(first.sender).map(|seal| seal.end.height);
        let height = self.acks.iter().map(|ack| ack.tip.height).chain(end).min()?;
        self.headers.iter().find(|header| header.range.is_last || header.height >= height)
    }

    /// The limit counts headers from the end of the first range on, so that every certificate can
    /// be extended down to the start of its range.
    pub fn is_within_limit(&self, committee: &Committee) -> bool {
        let counted = self.headers.iter().skip_while(|header| !header.range.is_last);
        self.get_committee(committee)
            .is_ok_and(|it| counted.count() <= it.max_certificate_headers())
    }

    pub fn verify(self, committee: &Committee) -> Result<VerifiedCertificate, PeerFault> {
        // M1: no header is of a later epoch than the acks, and their limits apply to the whole.
        let committee = self.get_committee(committee)?;
        self.verify_headers(committee)?;
        let first = &self.headers[0];
        for ack in &self.acks {
            let header = self.headers.get(ack.tip.height.count_above(first.height));
            check(header.map(Header::tip) == Some(ack.tip), "an acked tip is not a listed header")?;
            // B8
            let incarnation = self.acks[0].tip.incarnation;
            check(ack.tip.incarnation == incarnation, "the tips have different incarnations")?;
        }
        verify_acks(&self.acks, committee.quorum(), first.sender, TipStatus::VOTE, committee)?;
        Ok(VerifiedCertificate(self))
    }

    fn verify_headers(&self, committee: &Committee) -> Result<(), PeerFault> {
        let is_count_valid = !self.headers.is_empty() && self.is_within_limit(committee);
        check(is_count_valid, "it has no header or too many")?;
        for header in &self.headers {
            header.validate(committee)?;
            check(header.sender == self.headers[0].sender, "the headers have different senders")?;
        }
        self.headers.windows(2).try_for_each(|pair| pair[1].validate_link(Some(&pair[0])))
    }
}

/// Checks that `acks` are entries with `status` for `chain` from `expected_count` nodes, of which none is
/// superseded (B8).
pub(crate) fn verify_acks(
    acks: &[AckProof],
    expected_count: usize,
    chain: NodeId,
    status: TipStatus,
    committee: &Committee,
) -> Result<(), PeerFault> {
    check_signers(acks.iter().map(|ack| &ack.statement), expected_count, committee)?;
    acks.iter().try_for_each(|ack| ack.verify_content(chain, status, committee))?;
    verify_signatures(acks.iter().map(|ack| &ack.statement), committee)
}

/// B8: checks that `statements` are of `expected_count` voters of `committee`, none of which another one supersedes.
pub(super) fn check_signers<'a>(
    statements: impl ExactSizeIterator<Item = &'a Signed<AckStatement>> + Clone,
    expected_count: usize,
    committee: &Committee,
) -> Result<(), PeerFault> {
    check(statements.len() == expected_count, "the ack count differs from the quorum")?;
    let signers: BTreeMap<_, _> =
        statements.clone().map(|statement| (statement.signer, statement.version().0)).collect();
    check(signers.len() == statements.len(), "a signer is repeated")?;
    // M6: only acks of one epoch are sure to share an honest signer with the final acks.
    check(
        statements.clone().all(|it| it.epoch == committee.epoch()),
        "an ack is of another epoch",
    )?;
    // M11
    signers.keys().try_for_each(|&signer| committee.check_member(signer))?;
    check(signers.keys().all(|&signer| committee.is_voter(signer)), "a signer is no voter")?;
    // M5
    check(statements.clone().all(|it| !it.is_final), "an ack is final")?;
    let is_superseded = statements
        .flat_map(|statement| &statement.incarnations.0)
        .any(|(node, known)| signers.get(node).is_some_and(|signing| signing < known));
    check(!is_superseded, "one ack says that the signer of another is superseded")
}

fn check(condition: bool, rule: &'static str) -> Result<(), PeerFault> {
    ensure(condition, PeerFault::Certificate(rule))
}

#[derive(Clone, Debug)]
pub struct VerifiedCertificate(pub(crate) Certificate);

impl VerifiedCertificate {
    pub fn chain(&self) -> NodeId {
        self.headers[0].sender
    }

    /// The highest height that every ack covers.
    pub fn certified_height(&self) -> Height {
        self.acks.iter().map(|ack| ack.tip.height).min().unwrap_or_default()
    }

    /// M8: the certified height, except that endorsements cover only the ancestors of their header.
    pub(crate) fn get_trusted_height(&self, latest: &Committee) -> Height {
        self.find_header_to_endorse(latest).map_or(self.certified_height(), |header| header.height)
    }

    pub fn into_inner(self) -> Certificate {
        self.0
    }
}

impl Deref for VerifiedCertificate {
    type Target = Certificate;

    fn deref(&self) -> &Certificate {
        &self.0
    }
}
