//! One request, with its attempts and their responses.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::request::{ChannelBinding, FIRST_PAGE_LENGTH, FragmentForm, Request, Response, ServedFragment};
use gullwing_transport::cell::{Destination, MAX_CELL_LENGTH};
use gullwing_transport::onion::SequenceNumber;
use tokio::time::Instant;

use crate::error::RoutingError;
use crate::guard_link::{CellPosition, LinkId};
use crate::path::AttemptId;
use crate::window::Reservation;

/// The most fragments accepted for one attempt, which bounds what a dishonest relay can make the client hold.
const MAX_PAGE_LENGTH: usize = 1024;
/// The share of a cell that a response without a fragment takes.
pub(crate) const SHORT_RESPONSE_LENGTH: usize = 100;
/// The hops from the guard to a destination and back, without a chain.
pub(crate) const DIRECT_HOP_COUNT: u32 = 4;

pub(crate) type RequestBuilder = Box<dyn Fn(ChannelBinding) -> Request + Send + Sync>;

/// Identifies a request within its [`crate::Exchange`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub(crate) u64);

/// Progress of one request.
#[derive(Debug)]
pub struct Event {
    /// The value that [`crate::Exchange::submit`] returned.
    pub request_id: RequestId,
    /// The request's destination, or the [spare](crate::Exchange::set_spare) that has completed it.
    pub destination: Destination,
    /// What happened.
    pub kind: EventKind,
}

/// What happened to a request. Unless it is cancelled, it ends with one `Completed` or one `Failed`.
#[derive(Debug)]
pub enum EventKind {
    /// An unverified fragment of a page, or a push. It may repeat.
    Fragment(ServedFragment),
    /// The final response. A [`Response::FetchEnd`] follows all the fragments of its page. A subscription then has one
    /// for each [`Response::Hint`].
    Completed(Response),
    /// The destination is late or unreachable, so the caller should ask another. Retries continue. A put repeats it with
    /// each refusal of a middle, after which it may be [unforwarded](crate::Exchange::is_unforwarded).
    Late,
    /// Retries have ended. Always preceded by `Late`.
    Failed(RoutingError),
}

/// What routing needs to know about the content of a request.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum RequestKind {
    /// A put, a request for tokens or about a revocation, or a request that has not been built yet.
    #[default]
    Send,
    Fetch {
        is_first_page: bool,
        limit: u16,
        form: FragmentForm,
        is_subscription: bool,
    },
    Acknowledgement,
}

impl RequestKind {
    pub fn new(request: &Request) -> Self {
        match *request {
            Request::Put(_)
            | Request::IssueTokens { .. }
            | Request::GetAllowance { .. }
            | Request::LookUpRevocation(_)
            | Request::PayRevocation(_) => Self::Send,
            Request::Fetch { start, limit, form, lease_s, .. } => {
                Self::Fetch { is_first_page: start == TokenPrefix::MIN, limit, form, is_subscription: lease_s > 0 }
            }
            Request::RenewLease { .. } => Self::Fetch {
                is_first_page: true,
                limit: FIRST_PAGE_LENGTH,
                form: FragmentForm::Compact,
                is_subscription: true,
            },
            _ => Self::Acknowledgement,
        }
    }

    /// Returns the attempts after which it takes another path. A late acknowledgement usually waits for a slow disk,
    /// and a new channel would cost its relay a key agreement and an authorization.
    pub fn get_attempts_per_path(self) -> usize {
        if self == Self::Acknowledgement { 2 } else { 1 }
    }

    /// Returns the share of a cell that one fragment of its page takes.
    pub fn get_fragment_length(self) -> usize {
        match self {
            Self::Fetch { form: FragmentForm::Compact, .. } => MAX_CELL_LENGTH / 2,
            Self::Fetch { form: FragmentForm::Proof(_), .. } => SHORT_RESPONSE_LENGTH,
            _ => MAX_CELL_LENGTH,
        }
    }

