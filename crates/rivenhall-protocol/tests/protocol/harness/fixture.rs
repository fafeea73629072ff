//! A committee whose keys the test holds, and builders for honest and dishonest statements.

use std::sync::Arc;

use bytes::Bytes;

use super::*;

pub(crate) fn create_key(node: u16) -> SigningKey {
    SigningKey::from_seed(blake3::hash(&node.to_le_bytes()).into())
}

pub(crate) fn create_message<'a>(producer: &'a str, number: u64, payload: &'a str) -> Message<'a> {
    Message {
        producer,
        producer_sequence: number,
        subject: "orders",
        requires: Vec::new().into(),
        payload: payload.as_bytes(),
        headers: Default::default(),
    }
}

#[derive(Clone)]
pub(crate) struct Fixture {
    pub(crate) committee: Arc<Committee>,
}

impl Fixture {
    /// Four nodes, each in its own firm, with the default limits.
    pub(crate) fn new() -> Self {
        Self::with_firms(4, 1)
    }

    pub(crate) fn with_firms(node_count: u16, nodes_per_firm: u16) -> Self {
        Self::with_limits(node_count, nodes_per_firm, Limits::default())
    }

    pub(crate) fn with_window(window_batches: usize) -> Self {
        Self::with_limits(4, 1, Limits { window_batches, ..Limits::default() })
    }

    /// A batch holds one payload of 60,000 bytes, and the window two.
    pub(crate) fn with_byte_window() -> Self {
        Self::with_agreed_budget(0)
    }

    /// Like [`Self::with_byte_window`], with `limits.min_disk_budget_bytes`.
    pub(crate) fn with_agreed_budget(min_disk_budget_bytes: u64) -> Self {
        let (max_payload_bytes, max_batch_bytes, window_bytes) = (60_000, 100_000, 150_000);
        Self::with_limits(
            4,
            1,
            Limits {
                max_payload_bytes,
                max_batch_bytes,
                window_bytes,
                min_disk_budget_bytes,
                ..Limits::default()
            },
        )
    }

    /// Node `i` belongs to `firm-{i / nodes_per_firm}`.
    pub(crate) fn with_limits(node_count: u16, nodes_per_firm: u16, limits: Limits) -> Self {
        let create_member = |node| Member {
            firm: format!("firm-{}", node / nodes_per_firm),
            public_key: create_key(node).public_key(),
        };
        let members = (0..node_count).map(create_member).collect();
        Self { committee: Arc::new(Committee::new(members, limits).unwrap()) }
    }

    /// U1: the same members and limits, in a committee of an earlier release. Its drafts are legacy
    /// batches, up to a chain's first [`BatchDraft::end_legacy_history`].
    pub(crate) fn into_legacy(self) -> Self {
        let members = self.committee.node_ids().map(|node| Member {
            firm: self.committee.firm_name(node).into(),
            public_key: self.committee.public_key(node),
        });
        let committee = Committee::new_legacy(members.collect(), self.committee.limits().clone());
        let keys = self.committee.governance_keys().clone();
        Self { committee: Arc::new(committee.unwrap().with_governance_keys(keys).unwrap()) }
    }

