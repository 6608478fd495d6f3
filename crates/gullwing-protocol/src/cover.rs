//! Cover envelopes: responses of a fragment's length that a recipient requests from its storage relays, so that its
//! guard and middle cannot tell when it gets a message. They spend no token and are never stored.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::receipt::Receipt;
use crate::tombstone::Tombstone;

/// The greatest length to which a page is padded.
pub const MAX_PADDED_PAGE_LENGTH: u8 = 8;
/// The most cover pushes of one fetch. More would not fit the shortest request layer.
const MAX_PUSH_COUNT: usize = 4;

/// As many bytes as a [`crate::request::Request::AcknowledgeCompact`]. They also exceed the short response layer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Padding(Box<[u8; size_of::<Tombstone>() + size_of::<Receipt>()]>);

impl Default for Padding {
    fn default() -> Self {
        Self(Box::new([0; _]))
    }
}

/// Stands for one relay's fragment of a cover envelope.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CoverFragment {
    /// Identifies the envelope among those of one [`CoverRequest`].
    pub envelope_index: u8,
    padding: Padding,
}

impl CoverFragment {
    fn new(envelope_index: u8) -> Self {
        Self { envelope_index, padding: Padding::default() }
    }
}

/// The cover envelopes that one fetch asks for. The default is none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CoverRequest {
    min_page_length: u8,
    /// Zero for no push.
    push_delays_ms: [u16; MAX_PUSH_COUNT],
}

impl CoverRequest {
    /// Asks for a page of at least `min_page_length` fragments, and for a push after each of `push_delays`. Whatever
    /// exceeds the limits of the encoding is omitted.
    pub fn new(min_page_length: usize, push_delays: impl IntoIterator<Item = Duration>) -> Self {
        let mut delays_ms = push_delays.into_iter().flat_map(|delay| u16::try_from(delay.as_millis()));
        Self {
            min_page_length: min_page_length.min(MAX_PADDED_PAGE_LENGTH.into()) as u8,
            push_delays_ms: std::array::from_fn(|_| delays_ms.next().unwrap_or(0)),
        }
    }

    /// Returns the padding of a page with `fragment_count` real fragments.
    pub fn list_page_padding(self, fragment_count: usize) -> impl ExactSizeIterator<Item = CoverFragment> {
        (0..self.min_page_length.min(MAX_PADDED_PAGE_LENGTH)).skip(fragment_count).map(CoverFragment::new)
    }

    /// Returns each push with its delay after the fetch.
    pub fn list_pushes(self) -> impl Iterator<Item = (Duration, CoverFragment)> {
        let pushes =
            self.push_delays_ms.into_iter().zip(MAX_PADDED_PAGE_LENGTH..).filter(|&(delay_ms, _)| delay_ms > 0);
        pushes.map(|(delay_ms, index)| (Duration::from_millis(delay_ms.into()), CoverFragment::new(index)))
    }

    /// Returns whether an honest relay can answer this request with `fragment`.
    pub fn includes(self, fragment: &CoverFragment) -> bool {
        self.list_page_padding(0).chain(self.list_pushes().map(|(_, push)| push)).any(|expected| expected == *fragment)
    }
}
