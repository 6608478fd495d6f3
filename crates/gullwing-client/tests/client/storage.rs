//! The recipient's requests at the scripted storage relays, honest and dishonest.

use std::collections::{BTreeMap, BTreeSet};

use gullwing_protocol::cover::CoverRequest;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::receipt::{Receipt, ReceiptRecord, verify_stored_receipt};
use gullwing_protocol::request::{MailboxAuthorization, Refusal, Request, Response};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::TokenId;
use gullwing_protocol::tombstone::{Tombstone, verify_tombstone};

use crate::nodes::Nodes;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StorageFault {
    AnswersEmpty,
    CorruptsFragments,
    DropsAcknowledgements,
    /// Has no cached authorization.
    EvictsChannels,
    /// Announces another page after each page.
    PagesEndlessly,
    RefusesAcknowledgements,
    RefusesFetches,
}

#[derive(Default)]
pub struct StorageState {
    pub faults: BTreeMap<RelayIndex, StorageFault>,
    /// The verified receipts, with their fragment indexes.
    pub receipts: BTreeSet<(TokenId, u8, RelayIndex)>,
    pub fetch_count: usize,
    pub fetched_epochs: BTreeMap<RelayIndex, BTreeSet<Epoch>>,
    /// Whether the relays pad pages. Without that, request counts are exact.
    pub serves_cover: bool,
    pub cover_acknowledgement_count: usize,
    pub acknowledgement_count: usize,
}

fn compute_token_id(fragment: &Fragment) -> TokenId {
    fragment.manifest.public.token.compute_id()
}

impl Nodes {
    pub fn count_fragments(&self) -> usize {
        self.fragments.values().map(Vec::len).sum()
    }

    pub fn handle_recipient_request(&mut self, relay: RelayIndex, request: Request, time: Timestamp) -> Vec<Response> {
        self.storage.acknowledgement_count +=
            usize::from(matches!(request, Request::Acknowledge { .. } | Request::AcknowledgeCompact(..)));
        match request {
            Request::Fetch { authorization, start, limit, cover, .. } => {
                self.read_page(relay, &authorization, start, limit.into(), cover, time)
            }
            _ if self.storage.faults.get(&relay) == Some(&StorageFault::DropsAcknowledgements) => Vec::new(),
            _ if self.storage.faults.get(&relay) == Some(&StorageFault::RefusesAcknowledgements) => {
                vec![Response::Refused(Refusal::Overloaded)]
            }
            Request::Acknowledge { authorization, tombstone, receipt } => {
                let tombstone = verify_tombstone(tombstone, &authorization.address).unwrap();
                vec![self.delete_envelope(relay, &tombstone, receipt.map(|receipt| *receipt))]
            }
            Request::AcknowledgeCompact(..) | Request::AcknowledgeCover(None, _)
                if self.storage.faults.get(&relay) == Some(&StorageFault::EvictsChannels) =>
            {
                vec![Response::Refused(Refusal::Unauthorized)]
            }
            Request::AcknowledgeCompact(tombstone, receipt) => {
                vec![self.delete_envelope(relay, &tombstone, Some(*receipt))]
            }
            Request::AcknowledgeCover(..) => {
                self.storage.cover_acknowledgement_count += 1;
                vec![Response::Saved]
            }
            Request::SubmitReceipt(record) => vec![self.store_receipt(relay, *record)],
            other => panic!("a client sent {other:?}"),
        }
    }

    fn delete_envelope(&mut self, relay: RelayIndex, tombstone: &Tombstone, receipt: Option<Receipt>) -> Response {
        let fragments = self.fragments.entry(relay).or_default();
        let deleted = fragments.extract_if(.., |fragment| compute_token_id(fragment) == tombstone.token_id).last();
        if let Some(fragment) = &deleted {
            verify_tombstone(tombstone.clone(), &fragment.manifest.private.address).unwrap();
        }
        match (receipt, deleted) {
            (Some(receipt), Some(fragment)) => {
                self.store_receipt(relay, ReceiptRecord { manifest: fragment.manifest.public, receipt })
            }
            (Some(_), None) => Response::Refused(Refusal::UnknownManifest),
            (None, _) => Response::Saved,
        }
    }

    fn store_receipt(&mut self, relay: RelayIndex, record: ReceiptRecord) -> Response {
        let record = verify_stored_receipt(record, &self.directory.get_relay(relay).unwrap().node.id).unwrap();
        self.storage.receipts.insert((record.manifest.token.compute_id(), record.receipt.index, relay));
        Response::Saved
    }

    fn read_page(
        &mut self,
        relay: RelayIndex,
        mailbox: &MailboxAuthorization,
        start: TokenId,
        limit: usize,
        cover: CoverRequest,
        time: Timestamp,
    ) -> Vec<Response> {
        self.storage.fetch_count += 1;
        self.storage.fetched_epochs.entry(relay).or_default().insert(mailbox.epoch);
        let stored = self
            .fragments
            .entry(relay)
            .or_default()
            .iter()
            .filter(|fragment| fragment.manifest.private.address == mailbox.address);
        let sorted: BTreeMap<_, _> =
            stored.map(|fragment| ((compute_token_id(fragment), fragment.index), fragment)).collect();
        let mut remainder = sorted.range((start, 0)..).map(|(_, fragment)| *fragment);
        let mut page: Vec<_> = remainder.by_ref().take(limit).cloned().collect();
        let mut next_start = remainder.next().map(compute_token_id);
        match self.storage.faults.get(&relay) {
            Some(StorageFault::AnswersEmpty) => (page, next_start) = (Vec::new(), None),
            Some(StorageFault::CorruptsFragments) => page.iter_mut().for_each(|fragment| fragment.data[0] ^= 1),
            Some(StorageFault::PagesEndlessly) => {
                next_start.insert(TokenId([0; 32])).0[24..]
                    .copy_from_slice(&(self.storage.fetch_count as u64).to_be_bytes());
            }
            Some(StorageFault::RefusesFetches) => return vec![Response::Refused(Refusal::Overloaded)],
            Some(
                StorageFault::DropsAcknowledgements
                | StorageFault::RefusesAcknowledgements
                | StorageFault::EvictsChannels,
            )
            | None => {}
        }
        let is_final = time >= self.directory.parameters().calendar.get_put_cutoff(mailbox.epoch);
        let padding =
            cover.list_page_padding(page.len()).filter(|_| self.storage.serves_cover).map(Response::CoverFragment);
        let page: Vec<_> = page.into_iter().map(Box::new).map(Response::Fragment).chain(padding).collect();
        let summary = Response::FetchEnd { fragment_count: page.len() as u16, next_start, is_final };
        // The summary precedes its page, as it can after reordering.
        [summary].into_iter().chain(page).collect()
    }
}
