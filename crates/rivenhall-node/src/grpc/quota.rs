//! The node-wide limits on what clients hold, and each client's and call's share of them.
//!
//! A share is a dynamic threshold (see `journal/decisions/client-backpressure.md`): a client may
//! hold as much as it leaves free, and a call as much as it leaves to its client. One client
//! therefore gets at most half of a quota and one call a third, and some of it always remains for a
//! light user.
//!
//! A client is all connections with one name. Of the concurrent reads it gets a third, and its
//! subscriptions get another third of the disk reads. If its flood saturates the node's peer links,
//! other clients' messages still queue behind those that it has in flight.
//!
//! | Quota | Beyond the share |
//! |---|---|
//! | Messages without a receipt | The stream pauses, or gets `OVERLOADED` |
//! | Unread requests | `OVERLOADED` or `RESOURCE_EXHAUSTED` |
//! | Responses that are unread for 250 ms; open calls | `RESOURCE_EXHAUSTED` |
//! | Open sessions | `OVERLOADED` |
//! | Reads of the log | The call waits |
//! | Reads of the archive | `UNAVAILABLE` after 10 s |

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rivenhall_api::MAX_REQUEST_BYTES;
use rivenhall_protocol::{ClientId, MemoryScale};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::filter_budget::FilterBudget;

/// A client may hold this many connections for each that it leaves free: 3,584 of 4,096. A half
/// would not fit an application with a connection for each of 3,000 producers and subscriptions.
const CONNECTIONS_PER_FREE_CONNECTION: usize = 7;

/// Four for each connection. An open call takes a few KiB.
const MAX_CALLS: usize = 16_384;

/// Of all PublishSessions calls. An open session takes about 5 KiB.
const MAX_SESSIONS: usize = 32_768;

/// Requests that have arrived and wait for their call. One client can fill 11 stream windows.
const MAX_UNREAD_BYTES: usize = 96 << 20;

/// Messages that are read and have no receipt. Those in a batch count with an eighth, so one stream's
/// third is 100 MB/s for 2.7 s.
const MAX_UNRESOLVED_BYTES: usize = 96 << 20;

/// Responses that their clients do not read.
const MAX_STALLED_BYTES: usize = 48 << 20;

/// Responses that are being built or sent. Those take milliseconds, so a call waits for its turn.
const MAX_ACTIVE_BYTES: usize = 48 << 20;

/// Reads of the log that run or wait to be sent. Each takes a thread and the memory of a response.
const MAX_LOG_READS: usize = 12;

/// The same for the archive, whose reads can take minutes and therefore hold nothing else.
const MAX_ARCHIVE_READS: usize = 24;

/// The unread, unresolved, stalled and active bytes. A call's third of the first three fits any
/// request or response; a larger response takes a whole share of the last.
pub(super) fn compute_byte_limits(scale: MemoryScale) -> [usize; 4] {
    let [unread, unresolved, stalled] = [MAX_UNREAD_BYTES, MAX_UNRESOLVED_BYTES, MAX_STALLED_BYTES]
        .map(|size_bytes| scale.apply(size_bytes).max(3 * MAX_REQUEST_BYTES));
    [unread, unresolved, stalled, scale.apply(MAX_ACTIVE_BYTES)]
}

/// A quota as the node, a client or a call sees it.
#[derive(Clone)]
pub(super) struct Account {
    capacity: usize,
    /// The usage of the node and then, as far as this account goes, of the client and the call.
    usages: Arc<[Arc<AtomicUsize>]>,
}

impl Account {
    fn new(capacity: usize) -> Self {
        Self { capacity, usages: [Arc::default()].into() }
    }

    pub(super) fn open_subaccount(&self) -> Self {
        let usages = self.usages.iter().cloned().chain([Arc::default()]).collect();
        Self { capacity: self.capacity, usages }
    }

