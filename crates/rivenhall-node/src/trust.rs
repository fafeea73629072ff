//! Whom a node connects to and accepts. A reload replaces all of it at once, and every open
//! connection is then verified again.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rivenhall_protocol::{Committee, NodeId};
use rustls::pki_types::CertificateDer;
use tokio::sync::watch;

use crate::certificate::get_expiry_time;
use crate::client_certificates::ClientCertificates;
use crate::grpc::ClientTls;
use crate::peer::PeerTls;
use crate::permissions::ClientName;

/// Timers do not follow a step of the wall clock, which decides about expiry.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub(crate) struct Trust {
    pub(crate) peer_tls: PeerTls,
    pub(crate) client_tls: Arc<ClientTls>,
    pub(crate) own_chain: Vec<CertificateDer<'static>>,
    /// The expiry of `own_chain`.
    pub(crate) expires_at: SystemTime,
}

#[derive(Clone)]
pub(crate) struct SharedTrust {
    current: watch::Sender<Arc<Trust>>,
    pub(crate) client_certificates: Arc<ClientCertificates>,
}

impl SharedTrust {
    pub(crate) fn new(trust: Trust) -> Self {
        Self { current: watch::Sender::new(trust.into()), client_certificates: Arc::default() }
    }

    pub(crate) fn list_client_expiries(&self) -> Vec<(ClientName, SystemTime)> {
        self.client_certificates.collect_expiries(&self.get_current().client_tls.clients)
    }

    pub(crate) fn get_current(&self) -> Arc<Trust> {
        self.current.borrow().clone()
    }

    pub(crate) fn replace(&self, mut trust: Trust) {
        self.current.send_modify(|current| {
            let (committee, entered_epoch) = current.peer_tls.get_membership();
            trust.peer_tls = trust.peer_tls.with_membership(committee, entered_epoch);
            *current = trust.into();
        });
    }

    /// M11: trusts the nodes that `committee` has added, and no longer those that `entered_epoch` lacks.
    pub(crate) fn handle_committee(&self, committee: &Arc<Committee>, entered_epoch: u64) {
        self.current.send_modify(|current| {
            let peer_tls = current.peer_tls.with_membership(committee, entered_epoch);
            *current = Trust { peer_tls, ..Trust::clone(current) }.into();
        });
    }

    /// Returns once the node trusts a peer with this ID, or has ever done so.
    pub(crate) async fn wait_for_node(&self, node: NodeId) {
        let _ = self
            .current
            .subscribe()
            .wait_for(|trust| trust.peer_tls.get_membership().0.contains(node))
            .await;
    }

    /// Runs `verify` now, after each reload and when `chain` expires, and returns its first error.
    pub(crate) async fn wait_until_invalid<E>(
        &self,
        chain: &[CertificateDer<'_>],
        verify: impl Fn(&Trust) -> Result<(), E>,
    ) -> E {
        let mut reloads = self.current.subscribe();
        // RFC 5280 includes the second `notAfter` in the validity period.
        let invalid_at = get_expiry_time(chain).ok().map(|time| time + Duration::from_secs(1));
        loop {
            let time_left = invalid_at.and_then(|time| time.duration_since(SystemTime::now()).ok());
            if let Err(error) = verify(&self.get_current()) {
                return error;
            }
            let delay = time_left.unwrap_or(Duration::MAX).min(CLOCK_CHECK_INTERVAL);
            let _ = tokio::time::timeout(delay, reloads.changed()).await;
        }
    }

    /// Returns once the node's own certificate differs from that in `previous`.
    pub(crate) async fn wait_for_renewal(&self, previous: &Trust) {
        let _ =
            self.current.subscribe().wait_for(|trust| trust.own_chain != previous.own_chain).await;
    }
}