    /// Returns the expected bytes of its fragments. Most first pages are empty, and most later ones are full.
    pub fn estimate_page_length(self) -> usize {
        match self {
            Self::Fetch { is_first_page: false, limit, .. } => usize::from(limit) * self.get_fragment_length(),
            _ => 0,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum AttemptState {
    /// No response has arrived.
    Sent,
    /// Part of a page has arrived.
    Responding,
    /// The guard or middle shed load, so the retry waits for the timer.
    Shed,
    /// The middle reported that the destination did not take the request.
    DestinationFailed,
    /// The guard reported that it cannot reach the middle.
    PathRefused,
    /// No cell arrived on the path before the timeout.
    PathTimedOut,
}

impl AttemptState {
    pub fn is_path_failure(self) -> bool {
        matches!(self, Self::PathRefused | Self::PathTimedOut)
    }
}

/// One transmission of a request.
pub(crate) struct Attempt {
    pub id: AttemptId,
    pub link_id: LinkId,
    /// The position of its cell on the link.
    pub position: CellPosition,
    /// When it was sent, or when a loss on the link or a report of the middle restarted its timer.
    pub timer_started_at: Instant,
    /// The extension of its timeout for the earlier attempts, a middle's notice or a holder's stalled disk.
    pub backoff: Duration,
    pub state: AttemptState,
    /// The length of its destination layer.
    pub request_length: usize,
    /// The number of relays that it may visit, which is 1 without a chain.
    pub chain_length: u8,
    pub reservation: Reservation,
    /// The request whose prefix this attempt omits, until a response shows that the middle has received it.
    pub unconfirmed_leader: Option<RequestId>,
    /// Whether it was sent although the guard's report was known, so that the report must not end it.
    pub ignores_report: bool,
    /// Whether the middle has reported that the destination did not take it, and has sent it to its spare.
    pub is_refused: bool,
    pub page: Page,
}

impl Attempt {
    pub fn is_chained(&self) -> bool {
        self.chain_length > 1
    }

    /// Returns its hops from the guard and back.
    pub fn count_hops(&self) -> u32 {
        DIRECT_HOP_COUNT + u32::from(self.chain_length) - 1
    }
}

/// The responses to one attempt. Two attempts of a fetch may see different mailbox contents, so they are not merged.
#[derive(Default)]
pub(crate) struct Page {
    fragment_hashes: BTreeSet<[u8; 32]>,
    final_response: Option<Response>,
}

impl Page {
    /// Records `response`, and returns its fragment if that is new.
    pub fn add_response(&mut self, response: Response) -> Option<ServedFragment> {
        let Response::Fragment(fragment) = response else {
            self.final_response = Some(response);
            return None;
        };
        let has_capacity = self.fragment_hashes.len() < MAX_PAGE_LENGTH;
        (has_capacity && self.fragment_hashes.insert(compute_hash("gullwing/v1/page-entry", &fragment)))
            .then_some(fragment)
    }

    /// Returns the final response once every fragment that it announces has arrived.
    pub fn take_final_response(&mut self) -> Option<Response> {
        self.final_response.take_if(|response| match response {
            Response::FetchEnd { fragment_count, .. } => self.fragment_hashes.len() >= usize::from(*fragment_count),
            _ => true,
        })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum SpareState {
    /// The put has had no attempt with it.
    Unsealed,
    /// The middle has not reported the put's own relay.
    Withheld,
    Sent,
    Failed,
}

/// The relay to which the middle may send the first attempt of a put as well.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Spare {
    pub relay: RelayIndex,
    /// That of the spare's channel, once it is sealed.
    pub sequence_number: Option<SequenceNumber>,
    pub state: SpareState,
}

pub(crate) struct RequestState {
    pub id: RequestId,
    pub destination: Destination,
    pub build_request: RequestBuilder,
    pub kind: RequestKind,
    /// That of the next attempt.
    pub chain_length: u8,
    pub attempts: Vec<Attempt>,
    pub spare: Option<Spare>,
    /// When the next attempt is due, or `None` while the last attempt's timer runs.
    pub transmit_time: Option<Instant>,
    /// When the request fails. Set by its first timeout, and cleared by each new fragment.
    pub deadline: Option<Instant>,
    pub is_late: bool,
    /// Whether its destination has sent [`Response::Queued`].
    pub is_queued: bool,
}

impl RequestState {
    pub fn new(id: RequestId, destination: Destination, build_request: RequestBuilder, start_time: Instant) -> Self {
        let (kind, attempts, deadline, is_late, is_queued) = Default::default();
        Self {
            id,
            destination,
            build_request,
            kind,
            chain_length: 1,
            attempts,
            spare: None,
            transmit_time: Some(start_time),
            deadline,
            is_late,
            is_queued,
        }
    }

    pub fn build_event(&self, kind: EventKind) -> Event {
        Event { request_id: self.id, destination: self.destination, kind }
    }

    /// Returns the index of the attempt that a response with `id` answers, from the destination or its spare.
    pub fn find_attempt(&self, id: AttemptId) -> Option<usize> {
        let is_from_spare = self.spare.is_some_and(|Spare { relay, sequence_number, .. }| {
            (Destination::Relay(relay), sequence_number) == (id.destination, Some(id.sequence_number))
                && self.attempts.first().is_some_and(|attempt| attempt.id.path_id == id.path_id)
        });
        if is_from_spare { Some(0) } else { self.attempts.iter().position(|attempt| attempt.id == id) }
    }

    /// Returns the `Late` event, unless it was already returned.
    pub fn mark_late(&mut self) -> Option<Event> {
        (!std::mem::replace(&mut self.is_late, true)).then(|| self.build_event(EventKind::Late))
    }

    pub fn count_attempts(&self, predicate: impl Fn(&Attempt) -> bool) -> usize {
        self.attempts.iter().filter(|attempt| predicate(attempt)).count()
    }
}