    /// Adds before it checks, so that concurrent callers cannot both take the last space.
    pub(super) fn try_charge(&self, amount: usize) -> Option<Charge> {
        let usages = self.usages.iter().map(|usage| usage.fetch_add(amount, Relaxed) + amount);
        let has_capacity = usages.sum::<usize>() <= self.capacity;
        let charge = Charge { account: self.clone(), amount };
        has_capacity.then_some(charge)
    }
}

/// Returns its amount when it is dropped.
pub(super) struct Charge {
    account: Account,
    amount: usize,
}

impl Charge {
    /// Corrects an estimate, even beyond the quota.
    pub(super) fn set_amount(&mut self, amount: usize) {
        let change = amount.wrapping_sub(std::mem::replace(&mut self.amount, amount));
        for usage in &*self.account.usages {
            usage.fetch_add(change, Relaxed);
        }
    }

    /// Moves all but `amount` into the returned charge.
    pub(super) fn split_off(&mut self, amount: usize) -> Self {
        let excess = self.amount.saturating_sub(amount);
        self.amount -= excess;
        Self { account: self.account.clone(), amount: excess }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set_amount(0);
    }
}

/// A quota for which calls wait in order, as one client sees it. The client gets at most a third.
pub(super) struct Pool {
    client_capacity: usize,
    client: Arc<Semaphore>,
    node: Arc<Semaphore>,
}

impl Pool {
    fn new(capacity: usize) -> Self {
        let (client_capacity, node) = (capacity / 3, Semaphore::new(capacity).into());
        Self { client_capacity, client: Semaphore::new(client_capacity).into(), node }
    }

    fn open_share(&self) -> Self {
        let Self { client_capacity, ref node, .. } = *self;
        Self { client_capacity, client: Semaphore::new(client_capacity).into(), node: node.clone() }
    }

    /// A client queues for its own share first, so few of its calls are ahead of another's.
    pub(super) async fn acquire(&self, amount: usize) -> Permit {
        let count = amount.min(self.client_capacity) as u32;
        let client_permit = self.client.clone().acquire_many_owned(count).await;
        let node_permit = self.node.clone().acquire_many_owned(count).await;
        Permit([client_permit, node_permit].map(|permit| permit.expect("it is never closed")))
    }
}

pub(super) struct Permit([OwnedSemaphorePermit; 2]);

impl Permit {
    pub(super) fn shrink_to(&mut self, amount: usize) {
        for permit in &mut self.0 {
            drop(permit.split(permit.num_permits().saturating_sub(amount)));
        }
    }
}

/// A client has one for its subscriptions and one for its other calls, so that no receipt or status
/// waits behind subscriptions that the client does not read.
pub(super) struct ResponseShare {
    pub(super) active_bytes: Pool,
    pub(super) log_reads: Pool,
}

pub(super) struct NodeQuotas {
    /// Both are in the order of the fields of [`ClientQuotas`].
    accounts: [Account; 6],
    pools: [Pool; 3],
    name_hasher: RandomState,
    clients: Mutex<HashMap<ClientId, Weak<ClientQuotas>>>,
}

/// Shared by all connections with one client name.
pub(super) struct ClientQuotas {
    pub(super) id: ClientId,
    connections: Account,
    pub(super) calls: Account,
    pub(super) sessions: Account,
    pub(super) unread_bytes: Account,
    pub(super) unresolved_bytes: Account,
    pub(super) stalled_bytes: Account,
    pub(super) subscription_share: ResponseShare,
    pub(super) other_share: ResponseShare,
    pub(super) archive_reads: Pool,
    pub(super) filter_budget: FilterBudget,
    /// Filtered subscriptions queue here first, so that at most two are ahead of another read.
    pub(super) filtered_reads: Semaphore,
}

impl ClientQuotas {
    /// A client's first connection may take the node's last one.
    pub(super) fn try_charge_connection(&self) -> Option<Charge> {
        let Account { capacity, usages } = &self.connections;
        let [node_count, client_count] = [0, 1].map(|level| usages[level].fetch_add(1, Relaxed));
        let charge = Charge { account: self.connections.clone(), amount: 1 };
        let free_count = capacity.checked_sub(node_count + 1)?;
        (client_count <= CONNECTIONS_PER_FREE_CONNECTION * free_count).then_some(charge)
    }
}

