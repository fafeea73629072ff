//! What the scripted peers sign. In round `r`, each signs its batch of height `r` and an ack.

use std::collections::BTreeMap;
use std::sync::Arc;

use rivenhall_protocol::*;

use super::{CatchUpRun, DELIVERY_ROUND_COUNT, INTERVAL, OWN_NODE};

pub(super) struct Script<'a> {
    run: &'a CatchUpRun,
    pub(super) committee: Arc<Committee>,
    /// By chain and height, each header and its body without the payload, which is all zeros.
    chains: Vec<Vec<(SignedHeader, Vec<u8>)>>,
    /// By height, the acks that certify it on every chain.
    quorums: BTreeMap<u64, Vec<Ack>>,
    payload: Vec<u8>,
}

pub(super) fn create_key(node: NodeId) -> SigningKey {
    SigningKey::from_seed(blake3::hash(&node.0.to_le_bytes()).into())
}

impl<'a> Script<'a> {
    pub(super) fn new(run: &'a CatchUpRun) -> Self {
        let create_member = |node| Member {
            firm: format!("firm-{node}"),
            public_key: create_key(node).public_key(),
        };
        let members = (0..run.node_count).map(NodeId).map(create_member).collect();
        let limits = Limits { range_bytes: run.range_bytes, ..Limits::default() };
        Self {
            run,
            committee: Arc::new(Committee::new(members, limits).expect("the limits are valid")),
            chains: vec![Vec::new(); run.node_count.into()],
            quorums: BTreeMap::new(),
            payload: vec![0; run.max_payload_bytes],
        }
    }

    fn create_message(&self, chain: NodeId, height: u64) -> Message<'_> {
        Message {
            producer: "load",
            producer_sequence: height,
            subject: "load",
            requires: Vec::new().into(),
            payload: &self.payload[..self.payload.len() / chain.index()],
            headers: Default::default(),
        }
    }

    fn list_delivered_heights(&self, round: u64) -> Position {
        let mut heights =
            vec![Height(round.saturating_sub(DELIVERY_ROUND_COUNT)); self.chains.len()];
        heights[OWN_NODE.index()] = Height(0);
        heights.into()
    }

    pub(super) fn sign_batches(&mut self, round: u64) {
        for chain in self.committee.node_ids().skip(1) {
            let (parent, dependencies) =
                (self.get_header(chain, round - 1), self.list_delivered_heights(round));
            let fields = HeaderFields::new_child(&self.committee, chain, parent, dependencies);
            let mut builder = BatchBuilder::default();
            builder.push(self.committee.firm_name(chain), &self.create_message(chain, round));
            let Batch { header, body } = builder.sign(fields, &self.committee, &create_key(chain));
            let prefix_bytes = body.len() - self.create_message(chain, round).payload.len();
            self.chains[chain.index()].push((header, body[..prefix_bytes].to_vec()));
        }
    }

    pub(super) fn get_header(&self, chain: NodeId, height: u64) -> Option<&Header> {
        Some(&self.chains[chain.index()].get(height.checked_sub(1)? as usize)?.0)
    }

    pub(super) fn create_batch(&self, chain: NodeId, height: u64) -> Batch {
        let (header, mut body) = self.chains[chain.index()][height as usize - 1].clone();
        body.resize(header.body_bytes as usize, 0);
        Batch { header, body: body.into() }
    }

    /// Covers the batches that have reached `signer` by `round`.
    pub(super) fn create_ack(&self, signer: NodeId, round: u64) -> Ack {
        self.sign_ack(signer, round, |chain| {
            let delay = self.run.get_round_trip(chain, signer) / 2;
            round.saturating_sub(delay.div_duration_f64(INTERVAL).ceil() as u64)
        })
    }

    fn sign_ack(&self, signer: NodeId, round: u64, get_height: impl Fn(NodeId) -> u64) -> Ack {
        let get_tip = |chain| self.get_header(chain, get_height(chain)).map(Header::tip);
        let tips = self.committee.node_ids().map(|it| get_tip(it).unwrap_or_default());
        let delivered = self.list_delivered_heights(round);
        let progress = Progress::new(delivered, self.list_delivered_heights(0));
        let key = create_key(signer);
        Ack::sign(signer, round, IncarnationView::default(), tips, progress, &self.committee, &key)
    }

    pub(super) fn create_certificate(
        &mut self,
        chain: NodeId,
        first: u64,
        last: u64,
    ) -> Certificate {
        if !self.quorums.contains_key(&last) {
            let signers = self.committee.node_ids().skip(1).take(self.committee.quorum());
            let acks = signers.map(|signer| self.sign_ack(signer, last, |_| last)).collect();
            self.quorums.insert(last, acks);
        }
        Certificate {
            headers: (first..=last).filter_map(|it| self.get_header(chain, it).cloned()).collect(),
            acks: self.quorums[&last].iter().map(|ack| ack.prove_tip(chain)).collect(),
        }
    }

    /// The first and last height of the range, if it is closed.
    pub(super) fn find_range(&self, id: RangeId) -> Option<(u64, u64)> {
        let batches = &self.chains[id.chain.index()];
        let last = batches.partition_point(|it| it.0.range.number <= id.number) as u64;
        let position = self.get_header(id.chain, last)?.range;
        (position.is_last && position.number == id.number)
            .then(|| (position.get_first_height(Height(last)).0, last))
    }

    /// Panics unless the range is closed.
    pub(super) fn create_batches(&self, id: RangeId) -> Vec<Batch> {
        let (first, last) = self.find_range(id).expect("the range is closed");
        (first..=last).map(|height| self.create_batch(id.chain, height)).collect()
    }
}
