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
    ForkProbed => "R1: request probes for a fork",
    RangeRebuilt => "G2: range rebuilt from shards",
    RebuildFailed => "G2: decoding exposes a liar",
    RangeUsed => "R5: range passed to the intake",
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

    pub(crate) fn increment(&mut self, counter: Counter) {
        self.0[counter as usize] += 1;
    }
}
