//! O3: requests the tokens that this node's sessions lack, and transfers those that siblings request.
//!
//! Requests are not durable, and any may reach a chain that no longer owns the token. So they repeat.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::state::DurableState;
use crate::types::batch::VerifiedBatch;
use crate::types::ids::{Height, NodeId};
use crate::types::token::{Token, TokenChanges};

/// Above the time that a transfer takes between the most distant regions.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// A need outlasts the refusal of its session, so that the client's retries add up to a takeover.
const NEED_DURATION: Duration = Duration::from_secs(4);
/// R4: by sibling.
const MAX_REQUEST_COUNT: usize = 1 << 16;

#[derive(Clone, Copy, Debug)]
struct Need {
    expires_at: Duration,
    request_at: Duration,
}

/// O3: a stopping node transfers all its tokens, which saves its siblings a takeover.
#[derive(Clone, Copy, Debug)]
pub(super) enum Drain {
    Due { recipient: NodeId },
    Sent(Height),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Transfers {
    needs: BTreeMap<Token, Need>,
    /// By requester, each token with the time of its first request and its expiry.
    requests: BTreeMap<NodeId, BTreeMap<Token, (Duration, Duration)>>,
    /// `None` unless a control batch may be due.
    check_at: Option<Duration>,
}

impl Transfers {
    pub(super) fn get_timeout(&self) -> Option<Duration> {
        self.check_at
    }

    /// An owner or a request has changed.
    pub(super) fn schedule_check(&mut self) {
        if !self.needs.is_empty() || !self.requests.is_empty() {
            self.check_at = Some(Duration::ZERO);
        }
    }

    pub(super) fn insert_need(&mut self, now: Duration, token: Token) {
        let need = self.needs.entry(token).or_insert(Need { expires_at: now, request_at: now });
        need.expires_at = now + NEED_DURATION;
        self.check_at = Some(self.check_at.unwrap_or(Duration::MAX).min(need.request_at));
    }

    /// A request needs no certificate, which saves its sender a round trip.
    pub(super) fn handle_batch(
        &mut self,
        now: Duration,
        batch: &VerifiedBatch,
        state: &DurableState,
    ) {
        let (sender, height) = (batch.header().sender, batch.header().height);
        let Some(changes) = &batch.token_changes else { return };
        if state.committee().list_siblings(state.node()).any(|it| it == sender)
            && height > state.get_chain(sender).delivered_height()
        {
            let requests = self.requests.entry(sender).or_default();
            let tokens = changes.requests.iter().filter(|&&token| token != Token::All);
            for &token in tokens.take(MAX_REQUEST_COUNT.saturating_sub(requests.len())) {
                requests.entry(token).or_insert((now, now)).1 = now + 2 * REQUEST_INTERVAL;
            }
            self.schedule_check();
        }
    }

    /// O5: the siblings that own a token which this node needs, each with one such token.
    pub(super) fn list_awaited_owners(
        &self,
        now: Duration,
        state: &DurableState,
    ) -> BTreeMap<NodeId, Token> {
        let tokens = self.needs.iter().filter(|(_, need)| now < need.expires_at);
        tokens
            .filter_map(|(&it, _)| Some((state.find_owner(it)?, it)))
            .filter(|&(owner, _)| owner != state.node())
            .collect()
    }

    /// The next control batch. Call it after a draft, so that a token is used before it moves on.
    pub(super) fn take_changes(
        &mut self,
        now: Duration,
        state: &DurableState,
    ) -> Option<TokenChanges> {
        self.check_at.take_if(|time| *time <= now)?;
        let (node, position) = (state.node(), state.delivered_position());
        let is_owned = |token| state.owns_token(node, token, position);
        let is_expired = |token: Token| token.is_expired(state.producer_expiry_unix_ms());
        self.needs.retain(|&token, need| now < need.expires_at && !is_owned(token));
        self.requests.retain(|&requester, requests| {
            requests.retain(|&token, (_, expires_at)| now < *expires_at && !is_expired(token));
            !requests.is_empty() && state.committee().is_voter(requester)
        });
        let mut changes = TokenChanges::default();
        let mut queue = Vec::from_iter(self.requests.iter().flat_map(|(&requester, requests)| {
            let owned = requests.iter().filter(|(token, _)| is_owned(**token));
            owned.map(move |(&token, &(requested_at, _))| (requested_at, token, requester))
        }));
        queue.sort_unstable();
        for (_, token, requester) in queue {
            if changes.count_entries() < TokenChanges::MAX_ENTRY_COUNT
                && !changes.transfers.contains_key(&token)
            {
                changes.transfers.insert(token, requester);
                self.requests.get_mut(&requester).and_then(|requests| requests.remove(&token));
            }
        }
        let capacity = TokenChanges::MAX_ENTRY_COUNT - changes.count_entries();
        for (&token, need) in
            self.needs.iter_mut().filter(|it| now >= it.1.request_at).take(capacity)
        {
            changes.requests.insert(token);
            need.request_at = now + REQUEST_INTERVAL;
        }
        let is_full = changes.count_entries() == TokenChanges::MAX_ENTRY_COUNT;
        self.check_at =
            self.needs.values().map(|it| it.request_at).chain(is_full.then_some(now)).min();
        (changes.count_entries() > 0).then_some(changes)
    }
}
