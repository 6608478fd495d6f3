//! Cover envelopes: responses of a fragment's length that a recipient requests from its storage relays, so that its
//! guard and middle cannot tell when it gets a message. They spend no token and are never stored. The same request limits
//! the real envelopes to those of that guard's half.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::coding::{Coding, MAX_PAYLOAD_LENGTH};
use crate::compact::{FragmentForm, PossessionProof, TokenPrefix};
use crate::fragment::{EnvelopeId, Fragment};
use crate::hash::compute_hash;
use crate::mailbox::MailboxAddress;
use crate::message::{read_body, write_body};
use crate::receipt::Receipt;
use crate::registry::GuardHalf;
use crate::tombstone::Tombstone;

/// The greatest length to which a page is padded.
pub const MAX_PADDED_PAGE_LENGTH: u8 = 8;
/// The most cover pushes of one fetch. More would not fit the shortest request layer.
const MAX_PUSH_COUNT: usize = 4;
/// With it a `u16` spans a lease.
const DELAY_UNIT: Duration = Duration::from_millis(6);
/// The length of a [`CoverFragment`] without its padding.
const HEADER_LENGTH: usize = size_of::<u8>() + size_of::<u16>();

/// As many bytes as a [`crate::request::Request::AcknowledgeCompact`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Padding(Box<[u8; size_of::<Tombstone>() + size_of::<Receipt>()]>);

impl Padding {
    /// Returns padding that starts with `id`. A middle sees which acknowledgements start alike, as those of one envelope do.
    pub fn new(id: EnvelopeId) -> Self {
        Self(Box::new(std::array::from_fn(|index| id.0.get(index).copied().unwrap_or(0))))
    }
}

/// Stands for one relay's fragment of a cover envelope.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CoverFragment {
    /// Identifies the envelope among those of one [`CoverRequest`].
    pub envelope_index: u8,
    #[borsh(serialize_with = "write_body", deserialize_with = "read_body")]
    padding: Vec<u8>,
}

impl CoverFragment {
    /// Returns a cover fragment whose encoding is as long as that of a real one in `form`.
    pub(crate) fn new(envelope_index: u8, form: FragmentForm, coding: Coding) -> Self {
        let padding_length = match form {
            FragmentForm::Compact => size_of::<TokenPrefix>() + coding.compact_data_length(),
            // A put without its variant number.
            FragmentForm::Full => MAX_PAYLOAD_LENGTH - size_of::<u8>() - HEADER_LENGTH,
            FragmentForm::Proof(_) => size_of::<PossessionProof>() - HEADER_LENGTH,
        };
        Self { envelope_index, padding: vec![0; padding_length] }
    }
}

/// The [receive half](crate::fragment::PrivateManifest::get_receive_half) to which a fetch is limited.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum HalfFilter {
    /// It gets the envelopes of both halves.
    #[default]
    None,
    /// Only its pushes are limited.
    Pushes(GuardHalf),
    /// Its page is limited too.
    PageAndPushes(GuardHalf),
}

impl HalfFilter {
    /// In the order of their codes.
    const ALL: [Self; 5] = [
        Self::None,
        Self::Pushes(GuardHalf(false)),
        Self::Pushes(GuardHalf(true)),
        Self::PageAndPushes(GuardHalf(false)),
        Self::PageAndPushes(GuardHalf(true)),
    ];

    /// Returns the half to which pushes are limited.
    pub fn get_push_half(self) -> Option<GuardHalf> {
        let (Self::Pushes(half) | Self::PageAndPushes(half)) = self else { return None };
        Some(half)
    }

    /// Removes the fragments of the other half from `page`, and returns whether there were any.
    pub fn filter_page(self, page: &mut Vec<Fragment>) -> bool {
        let Self::PageAndPushes(half) = self else { return false };
        page.extract_if(.., |fragment| fragment.manifest.private.get_receive_half() != half).count() > 0
    }
}

