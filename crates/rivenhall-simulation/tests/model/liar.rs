//! Everything that the liar can send, given the acks that have left the honest nodes.
//!
//! It tries certificates and openings with any number of acks, and the production decoder decides
//! which are valid.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use rivenhall_protocol::*;

use crate::node::{HashedInput, Input, Node};

/// The lying sender.
pub(crate) const CHAIN: NodeId = NodeId(3);
/// O4: it competes for the chain. As a writer it lies too, while its replica votes honestly.
pub(crate) const SIBLING: NodeId = NodeId(2);

pub(crate) static COMMITTEE: LazyLock<Arc<Committee>> = LazyLock::new(|| {
    let create_member = |node: u16| Member {
        firm: format!("firm-{}", node.min(SIBLING.0)),
        public_key: create_key(NodeId(node)).public_key(),
    };
    Arc::new(Committee::new((0..4).map(create_member).collect(), Limits::default()).unwrap())
});

pub(crate) fn create_key(node: NodeId) -> SigningKey {
    SigningKey::from_seed([node.0 as u8; 32])
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Kind {
    Batch,
    Announcement,
    /// With the index of its incarnation.
    Opening(usize),
    /// A certificate, or the acks for one batch.
    Proof,
    Replies,
    /// One node's report of a delivery (B9), before the crash.
    Report,
    Sync,
    Crash,
}

#[derive(Default)]
pub(crate) struct Options {
    pub(crate) inputs: Vec<(Kind, HashedInput)>,
    /// The batch whose certificate is among the inputs.
    pub(crate) certified: Option<Tip>,
}

#[derive(Default)]
pub(crate) struct Liar {
    /// Each is announced and opened.
    incarnations: Vec<Incarnation>,
    has_reports: bool,
    /// Of incarnation 0.
    branches: Vec<Batch>,
    /// Of the branches and of every opening so far.
    headers: BTreeMap<Digest, Header>,
    decoded_frames: HashMap<Bytes, Option<PeerMessage>>,
    options: HashMap<(Kind, Digest, Vec<Digest>), Arc<Options>>,
}

impl Liar {
    pub(crate) fn new(
        (branch_count, branch_length): (usize, u64),
        incarnations: Vec<Incarnation>,
        has_reports: bool,
    ) -> Self {
        let mut liar = Self { incarnations, has_reports, ..Self::default() };
        for payload in [b"a", b"b"].into_iter().take(branch_count) {
            let mut parent = None;
            for producer_sequence in 1..=branch_length {
                let (mut builder, requires) = (BatchBuilder::default(), Vec::new().into());
                let message = Message {
                    producer: "~3:1-p",
                    producer_sequence,
                    subject: "s",
                    requires,
                    payload,
                    headers: Default::default(),
                };
                builder.push(COMMITTEE.firm_name(CHAIN), &message);
                let batch =
                    builder.sign(create_fields(parent.as_ref()), &COMMITTEE, &create_key(CHAIN));
                let header = parent.insert(batch.header.content.clone());
                liar.headers.insert(header.digest(), header.clone());
                liar.branches.push(batch);
            }
        }
        liar
    }

    /// `tip` and its ancestors, highest first.
    fn list_ancestors(&self, tip: Tip) -> impl Iterator<Item = &Header> {
        std::iter::successors(self.headers.get(&tip.digest), |it| self.headers.get(&it.parent))
    }

    /// Whether all of `tips` are on one branch.
    pub(crate) fn is_one_branch(&self, tips: &BTreeSet<Tip>) -> bool {
        tips.iter().all(|&tip| self.includes_tip(*tips.last().unwrap(), tip))
    }

    pub(crate) fn includes_tip(&self, descendant: Tip, tip: Tip) -> bool {
        self.list_ancestors(descendant).any(|header| header.tip() == tip)
    }

    /// The nodes from `nodes.len()` on are liars.
    pub(crate) fn list_options(&mut self, nodes: &[Arc<Node>]) -> Vec<Arc<Options>> {
        let mut options = self.list_proofs(nodes);
        options.push(self.build_once(Kind::Batch, Tip::default(), &[], Self::add_batches));
        for (index, incarnation) in self.incarnations.clone().into_iter().enumerate() {
            // The nodes are symmetric, so the reports of the first two stand for those of any two.
            let is_report =
                |ack: &Ack| ack.get_entry(CHAIN).status.superseded_by == Some(incarnation);
            let reports = find_acks(&nodes[..2], is_report);
            options.push(self.build_once(
                Kind::Opening(index),
                Tip::default(),
                &reports,
                |liar, options| {
                    let lies = sign_acks(nodes.len(), Tip::default(), vec![(CHAIN, incarnation)]);
                    liar.add_openings(index, &reports, &lies, options);
                },
            ));
        }
        if self.has_reports {
            let reports = find_acks(&nodes[1..], |ack| ack.progress.delivered[CHAIN] > Height(0));
            options.push(self.build_once(
                Kind::Report,
                Tip::default(),
                &reports,
                |liar, options| {
                    for message in liar.decode_acks(&reports, &[liar.sign_report()]) {
                        options.add_messages(Kind::Report, [message]);
                    }
                },
            ));
        }
        if let Some(announcement) = &nodes[0].announcement {
            let newest =
                Vec::from_iter(nodes[1..].iter().map(|node| &***node.acks.last().unwrap()));
            options.push(self.build_once(
                Kind::Replies,
                Tip::default(),
                &newest,
                |liar, options| {
                    options.add_announcement(announcement.clone());
                    let lies = sign_acks(
                        nodes.len(),
                        Tip::default(),
                        vec![(NodeId(0), announcement.incarnation)],
                    );
                    let replies = Input::Replies(liar.decode_acks(&newest, &lies));
                    options.inputs.push((Kind::Replies, replies.into()));
                },
            ));
        }
        options
    }

    /// One entry for each batch that an honest node has acked.
    pub(crate) fn list_proofs(&mut self, nodes: &[Arc<Node>]) -> Vec<Arc<Options>> {
        let build_proofs = |tip| {
            let votes = find_acks(nodes, |ack| self.includes_tip(ack.get_tip(CHAIN), tip));
            self.build_once(Kind::Proof, tip, &votes, |liar, options| {
                // B8: no vote supersedes the liar's.
                let named =
                    votes.iter().map(|ack| ack.statement.incarnations.get_incarnation(CHAIN));
                let lies = sign_acks(nodes.len(), tip, vec![(CHAIN, named.max().unwrap())]);
                liar.add_proofs(tip, &votes, &lies, options);
            })
        };
        list_acked_tips(nodes).into_iter().map(build_proofs).collect()
    }

    /// Caches the result of `add_options`, which depends only on the other arguments.
    fn build_once(
        &mut self,
        kind: Kind,
        tip: Tip,
        acks: &[&Ack],
        add_options: impl FnOnce(&mut Self, &mut Options),
    ) -> Arc<Options> {
        let key = (kind, tip.digest, acks.iter().map(|ack| ack.statement.digest()).collect());
        if let Some(options) = self.options.get(&key) {
            return options.clone();
        }
        let mut options = Options::default();
        add_options(self, &mut options);
        self.options.entry(key).or_insert(Arc::new(options)).clone()
    }

    /// Claims the delivery of the liar's first batch.
    fn sign_report(&self) -> Ack {
        let (mut tips, mut delivered) = (vec![Tip::default(); 4], Position::zeroed(4));
        (tips[CHAIN.index()], delivered[CHAIN]) = (self.branches[0].header.tip(), Height(1));
        let progress = Progress::new(delivered, Position::zeroed(4));
        Ack::sign(
            CHAIN,
            2,
            IncarnationView::default(),
            tips,
            progress,
            &COMMITTEE,
            &create_key(CHAIN),
        )
    }

    fn add_batches(&mut self, options: &mut Options) {
        for Batch { header, body } in self.branches.clone() {
            options.add_messages(Kind::Batch, self.decode_frame(encode_batch(&header, &body)));
        }
        self.incarnations.iter().for_each(|&it| options.add_announcement(sign_announcement(it)));
    }

    fn add_proofs(&mut self, tip: Tip, votes: &[&Ack], lies: &[Ack], options: &mut Options) {
        options.add_messages(Kind::Proof, self.decode_acks(votes, lies));
        let certificate = list_ack_sets(votes, lies).find_map(|acks| {
            let highest = acks.iter().map(|ack| ack.tip).max().unwrap();
            let mut headers: Vec<_> = self.list_ancestors(highest).cloned().collect();
            headers.reverse();
            self.decode_frame(encode_certificate(&Certificate { headers, acks }))
        });
        options.certified = certificate.is_some().then_some(tip);
        options.add_messages(Kind::Proof, certificate);
    }

    fn add_openings(
        &mut self,
        index: usize,
        reports: &[&Ack],
        lies: &[Ack],
        options: &mut Options,
    ) {
        let announcement = sign_announcement(self.incarnations[index]);
        let signer = announcement.incarnation.get_writer().unwrap_or(CHAIN);
        let mut ack_sets = Vec::from_iter(list_ack_sets(reports, lies));
        let mut evidence = None;
        // O7: a handover has the evidence instead of the liar's report, or tries to count both.
        if signer != CHAIN {
            ack_sets.extend(list_ack_sets(reports, &[]));
            let second_branch = &self.branches[self.branches.len() / 2];
            evidence = Evidence::new(&self.branches[0].header, &second_branch.header);
        }
        // An earlier opening is a parent only if it is reported, because every node stores one.
        let reported =
            reports.iter().filter_map(|ack| self.headers.get(&ack.get_tip(CHAIN).digest));
        let parents = (self.branches.iter().map(|batch| &*batch.header))
            .chain(reported.filter(|header| header.is_opening()));
        let parents = Vec::from_iter(parents.cloned().map(Some).chain([None]));
        for (acks, parent) in
            ack_sets.iter().flat_map(|acks| parents.iter().map(move |it| (acks, it)))
        {
            let opening = Opening {
                announcement: announcement.clone(),
                parent_incarnation: parent.as_ref().map_or(Incarnation(0), |it| it.incarnation),
                acks: acks.clone(),
                evidence: evidence.clone(),
            };
            let Batch { header, body } =
                opening.sign(create_fields(parent.as_ref()), &COMMITTEE, &create_key(signer));
            let message = self.decode_frame(encode_batch(&header, &body));
            options.add_messages(Kind::Opening(index), message);
            self.headers.insert(header.digest(), header.content);
        }
    }

    fn decode_acks(&mut self, honest_acks: &[&Ack], lies: &[Ack]) -> Vec<PeerMessage> {
        let acks = honest_acks.iter().copied().chain(lies);
        acks.map(|ack| self.decode_frame(encode_ack(ack)).unwrap()).collect()
    }

    fn decode_frame(&mut self, encoded: Encoded) -> Option<PeerMessage> {
        let entry = self.decoded_frames.entry(encoded.to_frame());
        entry
            .or_insert_with_key(|frame| PeerMessage::decode(frame.clone(), &COMMITTEE).ok())
            .clone()
    }
}

impl Options {
    fn add_messages(&mut self, kind: Kind, messages: impl IntoIterator<Item = PeerMessage>) {
        let messages = Vec::from_iter(messages);
        if !messages.is_empty() {
            self.inputs.push((kind, Input::Messages(messages).into()));
        }
    }

    fn add_announcement(&mut self, announcement: SignedAnnouncement) {
        let message = RecoveryMessage::Announcement(announcement);
        self.add_messages(Kind::Announcement, [PeerMessage::Recovery(message)]);
    }
}

pub(crate) fn list_acked_tips(nodes: &[Arc<Node>]) -> BTreeSet<Tip> {
    let tips = nodes.iter().flat_map(|node| &node.acks).map(|ack| ack.get_tip(CHAIN));
    tips.filter(|tip| tip.height > Height(0)).collect()
}

fn sign_announcement(incarnation: Incarnation) -> SignedAnnouncement {
    let key = create_key(incarnation.get_writer().unwrap_or(CHAIN));
    Signed::new(Announcement::new(0, CHAIN, incarnation), &COMMITTEE, &key)
}

fn create_fields(parent: Option<&Header>) -> HeaderFields {
    HeaderFields::new_child(&COMMITTEE, CHAIN, parent, Position::zeroed(COMMITTEE.size()))
}

/// The first matching ack of each incarnation of each honest node. It knows the least.
fn find_acks(nodes: &[Arc<Node>], is_matching: impl Fn(&Ack) -> bool) -> Vec<&Ack> {
    let acks = nodes.iter().flat_map(|node| &node.acks).filter(|ack| is_matching(ack));
    let mut acks: Vec<_> = acks.map(|ack| &***ack).collect();
    acks.dedup_by_key(|ack| (ack.signer(), ack.statement.version().0));
    acks
}

/// One ack of each node from `first_index` on.
pub(crate) fn sign_acks(
    first_index: usize,
    tip: Tip,
    incarnations: Vec<(NodeId, Incarnation)>,
) -> Vec<Ack> {
    let counter = tip.height.0 + incarnations.iter().map(|(_, it)| it.round()).sum::<u64>();
    let sign_ack = |liar| {
        let mut tips = vec![TipEntry::default(); COMMITTEE.size()];
        tips[CHAIN.index()].tip = tip;
        for &(chain, incarnation) in &incarnations {
            let TipEntry { tip, status } = &mut tips[chain.index()];
            status.superseded_by = Some(incarnation).filter(|&it| it > tip.incarnation);
        }
        let voters = incarnations.iter().copied().filter(|(_, it)| it.get_writer().is_none());
        let incarnations = IncarnationView(voters.collect());
        let heights = Position::zeroed(COMMITTEE.size());
        let progress = Progress::new(heights.clone(), heights);
        Ack::sign(liar, counter, incarnations, tips, progress, &COMMITTEE, &create_key(liar))
    };
    COMMITTEE.node_ids().skip(first_index).map(sign_ack).collect()
}

/// `lies` together with each subset of `honest_acks`.
fn list_ack_sets(honest_acks: &[&Ack], lies: &[Ack]) -> impl Iterator<Item = Vec<AckProof>> {
    (0..1 << honest_acks.len()).map(move |mask| {
        let chosen = honest_acks.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
        chosen.map(|(_, &ack)| ack).chain(lies).map(|ack| ack.prove_tip(CHAIN)).collect()
    })
}