    /// An empty batch at height 1, without dependencies.
    pub(crate) fn draft_first(&self, sender: u16) -> BatchDraft<'_> {
        self.draft_batch(NodeId(sender), None, Position::zeroed(self.committee.size()))
    }

    /// An empty batch with the dependencies of `parent`.
    pub(crate) fn draft_child(&self, parent: &Batch) -> BatchDraft<'_> {
        let header = &parent.header;
        self.draft_batch(header.sender, Some(header), header.dependencies.clone())
    }

    fn draft_batch(
        &self,
        sender: NodeId,
        parent: Option<&Header>,
        dependencies: Position,
    ) -> BatchDraft<'_> {
        let mut fields = HeaderFields::new_child(&self.committee, sender, parent, dependencies);
        if parent.map_or(self.committee.has_legacy_history(), |it| it.is_legacy()) {
            fields.kind = BatchKind::Legacy;
        }
        BatchDraft { committee: &self.committee, fields, builder: BatchBuilder::default() }
    }

    /// Batch `h` holds number `h` of the producer `p`. Different payloads give different branches.
    pub(crate) fn create_chain(&self, sender: u16, length: u64, payload: &str) -> Vec<Batch> {
        self.create_producer_chain("p", sender, length, payload)
    }

    /// Like [`Self::create_chain`], with a producer in the namespace of `sender` (O1).
    pub(crate) fn create_unnamed_chain(
        &self,
        sender: u16,
        length: u64,
        payload: &str,
    ) -> Vec<Batch> {
        self.create_producer_chain(&format!("~{sender}:1-p"), sender, length, payload)
    }

    fn create_producer_chain(
        &self,
        producer: &str,
        sender: u16,
        length: u64,
        payload: &str,
    ) -> Vec<Batch> {
        let mut chain = Vec::new();
        for number in 1..=length {
            let draft =
                chain.last().map_or(self.draft_first(sender), |last| self.draft_child(last));
            chain.push(draft.add_message(create_message(producer, number, payload)).sign());
        }
        chain
    }

    /// An ack of the `acked` tips that reports the `delivered` tips as delivered.
    pub(crate) fn sign_ack(
        &self,
        signer: u16,
        counter: u64,
        acked: &[&Batch],
        delivered: &[&Batch],
    ) -> Ack {
        let list_tips = |batches: &[&Batch]| {
            let mut tips = vec![Tip::default(); self.committee.size()];
            for Batch { header, .. } in batches {
                tips[header.sender.index()] = header.tip();
            }
            tips
        };
        let delivered: Position = list_tips(delivered).iter().map(|tip| tip.height).collect();
        let progress = Progress::new(delivered.clone(), delivered);
        Ack::sign(
            NodeId(signer),
            counter,
            IncarnationView::default(),
            list_tips(acked),
            progress,
            &self.committee,
            &create_key(signer),
        )
    }

    /// A certificate in which each of `signers` acks the last of `batches`.
    pub(crate) fn sign_certificate(
        &self,
        batches: &[Batch],
        signers: impl IntoIterator<Item = u16>,
    ) -> Certificate {
        let last = batches.last().unwrap();
        Certificate {
            headers: batches.iter().map(|batch| batch.header.content.clone()).collect(),
            acks: signers.into_iter().map(|signer| self.sign_proof(signer, last)).collect(),
        }
    }

    /// Signs `statement` again after `edit`.
    pub(crate) fn edit_incarnations(
        &self,
        statement: &mut Signed<AckStatement>,
        edit: impl FnOnce(&mut Vec<(NodeId, Incarnation)>),
    ) {
        let mut edited = AckStatement::clone(statement);
        edit(&mut edited.incarnations.0);
        *statement = Signed::new(edited, &self.committee, &create_key(statement.signer.0));
    }

    /// Signs `ack` again, with `status` for `chain`. The statement also names its incarnation.
    pub(crate) fn set_status(&self, ack: Ack, chain: NodeId, status: TipStatus) -> Ack {
        let mut entries = Vec::from_iter(ack.tips.iter());
        entries[chain.index()].status = status;
        let AckStatement { signer, counter, mut incarnations, .. } =
            AckStatement::clone(&ack.statement);
        let voter_incarnation = status.superseded_by.filter(|it| it.get_writer().is_none());
        incarnations.0.extend(voter_incarnation.map(|incarnation| (chain, incarnation)));
        let (progress, key) = (Progress::clone(&ack.progress), create_key(signer.0));
        Ack::sign(signer, counter, incarnations, entries, progress, &self.committee, &key)
    }

    pub(crate) fn sign_announcement(&self, node: u16, incarnation: u64) -> SignedAnnouncement {
        let announcement =
            Announcement::new(self.committee.epoch(), NodeId(node), Incarnation(incarnation));
        Signed::new(announcement, &self.committee, &create_key(node))
    }

    /// An opening after `parent`, in which the other nodes in turn report the `reported` tips.
    pub(crate) fn create_opening<'a>(
        &self,
        incarnation: u64,
        parent: &Batch,
        reported: impl IntoIterator<Item = &'a Batch>,
    ) -> Opening {
        let sender = parent.header.sender;
        let signers = (0..).filter(|&signer| signer != sender.0);
        let status = TipStatus::new_superseded(Incarnation(incarnation));
        let acks =
            signers.zip(reported).map(|(signer, batch)| self.sign_report(signer, batch, status));
        Opening {
            announcement: self.sign_announcement(sender.0, incarnation),
            parent_incarnation: parent.header.incarnation,
            acks: acks.collect(),
            evidence: None,
        }
    }

    /// O4: the announcement of `writer` for `chain` in `round`.
    pub(crate) fn announce_writer(
        &self,
        chain: u16,
        writer: u16,
        round: u64,
    ) -> SignedAnnouncement {
        let create_next = |it: Incarnation, _| it.create_for_writer(NodeId(writer), 0).unwrap();
        let incarnation = (0..round).fold(Incarnation(0), create_next);
        let announcement = Announcement::new(self.committee.epoch(), NodeId(chain), incarnation);
        Signed::new(announcement, &self.committee, &create_key(writer))
    }

    /// An ack that reports `batch` to the writer of `incarnation`.
    pub(crate) fn sign_superseded(
        &self,
        signer: u16,
        counter: u64,
        batch: &Batch,
        incarnation: Incarnation,
    ) -> Ack {
        let ack = self.sign_ack(signer, counter, &[batch], &[]);
        self.set_status(ack, batch.header.sender, TipStatus::new_superseded(incarnation))
    }

    /// An opening of `writer` after `parent`, which each of `signers` reports.
    pub(crate) fn create_handover(
        &self,
        writer: u16,
        round: u64,
        parent: &Batch,
        signers: &[u16],
    ) -> Opening {
        let chain = parent.header.sender;
        let announcement = self.announce_writer(chain.0, writer, round);
        let sign_report = |&signer: &u16| {
            self.sign_superseded(signer, 1, parent, announcement.incarnation).prove_tip(chain)
        };
        let acks = signers.iter().map(sign_report).collect();
        Opening {
            announcement,
            parent_incarnation: parent.header.incarnation,
            acks,
            evidence: None,
        }
    }

    /// An opening batch of `writer` in which the last `q` nodes report `parent`.
    pub(crate) fn take_over(&self, writer: u16, round: u64, parent: &Batch) -> Batch {
        let signers =
            Vec::from_iter((0..self.committee.size() as u16).rev().take(self.committee.quorum()));
        self.sign_opening(&self.create_handover(writer, round, parent, &signers), parent)
    }

    pub(crate) fn sign_opening(&self, opening: &Opening, parent: &Batch) -> Batch {
        let writer = opening.announcement.get_writer();
        let key = create_key(writer.unwrap_or(parent.header.sender).0);
        let draft = self.draft_child(parent);
        let fields = if writer.is_some() { draft.end_legacy_history() } else { draft }.fields;
        opening.sign(fields, &self.committee, &key)
    }

    /// An opening batch in which all acks report `parent`.
    pub(crate) fn open_incarnation(&self, incarnation: u64, parent: &Batch) -> Batch {
        self.sign_opening(&self.create_opening(incarnation, parent, [parent; 3]), parent)
    }

    pub(crate) fn sign_proof(&self, signer: u16, batch: &Batch) -> AckProof {
        self.sign_ack(signer, 1, &[batch], &[]).prove_tip(batch.header.sender)
    }

    pub(crate) fn sign_report(&self, signer: u16, batch: &Batch, status: TipStatus) -> AckProof {
        let chain = batch.header.sender;
        self.set_status(self.sign_ack(signer, 1, &[batch], &[]), chain, status).prove_tip(chain)
    }
}

