//! Long submissions on a slow uplink, which the links to all validators share.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::channel::mpsc;
use futures::stream::BoxStream;
use futures::{SinkExt as _, StreamExt as _, TryStreamExt as _};
use gullwing_ledger::api::{Frame, Request, Response};
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_protocol::genesis::ValidatorEntry;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::LedgerClient;
use gullwing_transport::link::{Greeting, Handshake, Link, LinkProtocol, Network};
use gullwing_validator::SoloKey;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep};

use crate::build_test_genesis;

const SEGMENT_LENGTH: usize = 1400;
const FINALITY_DELAY: Duration = Duration::from_secs(3);
const SUBMISSION_COUNT: usize = 8;

#[derive(Clone)]
struct SharedUplink {
    bit_rate: u32,
    /// Locked for each segment, so that the links get equal shares.
    transmitter: Arc<tokio::sync::Mutex<()>>,
    sent_length: Arc<AtomicUsize>,
    /// It accepts links, and never responds.
    stopped_validator: Option<NodeId>,
}

impl SharedUplink {
    async fn transmit_frame(&self, frame: &[u8]) {
        for segment in frame.chunks(SEGMENT_LENGTH) {
            let _guard = self.transmitter.lock().await;
            sleep(Duration::from_secs(8) * segment.len() as u32 / self.bit_rate).await;
            self.sent_length.fetch_add(segment.len(), Ordering::Relaxed);
        }
    }
}

async fn build_response(frame: Bytes) -> io::Result<Bytes> {
    let Frame { request_id, body } = borsh::from_slice(&frame)?;
    let body = match body {
        Request::Submit(_) => {
            sleep(FINALITY_DELAY).await;
            Response::Outcome { height: 1, result: Ok(()) }
        }
        _ => Response::Acknowledged,
    };
    Ok(encode_value(&Frame { request_id, body }).into())
}

#[async_trait]
impl Network for SharedUplink {
    async fn dial(&self, peer: NodeId, _: &str, protocol: LinkProtocol) -> io::Result<Handshake> {
        if protocol != LinkProtocol::Ledger {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        let ((sender, frames), uplink) = (mpsc::unbounded::<Bytes>(), self.clone());
        let is_running = self.stopped_validator != Some(peer);
        let frames = frames.filter_map(move |frame| {
            let uplink = uplink.clone();
            async move {
                uplink.transmit_frame(&frame).await;
                is_running.then_some(frame)
            }
        });
        let stream = frames.map(build_response).buffer_unordered(usize::MAX).boxed();
        let link = Link { peer: Some(peer), sink: Box::pin(sender.sink_map_err(io::Error::other)), stream };
        Ok(Box::pin(async { Ok(link) }))
    }

    async fn listen(&self, _: &str, _: LinkProtocol, _: Option<Greeting>) -> io::Result<BoxStream<'static, Link>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// Submits transactions of 200 kB, four at a time, as an audit does. Asserts that each is uploaded once, and returns the
/// duration.
async fn upload_transactions(bit_rate: u32, stopped_validator: Option<NodeId>) -> Duration {
    let mut rng = StdRng::seed_from_u64(0);
    let validators = (0..4).map(|index| ValidatorEntry {
        id: NodeId([index; 32]),
        address: format!("validator-{index}.test:1"),
        consensus_address: format!("validator-{index}.test:2"),
    });
    let genesis = Arc::new(build_test_genesis(SoloKey::generate(&mut rng).get_group_key(), validators.collect()));
    let uplink = SharedUplink { bit_rate, transmitter: Arc::default(), sent_length: Arc::default(), stopped_validator };
    let client = LedgerClient::new(genesis, Arc::new(uplink.clone()), Host::default().clock, &mut rng);
    let action = Action::Attest { sequence: 0, changes: vec![(NodeId([9; 32]), true); 6_060] };
    let transaction = Transaction::sign(action, &SigningKey::from_seed(&[1; 32]), client.network_id());
    let started_at = Instant::now();
    let submissions = futures::stream::repeat_with(|| Ok(&transaction)).take(SUBMISSION_COUNT);
    let result = submissions.try_for_each_concurrent(4, |transaction| client.submit_transaction(transaction)).await;
    let sent_length = uplink.sent_length.load(Ordering::Relaxed);
    assert!(
        result.is_ok() && sent_length < SUBMISSION_COUNT * 202_000,
        "bit_rate={bit_rate}: result={result:?}, sent_length={sent_length}"
    );
    started_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_slow_uplink_carries_each_long_submission_once() {
    for bit_rate in [160_000, 64_000, 32_000] {
        upload_transactions(bit_rate, None).await;
    }
}

#[tokio::test(start_paused = true)]
async fn long_submissions_await_finality_concurrently() {
    let duration = upload_transactions(100_000_000, None).await;
    assert!(duration < 3 * FINALITY_DELAY, "duration={duration:?}");
}

#[tokio::test(start_paused = true)]
async fn a_stopped_validator_delays_long_submissions_by_seconds() {
    for index in 0..4 {
        let duration = upload_transactions(100_000_000, Some(NodeId([index; 32]))).await;
        assert!(duration < Duration::from_secs(15), "index={index}: duration={duration:?}");
    }
}
