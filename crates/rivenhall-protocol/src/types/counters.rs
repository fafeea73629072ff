//! How often a replica has taken each branch of a rule that its outputs do not show.
//!
//! Counting costs one addition. The simulator fails if its seeds leave a counter at zero.

macro_rules! define_counters {
    ($($name:ident => $description:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Counter {
            $(#[doc = $description] $name,)*
        }

        impl Counter {
            pub const ALL: &[Self] = &[$(Self::$name),*];

            pub fn description(self) -> &'static str {
                match self {
                    $(Self::$name => $description,)*
                }
            }
        }
    };
}

define_counters! {
    AckExceedsWindow => "B2: no ack, above the window",
    AckLacksDependency => "B3: no ack, dependency not delivered",
    LinkRejected => "B3: batch does not continue its parent",
    DeliveryLacksDependency => "B5: no delivery, dependency not delivered",
    ChainThrottled => "C2: tick finds a chain throttled",
    AckLacksRequirement => "D5: no ack, requirement not delivered",
    DeliveryLacksRequirement => "D5: no delivery, requirement not delivered",
    AncestorRequested => "S4: ancestor of a superseded tip requested",
    AckLacksReportedTip => "S5: no ack, opening omits a reported tip",
    AckLacksToken => "O2: no ack, token not owned or number reused",
    TokensTransferred => "O3: transfer sent",
    TakeoverStarted => "O5: takeover started",
    ReopeningStarted => "O6: own chain announced again",
    BranchChanged => "O7: branch of a forked chain dropped",
    BatchesFetched => "R1: batches requested",
    CertificateFetched => "R2: certificate requested",
    FetchUnanswered => "R3: request ends without a response",
    BatchDropped => "R4: batch dropped, too far ahead",
    ForkProbed => "R1: request probes for a fork",
    RangeRebuilt => "G2: range rebuilt from shards",
    RebuildFailed => "G2: a wrong shard or proof prevents a rebuild",
    ShardsCorrected => "G2: list decoding excludes wrong shards",
    RangeUsed => "R5: range passed to the intake",
    FellBehind => "R5: node falls too far behind for pushes",
    Congested => "R6: check finds this node congested",
    BatchesPulled => "R6: announced batches requested",
    AckPulled => "R6: announced ack requested",
    FeedSubscribed => "R6: feed subscribed after a repair",
    BatchRelayed => "R6: batch relayed",
    AckRelayed => "R6: ack relayed",
}

/// The counts since the replica was created.
#[derive(Clone, Debug)]
pub struct Counters([u64; Counter::ALL.len()]);

impl Default for Counters {
    fn default() -> Self {
        Self([0; Counter::ALL.len()])
    }
}

impl Counters {
    pub fn get(&self, counter: Counter) -> u64 {
        self.0[counter as usize]
    }

    /// Returns `condition`, and increments `failures` if it is false.
    pub(crate) fn check(&mut self, condition: bool, failures: Counter) -> bool {
        self.0[failures as usize] += u64::from(!condition);
        condition
    }

    pub(crate) fn increment(&mut self, counter: Counter) {
        self.0[counter as usize] += 1;
    }
}