pub(crate) struct BatchDraft<'a> {
    committee: &'a Committee,
    fields: HeaderFields,
    builder: BatchBuilder,
}

impl BatchDraft<'_> {
    pub(crate) fn add_message(mut self, message: Message) -> Self {
        self.builder.push(self.committee.firm_name(self.fields.sender), &message);
        self
    }

    pub(crate) fn set_dependency(self, chain: u16, height: u64) -> Self {
        self.edit_header(|fields| fields.dependencies[NodeId(chain)] = Height(height))
    }

    pub(crate) fn edit_header(mut self, edit: impl FnOnce(&mut HeaderFields)) -> Self {
        edit(&mut self.fields);
        self
    }

    pub(crate) fn end_legacy_history(self) -> Self {
        self.edit_header(|fields| fields.kind = BatchKind::Regular)
    }

    pub(crate) fn sign_transfer(self, token: Token, recipient: u16) -> Batch {
        let changes =
            TokenChanges { transfers: [(token, NodeId(recipient))].into(), ..Default::default() };
        let key = create_key(self.fields.sender.0);
        changes.sign(self.fields, self.committee, &key)
    }

    pub(crate) fn sign(self) -> Batch {
        let key = create_key(self.fields.signer().0);
        self.builder.sign(self.fields, self.committee, &key)
    }
}

/// Anything that a peer can put on the wire.
pub(crate) trait ToFrame {
    fn to_frame(&self) -> Bytes;

    fn decode_frame(&self, fixture: &Fixture) -> Result<PeerMessage, PeerFault> {
        PeerMessage::decode(self.to_frame(), &fixture.committee)
    }
}

impl ToFrame for Batch {
    fn to_frame(&self) -> Bytes {
        encode_batch(&self.header, &self.body).to_frame()
    }
}

impl ToFrame for Ack {
    fn to_frame(&self) -> Bytes {
        encode_ack(self).to_frame()
    }
}

impl ToFrame for Certificate {
    fn to_frame(&self) -> Bytes {
        encode_certificate(self).to_frame()
    }
}

impl ToFrame for PeerMessage {
    fn to_frame(&self) -> Bytes {
        self.encode().to_frame()
    }
}

impl ToFrame for RecoveryMessage {
    fn to_frame(&self) -> Bytes {
        PeerMessage::Recovery(self.clone()).to_frame()
    }
}

impl ToFrame for SignedAnnouncement {
    fn to_frame(&self) -> Bytes {
        RecoveryMessage::Announcement(self.clone()).to_frame()
    }
}
