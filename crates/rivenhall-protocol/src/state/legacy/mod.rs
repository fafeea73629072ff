//! The history of the releases without tokens, and its end (U1 to U4).
//!
//! Two chains of a firm may hold *legacy* batches with the same number. A node therefore links their
//! copies when it delivers them (D3), however long after the upgrade that is. A new committee runs none
//! of this.
//!
//! **U1.** A header without a kind is a *legacy* one. No node signs one any more, none follows a
//! newer header, and a committee with `format = 3` has none. Its sender has signed it, even if its
//! incarnation names a writer. Legacy batches use no token and move none. A chain's *cut* is its
//! first newer batch, or its closing batch (O7).
//!
//! **U2.** No token has an owner until the cuts of all its firm's chains are delivered. The firm's
//! first chain then owns the producers of the legacy batches. A node signs its cut at its start,
//! and a sibling takes over a chain that has none and has not advanced for 2 s.
//!
//! **U3.** A node acks a legacy batch only if no message reuses a number of its causal past, or
//! differs from one that the node has acked or delivered under that number. A node that recovers or
//! enters an epoch must cover its peers' tips, and is exempt from the second condition. So until
//! the firm's cuts it counts as faulty for P6.
//!
//! **U4.** A node acks a legacy batch only up to a window above what it had stored at its upgrade,
//! unless it is exempt likewise or `f+1` nodes have acked that batch.
//!
//! **D3.** Concurrent legacy messages with equal fingerprints are linked at delivery, so their
//! fingerprints stay until every sibling's chain depends on them or has its cut. A subscription
//! skips a message if its cursor covers a linked one, and shows both of two contents. A node serves
//! a cursor only after delivering all of it, unless it is short of space and the read has no
//! `until`. It then stops before a message of which the rest of that cursor may cover a copy.
//!
//! Two other rules have an exception for such history. Under B2, a superseded batch is exempt from
//! the window's bytes if it is at most a window's batches above what the node had stored at its
//! upgrade, or if `f+1` nodes have acked it. Under B9, a batch is confirmed only after its legacy
//! copies, and the log of a release without confirmations counts as confirmed. A seal counts as a
//! cut.

mod checkpoint;
pub(crate) mod copies;
mod cut;
pub(crate) mod redelivery;
mod search;

pub(crate) use self::cut::{compute_copy_horizon, precedes_cut};
pub(super) use self::search::CopyValidationCache;
