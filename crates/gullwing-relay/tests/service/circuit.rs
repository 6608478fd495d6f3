//! A client that sends any request through any relays.

use std::collections::VecDeque;
use std::time::Duration;

use futures::{SinkExt as _, StreamExt as _};
use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::directory::RelayEntry;
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::mailbox::EpochKey;
use gullwing_protocol::receipt::Receipt;
use gullwing_protocol::request::{FragmentForm, MailboxAuthorization, Refusal, Request, Response, ServedFragment};
use gullwing_protocol::tombstone::TombstoneTarget;
use gullwing_transport::cell::{
    Cell, CircuitTag, Destination, Forward, ForwardFailure, ResponseEntry, SESSION_IDLE_TIMEOUT,
};
use gullwing_transport::link::{Link, LinkProtocol, Network};
use gullwing_transport::onion::{ClientChannel, DestinationLayer, MiddleLayer};
use tokio::time::Instant;

pub const TIMEOUT: Duration = Duration::from_secs(90);

/// Calls `attempt` until it returns a value.
pub async fn wait_until<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let attempts = async {
        loop {
            if let Some(value) = attempt().await {
                return value;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, attempts).await.expect("the condition did not hold within TIMEOUT")
}

/// Connects as a client, reads the greeting and sends the end of the handshake.
pub async fn connect_relay(network: &dyn Network, relay: &RelayEntry) -> Link {
    let mut link =
        wait_until(async || network.connect(relay.node.id, &relay.node.address, LinkProtocol::Cells).await.ok()).await;
    assert!(matches!(receive_cell(&mut link).await, Some(Cell::Status { .. })));
    link.sink.flush().await.unwrap();
    link
}

/// Returns the next cell other than a status update, or `None` if the relay closed the link.
pub async fn receive_cell(link: &mut Link) -> Option<Cell> {
    loop {
        let frame = tokio::time::timeout(TIMEOUT, link.stream.next()).await.expect("no cell arrived")?.ok()?;
        match Cell::decode(&frame).unwrap() {
            Cell::StatusUpdate { .. } => {}
            cell => return Some(cell),
        }
    }
}

pub fn build_fetch(authorization: MailboxAuthorization) -> Request {
    Request::Fetch {
        authorization,
        start: TokenPrefix::MIN,
        last_byte: u8::MAX,
        limit: u16::MAX,
        lease_s: 0,
        cover: Default::default(),
        form: FragmentForm::Full,
    }
}

#[derive(Debug, PartialEq)]
pub struct Page {
    pub fragments: Vec<Fragment>,
    pub next_start: Option<TokenPrefix>,
    pub is_final: bool,
}

pub struct Circuit {
    pub storage: RelayEntry,
    pub middle: RelayEntry,
    pub link: Link,
    pub middle_channel: ClientChannel<MiddleLayer>,
    pub storage_channel: ClientChannel<DestinationLayer>,
    responses: VecDeque<ResponseEntry>,
    unread_cells: VecDeque<Cell>,
    last_request_at: Option<Instant>,
}

impl Circuit {
    pub async fn open(network: &dyn Network, [guard, middle, storage]: [&RelayEntry; 3]) -> Self {
        Self {
            link: connect_relay(network, guard).await,
            middle_channel: ClientChannel::new(&middle.node, &mut rand::rng()).unwrap(),
            storage_channel: ClientChannel::new(&storage.node, &mut rand::rng()).unwrap(),
            storage: storage.clone(),
            middle: middle.clone(),
            responses: VecDeque::new(),
            unread_cells: VecDeque::new(),
            last_request_at: None,
        }
    }

    pub async fn send_request(&mut self, request: &Request) {
        let (_, layer) = self.storage_channel.seal_request(request).unwrap();
        let forward = Forward::new(Destination::Relay(self.storage.index), layer);
        let (_, layer) = self.middle_channel.seal_request(&vec![forward]).unwrap();
        let cell = Cell::ToGuard { tag: CircuitTag(1), middle: self.middle.index, layer };
        if self.last_request_at.is_some_and(|time| time.elapsed() > SESSION_IDLE_TIMEOUT / 3) {
            self.wait_for_admission().await;
        }
        self.last_request_at = Some(Instant::now());
        self.link.sink.send(cell.encode()).await.unwrap();
    }

    /// Starts a session with a cell that names no valid middle. On a busy machine the guard may refuse some.
    async fn wait_for_admission(&mut self) {
        let cell = Cell::ToGuard { tag: CircuitTag(2), middle: self.storage.index, layer: Vec::new().into() };
        wait_until(async || {
            self.link.sink.send(cell.encode()).await.unwrap();
            loop {
                match receive_cell(&mut self.link).await.expect("the link is open") {
                    Cell::FromGuard { tag: CircuitTag(2), layer } => {
                        return (!matches!(layer, Err(ForwardFailure::NotAdmitted(_)))).then_some(());
                    }
                    response => self.unread_cells.push_back(response),
                }
            }
        })
        .await
    }

    pub async fn receive_response(&mut self) -> Result<Response, ForwardFailure> {
        if self.responses.is_empty() {
            if self.unread_cells.is_empty() {
                self.unread_cells.extend(receive_cell(&mut self.link).await);
            }
            let Some(Cell::FromGuard { tag: CircuitTag(1), layer }) = self.unread_cells.pop_front() else {
                panic!("expected a response with the request's tag");
            };
            self.responses.extend(self.middle_channel.open_response(&layer?).unwrap());
        }
        Ok(self.storage_channel.open_response(&self.responses.pop_front().unwrap().layer?).unwrap().1)
    }

    /// Sends `request` and returns the next response.
    pub async fn exchange_request(&mut self, request: &Request) -> Result<Response, ForwardFailure> {
        self.send_request(request).await;
        self.receive_response().await
    }

    pub async fn put_fragment(&mut self, fragment: &Fragment) -> Result<Response, ForwardFailure> {
        self.exchange_request(&Request::Put(Box::new(fragment.clone()))).await
    }

    pub fn sign_authorization(&self, key: &EpochKey) -> MailboxAuthorization {
        key.sign_authorization(&self.storage_channel.binding())
    }

    pub async fn acknowledge_envelope(
        &mut self,
        key: &EpochKey,
        target: TombstoneTarget,
        receipt: Option<Receipt>,
    ) -> Response {
        let (authorization, tombstone) = (self.sign_authorization(key), key.sign_tombstone(target));
        let request = Request::Acknowledge { authorization, tombstone, receipt: receipt.map(Box::new) };
        self.exchange_request(&request).await.unwrap()
    }

    pub fn build_fetch(&self, key: &EpochKey, start: TokenPrefix, lease_s: u16) -> Request {
        Request::Fetch {
            authorization: self.sign_authorization(key),
            start,
            last_byte: u8::MAX,
            limit: u16::MAX,
            lease_s,
            cover: Default::default(),
            form: FragmentForm::Full,
        }
    }

    /// Fetches a page, once the relay has caught up.
    pub async fn fetch_page(&mut self, key: &EpochKey, start: TokenPrefix, lease_s: u16) -> Page {
        let request = self.build_fetch(key, start, lease_s);
        wait_until(async || {
            self.send_request(&request).await;
            let mut fragments = Vec::new();
            loop {
                match self.receive_response().await.unwrap() {
                    Response::Fragment(ServedFragment::Full(fragment)) => fragments.push(*fragment),
                    Response::FetchEnd { fragment_count, next_start, status, .. } => {
                        let is_final = status.is_final();
                        assert_eq!(fragments.len(), usize::from(fragment_count));
                        return Some(Page { fragments, next_start, is_final });
                    }
                    Response::Refused(Refusal::CatchingUp) => return None,
                    response => panic!("expected a page, received {response:?}"),
                }
            }
        })
        .await
    }

    pub async fn fetch_fragments(&mut self, key: &EpochKey) -> Vec<Fragment> {
        self.fetch_page(key, TokenPrefix::MIN, 0).await.fragments
    }
}