/// The part of a [`CoverRequest`] that applies without a lease. It takes one byte, because the layers of fetches are full.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PageCover {
    min_page_length: u8,
    filter: HalfFilter,
}

impl BorshSerialize for PageCover {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let code = HalfFilter::ALL.iter().position(|&filter| filter == self.filter).expect("`ALL` has every filter");
        ((code as u8) << 4 | self.min_page_length).serialize(writer)
    }
}

impl BorshDeserialize for PageCover {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let byte = u8::deserialize_reader(reader)?;
        let filter = *HalfFilter::ALL.get(usize::from(byte >> 4)).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { min_page_length: byte & 0xf, filter })
    }
}

impl From<PageCover> for CoverRequest {
    fn from(page: PageCover) -> Self {
        Self { page, push_delays: [0; _] }
    }
}

/// The cover envelopes that one fetch asks for, and its [`HalfFilter`]. The default has neither.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CoverRequest {
    pub(crate) page: PageCover,
    /// In multiples of [`DELAY_UNIT`]. Zero for no push.
    push_delays: [u16; MAX_PUSH_COUNT],
}

impl CoverRequest {
    /// Asks for a page of at least `min_page_length` fragments, and for a push after each of `push_delays`. Whatever
    /// exceeds the limits of the encoding is omitted.
    pub fn new(min_page_length: usize, push_delays: impl IntoIterator<Item = Duration>) -> Self {
        let mut delays =
            push_delays.into_iter().flat_map(|delay| u16::try_from(delay.as_millis() / DELAY_UNIT.as_millis()));
        let min_page_length = min_page_length.min(MAX_PADDED_PAGE_LENGTH.into()) as u8;
        Self {
            page: PageCover { min_page_length, filter: HalfFilter::None },
            push_delays: std::array::from_fn(|_| delays.next().unwrap_or(0)),
        }
    }

    /// Returns the same request with `filter`.
    #[must_use]
    pub fn with_filter(self, filter: HalfFilter) -> Self {
        Self { page: PageCover { filter, ..self.page }, ..self }
    }

    /// Returns its filter.
    pub fn filter(self) -> HalfFilter {
        self.page.filter
    }

    /// Returns the same request without its cover pushes.
    #[must_use]
    pub fn without_pushes(self) -> Self {
        Self { push_delays: [0; _], ..self }
    }

    /// Returns the envelope indexes that pad a page with `fragment_count` real fragments.
    pub fn list_page_padding(self, fragment_count: usize) -> impl ExactSizeIterator<Item = u8> {
        (0..self.page.min_page_length.min(MAX_PADDED_PAGE_LENGTH)).skip(fragment_count)
    }

    /// Returns the delay after the fetch and the envelope index of each push.
    pub fn list_pushes(self) -> impl Iterator<Item = (Duration, u8)> {
        let pushes = self.push_delays.into_iter().zip(MAX_PADDED_PAGE_LENGTH..).filter(|&(delay, _)| delay > 0);
        pushes.map(|(delay, index)| (DELAY_UNIT * delay.into(), index))
    }

    /// Like [`Self::list_pushes`], each at a time within its [`DELAY_UNIT`] that all holders of `address` agree on. A guard
    /// could otherwise recognize cover by the grid of its delays.
    pub fn list_dithered_pushes(self, address: MailboxAddress) -> impl Iterator<Item = (Duration, u8)> {
        self.list_pushes().map(move |(delay, index)| {
            let [fraction, ..] = compute_hash("gullwing/v5/cover-dither", &(address, delay.as_millis()));
            (delay + DELAY_UNIT * fraction.into() / 256, index)
        })
    }

    /// Returns whether an honest relay can answer this request with `fragment`.
    pub fn includes(self, fragment: &CoverFragment) -> bool {
        self.list_page_padding(0)
            .chain(self.list_pushes().map(|(_, index)| index))
            .any(|index| index == fragment.envelope_index)
    }
}
