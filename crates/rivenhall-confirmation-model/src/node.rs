//! One honest node: its disk, and the acks that it has signed on any disk.

pub(crate) const MAX_LOSS_COUNT: usize = 3;
pub(crate) const LOSS_BITS: IncarnationView = (1 << MAX_LOSS_COUNT) - 1;
pub(crate) const ANNOUNCEMENT: IncarnationView = 1 << MAX_LOSS_COUNT;

/// The announcements that an ack names: one bit per disk loss, and [`ANNOUNCEMENT`] for the writer's.
pub(crate) type IncarnationView = u8;

/// The values of [`IncarnationView`] under which a node has signed a usable ack of one kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct IncarnationViewSet(u16);

impl IncarnationViewSet {
    pub(crate) const ALL: Self = Self(u16::MAX);

    pub(crate) fn from_member(incarnation_view: IncarnationView) -> Self {
        Self(1 << incarnation_view)
    }

    pub(crate) fn from_predicate(is_member: impl Fn(IncarnationView) -> bool) -> Self {
        Self((0..16).filter(|&it| is_member(it)).map(|it| 1 << it).sum())
    }

    pub(crate) fn contains(self, incarnation_view: IncarnationView) -> bool {
        self.0 >> incarnation_view & 1 == 1
    }

    pub(crate) fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub(crate) fn insert_if(&mut self, condition: bool, other: Self) {
        self.0 |= if condition { other.0 } else { 0 };
    }

    pub(crate) fn clear_if(&mut self, condition: bool) {
        self.0 = if condition { 0 } else { self.0 };
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Tip {
    #[default]
    Empty,
    X,
    Y,
    Opening,
}

/// S4: what covers the replies. The liars' replies can cause any adoption that the honest ones permit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Adoption {
    Empty,
    X,
    Y,
    Opening,
    Evidence,
    /// The recovering node has delivered X.
    Delivery,
}

impl Adoption {
    pub(crate) const ALL: [Self; 6] =
        [Self::Empty, Self::X, Self::Y, Self::Opening, Self::Evidence, Self::Delivery];
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Phase {
    #[default]
    Settled,
    /// S3, S4: the node signs no ack.
    Recovering,
    /// S5: the node acks, but does not publish.
    Unsettled(Adoption),
}

/// What a disk has of the takeover before X and Y. Its handover and the opening that follows count as
/// one batch, which any node may deliver at any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum EarlierTakeover {
    #[default]
    Unknown,
    Announced,
    Delivered,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Node {
    pub(crate) phase: Phase,
    pub(crate) tip: Tip,
    pub(crate) incarnation_view: IncarnationView,
    pub(crate) has_evidence: bool,
    /// O7: whether the evidence is from the last recovery, so that the tip may omit a vote.
    pub(crate) has_adopted_evidence: bool,
    /// O7: whether the node has dropped its acked branch, and not acked the handover since.
    pub(crate) has_changed_branch: bool,
    pub(crate) earlier_takeover: EarlierTakeover,
    /// S7: whether the node is unsettled, and S4 has not delivered the earlier takeover.
    pub(crate) has_recovered_before_takeover: bool,
    /// Whether the present disk has X and its certificate.
    pub(crate) is_holder: bool,
    /// S7: whether this incarnation has signed an ack that is settled, ineligible and without X.
    pub(crate) has_bounding_ack: bool,
    /// S7: whether the last incarnation that completed S4, before the present one, has signed one.
    pub(crate) has_old_bound: bool,
    /// Like those two, for a settled ack that names the earlier takeover's announcement above its tip.
    pub(crate) has_superseded_ack: bool,
    pub(crate) has_old_superseded_ack: bool,
    /// S8: whether the node waits for its peers' replies after a crash.
    pub(crate) is_starting: bool,

    // The remaining fields survive a disk loss, because they describe what has left the node.
    pub(crate) has_shown: bool,
    /// S8: whether a reply to the starting node lacks X.
    pub(crate) has_replied_without_x: bool,
    pub(crate) x_votes: IncarnationViewSet,
    pub(crate) y_votes: IncarnationViewSet,
    pub(crate) opening_votes: IncarnationViewSet,
    /// Acks that the opening may carry.
    pub(crate) opening_reports: IncarnationViewSet,
    /// B9: acks that report the delivery of X.
    pub(crate) reports: IncarnationViewSet,
    /// B10: those of them that name neither a fork nor the announcement.
    pub(crate) eligible_reports: IncarnationViewSet,
    /// S4: by disk loss and [`Adoption`], the replies that permit that adoption.
    pub(crate) replies: [[IncarnationViewSet; 6]; MAX_LOSS_COUNT],
    /// S4: by disk loss, the replies that do not report the delivery of the earlier takeover.
    pub(crate) replies_before_takeover: [IncarnationViewSet; MAX_LOSS_COUNT],
    /// B9: by disk loss, the replies that report the delivery of X.
    pub(crate) reporting_replies: [IncarnationViewSet; MAX_LOSS_COUNT],
    /// S7: by disk loss, the exact incarnation view of each reply that does not report X.
    pub(crate) denials: [IncarnationViewSet; MAX_LOSS_COUNT],
}

impl Node {
    pub(crate) fn erase_disk(&mut self) {
        (self.phase, self.tip, self.incarnation_view) = (Phase::Settled, Tip::Empty, 0);
        (self.has_evidence, self.has_adopted_evidence) = (false, false);
        (self.is_holder, self.has_changed_branch) = (false, false);
        self.earlier_takeover = EarlierTakeover::Unknown;
        (self.has_recovered_before_takeover, self.is_starting) = (false, false);
        (self.has_superseded_ack, self.has_old_superseded_ack) = (false, false);
        (self.has_bounding_ack, self.has_old_bound) = (false, false);
    }

    /// B4, B5
    pub(crate) fn deliver_x(&mut self) {
        self.is_holder = true;
        if self.tip != Tip::Opening {
            self.tip = Tip::X;
        }
    }

    /// S4: whether `adoption` covers the present ack of this node.
    pub(crate) fn permits_adoption(&self, adoption: Adoption, is_forked: bool) -> bool {
        let covers_tip = |tip| !is_forked && [Tip::Empty, tip].contains(&self.tip);
        match adoption {
            Adoption::Delivery => true,
            _ if self.is_holder => false,
            Adoption::Evidence => true,
            Adoption::Opening => !is_forked,
            Adoption::Empty => covers_tip(Tip::Empty),
            Adoption::X => covers_tip(Tip::X),
            Adoption::Y => covers_tip(Tip::Y),
        }
    }

    pub(crate) fn adopt_replies(&mut self, adoption: Adoption, incarnation_view: IncarnationView) {
        (self.phase, self.incarnation_view) = (Phase::Unsettled(adoption), incarnation_view);
        self.has_evidence = adoption == Adoption::Evidence;
        self.has_adopted_evidence = self.has_evidence;
        self.tip = match adoption {
            Adoption::Empty | Adoption::Evidence => Tip::Empty,
            Adoption::X | Adoption::Delivery => Tip::X,
            Adoption::Y => Tip::Y,
            Adoption::Opening => Tip::Opening,
        };
    }
}
