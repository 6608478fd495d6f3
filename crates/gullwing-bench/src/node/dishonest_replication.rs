//! A proxy in front of a relay's honest replication task that lies to its peers.
//!
//! Before it answers a request, it puts the same request to the other members of the group. So it lies adaptively, with
//! exactly the knowledge that a real member can have.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt as _;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::signature::NodeId;
use gullwing_relay::replication::wire::{Header, Message, Request, Response, decode_packet, encode_packets};
use gullwing_relay::replication::{ReplicationContext, run_replication};
use gullwing_relay::store::GroupId;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;

use super::byzantine_responses::{ByzantineStrategy, Survey};

const QUEUE_LENGTH: usize = 1024;
/// Short enough for the response to precede the asking relay's retransmission.
const SURVEY_TIMEOUT: Duration = Duration::from_millis(250);
/// Marks the ids of a survey, which another lying relay must answer without a survey of its own.
const SURVEY_ID_PREFIX: u32 = 0xfff0_0000;

struct Proxy {
    id: NodeId,
    directory: watch::Receiver<Arc<DirectoryView>>,
    outbound: mpsc::Sender<(RelayIndex, Bytes)>,
    state: Mutex<ProxyState>,
}

#[derive(Default)]
struct ProxyState {
    survey_count: u32,
    surveys: BTreeMap<(RelayIndex, u32), oneshot::Sender<Response>>,
    /// The requests whose honest responses will be replaced.
    requests: BTreeMap<(RelayIndex, u32), (GroupId, Request, ByzantineStrategy)>,
}

/// Runs the replication task, and lies whenever `get_strategy` returns a strategy.
pub(crate) async fn run_dishonest_replication(
    mut context: ReplicationContext,
    get_strategy: impl Fn() -> Option<ByzantineStrategy>,
) {
    let ((task_inbox, task_inbound), (task_outbound, mut task_outbox)) =
        (mpsc::channel(QUEUE_LENGTH), mpsc::channel(QUEUE_LENGTH));
    let mut inbound = std::mem::replace(&mut context.inbound, task_inbound);
    let proxy = Proxy {
        id: NodeId(context.identity.public_key()),
        directory: context.directory.clone(),
        outbound: std::mem::replace(&mut context.outbound, task_outbound),
        state: Mutex::default(),
    };
    let (mut task, mut transmissions) = (Box::pin(run_replication(context)), FuturesUnordered::new());
    loop {
        tokio::select! {
            biased;
            () = &mut task => return,
            Some(()) = transmissions.next() => {}
            Some((peer, packet)) = task_outbox.recv() => {
                let (header, messages) = decode_packet(&packet).expect("the replication task encoded the packet");
                transmissions.extend(messages.into_iter().map(|message| proxy.forward_message(peer, header, message)));
            }
            Some((sender, packet)) = inbound.recv() => {
                proxy.inspect_packet(&sender, &packet, get_strategy());
                task_inbox.try_send((sender, packet)).ok();
            }
        }
    }
}

impl Proxy {
    fn inspect_packet(&self, sender: &NodeId, packet: &[u8], strategy: Option<ByzantineStrategy>) {
        let peer = self.directory.borrow().find_relay(sender).map(|relay| relay.index);
        let (Some(peer), Ok((_, messages))) = (peer, decode_packet(packet)) else { return };
        let mut state = self.state.lock();
        for message in messages {
            match (message, strategy) {
                (Message::Request { id, group, request }, Some(strategy)) if id < SURVEY_ID_PREFIX => {
                    state.requests.insert((peer, id), (group, request, strategy));
                }
                (Message::Request { .. }, _) => {}
                (Message::Response { id, response }, _) => {
                    state.surveys.remove(&(peer, id)).map(|sender| sender.send(response));
                }
            }
        }
    }

    async fn forward_message(&self, peer: RelayIndex, header: Header, mut message: Message) {
        if let Message::Response { id, response } = &mut message
            && let Some((group, request, strategy)) = { self.state.lock().requests.remove(&(peer, *id)) }
        {
            let survey = self.survey_members(peer, header, group, request).await;
            let Some(lie) = strategy.replace_response(&survey, response.clone()) else { return };
            *response = lie;
        }
        self.send_message(peer, header, &message);
    }

    async fn survey_members(&self, requester: RelayIndex, header: Header, group: GroupId, request: Request) -> Survey {
        let directory = Arc::clone(&self.directory.borrow());
        let mut members = directory.get_placement(group.epoch, group.group).members.clone();
        let is_query = !matches!(request, Request::GetTerm(_) | Request::GetManifest(_) | Request::StartRound { .. });
        members.retain(|&index| is_query && directory.get_relay(index).is_some_and(|relay| relay.node.id != self.id));
        let query_member = async |member: RelayIndex| {
            let (sender, receiver) = oneshot::channel();
            let id = {
                let mut state = self.state.lock();
                state.survey_count = state.survey_count.wrapping_add(1);
                let id = SURVEY_ID_PREFIX | state.survey_count;
                state.surveys.insert((member, id), sender);
                id
            };
            self.send_message(member, header, &Message::Request { id, group, request: request.clone() });
            let response = timeout(SURVEY_TIMEOUT, receiver).await;
            self.state.lock().surveys.remove(&(member, id));
            Some((member, response.ok()?.ok()?))
        };
        let responses = join_all(members.into_iter().map(query_member)).await;
        let responses = responses.into_iter().flatten().collect();
        Survey { requester, request, responses, fragment_count: directory.parameters().coding.fragment_count }
    }

    fn send_message(&self, peer: RelayIndex, header: Header, message: &Message) {
        for packet in encode_packets(header, &[encode_value(message)]) {
            self.outbound.try_send((peer, packet)).ok();
        }
    }
}
