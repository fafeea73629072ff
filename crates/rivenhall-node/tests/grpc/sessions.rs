//! Many producers in one PublishSessions call.

use std::collections::BTreeMap;

use futures::channel::mpsc;
use rivenhall_api::GrpcClient;
use rivenhall_api::proto::publish_response::Result as PublishResult;
use rivenhall_api::proto::session_response::Result as SessionResult;
use rivenhall_api::proto::{
    PublishRequest, Receipt, Refusal, RefusalReason, SessionRequest, SessionResponse,
};
use rivenhall_node::testing::{assert_contains, run_with_timeout};
use tonic::{Code, Status, Streaming};

use crate::cluster::start_quorum;
use crate::streams::{create_id, create_request, prepare_large_certificates, publish_all};

struct SessionsCall {
    requests: mpsc::UnboundedSender<SessionRequest>,
    responses: Streaming<SessionResponse>,
    sessions: BTreeMap<u64, SessionRecord>,
}

#[derive(Default)]
struct SessionRecord {
    receipts: Vec<Receipt>,
    refusal: Option<Refusal>,
    error_code: Option<Code>,
}

impl SessionsCall {
    async fn open(client: &GrpcClient) -> Self {
        // Bounded by the requests that a test sends.
        let (requests, receiver) = mpsc::unbounded();
        let responses = client.clone().publish_sessions(receiver).await.unwrap().into_inner();
        Self { requests, responses, sessions: BTreeMap::new() }
    }

    /// The first request of `session` opens it, and `None` closes it.
    fn send_request(&mut self, session: u64, request: impl Into<Option<PublishRequest>>) {
        let opens_session = !self.sessions.contains_key(&session);
        self.sessions.entry(session).or_default();
        let request = SessionRequest { session, opens_session, request: request.into() };
        self.requests.unbounded_send(request).unwrap();
    }

    /// Returns false at the end of the call.
    async fn read_response(&mut self) -> Result<bool, Status> {
        let Some(response) = run_with_timeout(self.responses.message()).await? else {
            return Ok(false);
        };
        let Some(result) = response.result else { return Ok(true) };
        let record = self.sessions.get_mut(&response.session).unwrap();
        match result {
            SessionResult::Error(error) => record.error_code = Some(error.code.into()),
            SessionResult::Response(response) => match response.result.unwrap() {
                PublishResult::Certified(batch) => record.receipts.extend(batch.receipts),
                PublishResult::Refused(refusal) => {
                    assert!(record.refusal.replace(refusal).is_none())
                }
            },
        }
        Ok(true)
    }

    async fn read_until(&mut self, session: u64, condition: impl Fn(&SessionRecord) -> bool) {
        while !condition(&self.sessions[&session]) {
            assert!(self.read_response().await.unwrap());
        }
    }

    async fn finish(&mut self) -> Result<(), Status> {
        self.requests.close_channel();
        while self.read_response().await? {}
        Ok(())
    }

    fn list_numbers(&self, session: u64) -> Vec<u64> {
        self.sessions[&session].receipts.iter().map(|it| it.producer_sequence).collect()
    }

    fn get_refusal(&self, session: u64) -> Option<(RefusalReason, u64)> {
        let refusal = self.sessions[&session].refusal.as_ref();
        refusal.map(|it| (it.reason(), it.first_producer_sequence))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_session_has_its_own_receipts_refusal_and_error() {
    let (_cluster, client) = start_quorum().await;
    publish_all(&client, [create_request("retry", 1..=2)]).await.assert_certified(1..=2);
    let large = prepare_large_certificates(&client, "audit", 2..=200).await;
    let mut call = SessionsCall::open(&client).await;
    call.send_request(1, create_request("audit", 1..=1));
    call.send_request(1, large);
    call.send_request(1, create_request("audit", 201..=201));
    call.send_request(2, create_request("retry", 1..=3));
    call.send_request(3, create_request("gap", 1..=2));
    call.send_request(3, create_request("gap", 4..=4));
    call.send_request(3, create_request("gap", 3..=3));
    let after = vec![create_id(0, 0); 70_000];
    call.send_request(4, PublishRequest { after, ..create_request("large", 1..=1) });
    for number in 1..=3 {
        for session in 5..1005 {
            call.send_request(session, create_request(&format!("p{session}"), number..=number));
        }
    }
    call.finish().await.unwrap();

    assert_eq!(call.list_numbers(1), Vec::from_iter(1..=201));
    let has_certificates = call.sessions[&1].receipts.iter().map(|it| !it.certificate.is_empty());
    assert!(has_certificates.eq((1..=201).map(|number| (2..=200).contains(&number))));
    assert!(call.sessions[&2].receipts.iter().map(|it| it.duplicate).eq([true, true, false]));
    assert_eq!(call.list_numbers(3), [1, 2]);
    assert_eq!(call.get_refusal(3), Some((RefusalReason::InvalidInput, 3)));
    assert_eq!(call.sessions[&4].error_code, Some(Code::OutOfRange));
    (5..1005).for_each(|session| assert_eq!(call.list_numbers(session), [1, 2, 3]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn closed_session_publishes_nothing_more_and_an_invalid_id_ends_the_call() {
    let (_cluster, client) = start_quorum().await;
    let mut call = SessionsCall::open(&client).await;
    call.send_request(
        1,
        PublishRequest { after: vec![create_id(1, 1)], ..create_request("a", 1..=1) },
    );
    call.send_request(1, None);
    call.send_request(1, create_request("a", 1..=1));
    call.send_request(2, create_request("b", 1..=1));
    call.send_request(0, create_request("c", 1..=1));
    let status = call.finish().await.unwrap_err();
    assert_eq!(status.code(), Code::InvalidArgument);
    assert_contains(status.message(), "session is 0");
    assert_eq!((call.list_numbers(1), call.list_numbers(2)), (vec![], vec![1]));
    assert_eq!(call.sessions[&2].receipts[0].id, Some(create_id(0, 1)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn session_that_waits_with_a_full_share_is_refused_and_blocks_no_other() {
    let (cluster, client) = start_quorum().await;
    let mut call = SessionsCall::open(&client).await;
    for number in 1..=60 {
        let mut request = create_request("blocked", number..=number);
        (request.after, request.messages[0].payload) =
            (vec![create_id(1, 1)], vec![0; 1 << 20].into());
        call.send_request(1, request);
    }
    call.send_request(2, create_request("light", 1..=1));
    call.read_until(2, |record| !record.receipts.is_empty()).await;
    let sibling = cluster.connect_client(1).await;
    publish_all(&sibling, [create_request("dependency", 1..=1)]).await.assert_certified(1..=1);
    call.finish().await.unwrap();
    let (reason, first_refused) = call.get_refusal(1).unwrap();
    assert_eq!(reason, RefusalReason::Overloaded);
    assert_eq!(call.list_numbers(1), Vec::from_iter(1..first_refused));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sessions_beyond_the_share_are_refused_until_others_close() {
    const SHARE: u64 = 16_384;
    let (_cluster, client) = start_quorum().await;
    let mut call = SessionsCall::open(&client).await;
    (1..=SHARE + 1).for_each(|session| call.send_request(session, create_request("", 1..=1)));
    call.send_request(1, None);
    call.send_request(SHARE + 2, create_request("orders", 1..=1));
    call.finish().await.unwrap();
    assert_eq!(call.get_refusal(SHARE), Some((RefusalReason::InvalidInput, 1)));
    assert_eq!(call.get_refusal(SHARE + 1), Some((RefusalReason::Overloaded, 0)));
    assert_eq!(call.list_numbers(SHARE + 2), [1]);
}