impl NodeQuotas {
    pub(super) fn new(max_connections: usize, scale: MemoryScale) -> Self {
        let [unread, unresolved, stalled, active] = compute_byte_limits(scale);
        Self {
            accounts: [max_connections, MAX_CALLS, MAX_SESSIONS, unread, unresolved, stalled]
                .map(Account::new),
            pools: [active, MAX_LOG_READS, MAX_ARCHIVE_READS].map(Pool::new),
            name_hasher: RandomState::new(),
            clients: Mutex::default(),
        }
    }

    pub(super) fn get_client(&self, name: &str) -> Arc<ClientQuotas> {
        let id = ClientId(self.name_hasher.hash_one(name));
        let mut clients = self.clients.lock();
        if let Some(client) = clients.get(&id).and_then(Weak::upgrade) {
            return client;
        }
        let [connections, calls, sessions, unread_bytes, unresolved_bytes, stalled_bytes] =
            self.accounts.each_ref().map(Account::open_subaccount);
        let [active_bytes, log_reads, archive_reads] = &self.pools;
        let open_share = || ResponseShare {
            active_bytes: active_bytes.open_share(),
            log_reads: log_reads.open_share(),
        };
        let client = Arc::new(ClientQuotas {
            id,
            connections,
            calls,
            sessions,
            unread_bytes,
            unresolved_bytes,
            stalled_bytes,
            subscription_share: open_share(),
            other_share: open_share(),
            archive_reads: archive_reads.open_share(),
            filter_budget: FilterBudget::new(),
            filtered_reads: Semaphore::new(2),
        });
        clients.retain(|_, client| client.strong_count() > 0);
        clients.insert(id, Arc::downgrade(&client));
        client
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill_call(client: &Account, amount: usize) -> Vec<Charge> {
        let call = client.open_subaccount();
        std::iter::from_fn(|| call.try_charge(amount)).collect()
    }

    #[test]
    fn flooding_client_leaves_space_for_other_clients_and_its_own_light_calls() {
        let node = Account::new(9_000);
        let [flooder, other] = [(); 2].map(|()| node.open_subaccount());
        assert_eq!(fill_call(&flooder, 100).len(), 30);
        let flood: Vec<_> = (0..4096).flat_map(|_| fill_call(&flooder, 100)).collect();
        assert_eq!(flood.len(), 44);
        assert_eq!(fill_call(&other, 100).len(), 15);
        assert_eq!(fill_call(&flooder, 1).len(), 66);
        drop(flood);
        assert_eq!(node.usages[0].load(Relaxed), 0);
    }

    #[test]
    fn clients_that_leak_connections_leave_some_for_others() {
        let quotas = NodeQuotas::new(4096, MemoryScale::default());
        let charges = ["a", "b", "c", "d", "e", "f"].map(|name| {
            let client = quotas.get_client(name);
            Vec::from_iter(std::iter::from_fn(|| client.try_charge_connection()))
        });
        assert_eq!(charges.each_ref().map(Vec::len), [3584, 448, 56, 7, 1, 0]);
    }

    #[tokio::test]
    async fn subscriptions_take_nothing_of_the_share_of_their_clients_other_calls() {
        let client = NodeQuotas::new(1, MemoryScale::default()).get_client("application");
        let mut permits = Vec::new();
        for share in [&client.subscription_share, &client.other_share] {
            for pool in [&share.active_bytes, &share.log_reads] {
                permits.push(futures::FutureExt::now_or_never(pool.acquire(usize::MAX)).unwrap());
            }
        }
    }

    #[test]
    fn any_number_of_clients_stays_within_the_capacity() {
        let node = Account::new(9_000);
        let floods = (0..4096).flat_map(|_| fill_call(&node.open_subaccount(), 100));
        assert_eq!(Vec::from_iter(floods).len(), 88);
    }
}
