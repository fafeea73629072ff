//! Whether a chain's batches are pushed to this node, or pulled by it.
//!
//! Pushing has the lowest latency, but a node that is far behind has no room for the newest
//! batches. It unsubscribes before it has to drop any, receives what is already on its way, and
//! then requests the rest at its own pace.

use std::time::Duration;

use super::route::get_failure_timeout;
use crate::replica::fetch::View;
use crate::types::ids::{Height, NodeId};

/// A node subscribes again once it trails its peers' deliveries by less than this. That is above
/// the longest round trip, so pulling can get there, and the reorder buffer covers the remainder.
const MAX_RESUME_LAG: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Mode {
    #[default]
    Pushed,
    /// Unsubscribed. The last queued batch so far arrived at `received_at`.
    Draining { received_at: Duration },
    /// Peers had delivered `target` at `started_at`.
    Pulled { target: Height, started_at: Duration },
    /// Subscribed again, but still expected to be behind.
    Resuming { ends_at: Duration },
}

impl Mode {
    pub(super) fn is_subscribed(self) -> bool {
        matches!(self, Self::Pushed | Self::Resuming { .. })
    }

    pub(super) fn is_pulled(self) -> bool {
        matches!(self, Self::Pulled { .. })
    }

    pub(super) fn handle_pushed_batch(&mut self, now: Duration) {
        if let Self::Draining { received_at } = self {
            *received_at = now;
        }
    }

    pub(super) fn advance(&mut self, chain: NodeId, view: View) {
        let (committee, now) = (view.state.committee(), view.now);
        let stored_height = view.state.get_chain(chain).stored_height();
        // R3: one of f + 1 claims is honest.
        let claims = view.tally.get_claims(chain).delivered.iter().copied();
        let mut higher_claims = Vec::from_iter(claims.filter(|&claim| claim > stored_height));
        let proven_height = (higher_claims.len().checked_sub(committee.max_faulty() + 1))
            .map_or(stored_height, |index| *higher_claims.select_nth_unstable(index).1);
        let missing_count = proven_height.count_above(stored_height);
        // B2: new batches are up to a window above the delivered ones, and the buffer spans two.
        let lacks_room = missing_count > committee.limits().window_batches
            || (missing_count > 0 && view.is_congested && view.intake.is_half_full(chain));
        let next_round = Self::Pulled { target: proven_height, started_at: now };
        *self = match *self {
            Self::Pushed | Self::Resuming { .. } if lacks_room => {
                Self::Draining { received_at: now }
            }
            Self::Resuming { ends_at } if now >= ends_at => Self::Pushed,
            Self::Draining { received_at }
                if !view.is_congested || now >= received_at + get_failure_timeout(view) =>
            {
                next_round
            }
            Self::Pulled { target, started_at } if stored_height >= target.min(proven_height) => {
                if lacks_room || now >= started_at + MAX_RESUME_LAG {
                    next_round
                } else {
                    Self::Resuming { ends_at: now + MAX_RESUME_LAG }
                }
            }
            unchanged => unchanged,
        };
    }
}
