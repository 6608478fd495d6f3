//! The recipient's requests at the scripted storage relays, honest and dishonest.

use std::collections::{BTreeMap, BTreeSet};

use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::cover::CoverRequest;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::{EnvelopeId, Fragment};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::hint::HintStatus;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::receipt::{Receipt, ReceiptRecord, verify_stored_receipt};
use gullwing_protocol::request::{
    FragmentForm, GroupStatus, MAX_PROOF_PAGE_LENGTH, MailboxAuthorization, OTHER_HALF_START, Refusal, Request,
    Response, StoreState,
};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::TokenId;
use gullwing_protocol::tombstone::{Tombstone, verify_tombstone};

use crate::nodes::Nodes;

/// More than the client's paging window.
const INVENTED_COUNT: usize = 400;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StorageFault {
    ReturnsEmptyPages,
    /// Ends the ranges in the first quarter of the token ids with a refusal, as after read errors.
    RefusesLowRanges,
    CorruptsFragments,
    /// Has kept only the shards of its first page.
    CorruptsLaterPages,
    /// Answers only for its first page and with proofs.
    ServesOnlyProofs,
    /// Serves the right shard with another signature of the manifest and of the token.
    CorruptsSignatures,
    /// Serves its shard under the next index.
    FalsifiesIndexes,
    /// Answers each fetch with `INVENTED_COUNT` fragments of new token ids, and announces another page.
    InventsEnvelopes,
    /// The same for the first page, and does not answer for the second.
    InventsEnvelopesAndStalls,
    /// Serves one compact fragment of a new token id, and none in the full form.
    InventsOneFragment,
    /// Reports a hint of this moment.
    ReportsFalseHints,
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
    /// The envelope that each relay first accepted for a token.
    pub spent_tokens: BTreeMap<(RelayIndex, TokenId), EnvelopeId>,
    pub fetch_count: usize,
    /// The fragments in all pages, and how many of them were only proofs.
    pub served_count: usize,
    pub proof_count: usize,
    /// The fetches of a single fragment.
    pub lookup_count: usize,
    /// The fetches that asked for manifests.
    pub full_fetch_count: usize,
    pub fetched_epochs: BTreeMap<RelayIndex, BTreeSet<Epoch>>,
    pub fetched_addresses: BTreeMap<RelayIndex, BTreeSet<MailboxAddress>>,
    /// Whether the relays pad pages. Without that, request counts are exact.
    pub serves_cover: bool,
    pub cover_acknowledgement_count: usize,
    /// The form of the fetch that requested each cover push.
    pub cover_push_forms: Vec<FragmentForm>,
    pub acknowledgement_count: usize,
    pub batch_count: usize,
    /// The pages that a relay serves in place of its own, without advancing past any honest token id.
    pub forged_pages: BTreeMap<RelayIndex, Vec<Vec<Fragment>>>,
    /// The time of the newest hint, at every relay and for every mailbox.
    pub hint_time: Option<Timestamp>,
    /// Whether every relay reports a repeated hint.
    pub has_repeated_hint: bool,
    /// The repair time that every relay reports, whatever it stores.
    pub repair_time: Option<Timestamp>,
    /// The relays that report an unrepaired loss.
    pub lost_stores: BTreeSet<RelayIndex>,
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
            Request::Fetch { authorization, start, last_byte, limit, cover, form, .. } => {
                self.read_page(relay, &authorization, (start, last_byte, limit.into()), cover, form, time)
            }
            Request::AcknowledgeBatch(batch) => {
                self.storage.batch_count += 1;
                let requests = batch.map(|(tombstone, receipt)| Request::AcknowledgeCompact(tombstone, receipt.into()));
                let responses = requests.map(|request| self.handle_recipient_request(relay, request, time));
                responses.into_iter().max_by_key(|responses| *responses != [Response::Saved]).unwrap()
            }
            // These relays keep no channels.
            Request::RenewLease { .. } => vec![Response::Refused(Refusal::Unauthorized)],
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
        let deleted =
            fragments.extract_if(.., |fragment| tombstone.target == (&fragment.manifest.public).into()).last();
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
        (start, last_byte, limit): (TokenPrefix, u8, usize),
        cover: CoverRequest,
        form: FragmentForm,
        time: Timestamp,
    ) -> Vec<Response> {
        self.storage.fetch_count += 1;
        self.storage.lookup_count += usize::from(limit == 1);
        self.storage.cover_push_forms.extend(cover.list_pushes().map(|_| form));
        self.storage.full_fetch_count += usize::from(form == FragmentForm::Full);
        self.storage.fetched_epochs.entry(relay).or_default().insert(mailbox.epoch);
        self.storage.fetched_addresses.entry(relay).or_default().insert(mailbox.address);
        let stored = self
            .fragments
            .entry(relay)
            .or_default()
            .iter()
            .filter(|fragment| fragment.manifest.private.address == mailbox.address);
        let get_key =
            |fragment: &Fragment| (compute_token_id(fragment), fragment.manifest.public.private_hash, fragment.index);
        let sorted: BTreeMap<_, _> = stored.map(|fragment| (get_key(fragment), fragment)).collect();
        let mut remainder = sorted.range((start.to_lower_bound(), [0; _], 0)..).map(|(_, fragment)| *fragment);
        let mut page: Vec<_> = remainder.by_ref().take(limit).cloned().collect();
        page.retain(|fragment| compute_token_id(fragment).0[0] <= last_byte);
        let mut next_start = remainder.next().map(compute_token_id).map(TokenPrefix::from);
        if cover.filter().filter_page(&mut page) {
            next_start = Some(OTHER_HALF_START);
        }
        match self.storage.faults.get(&relay) {
            Some(StorageFault::ReturnsEmptyPages) => (page, next_start) = (Vec::new(), None),
            Some(StorageFault::CorruptsFragments) => page.iter_mut().for_each(|fragment| fragment.data[0] ^= 1),
            Some(StorageFault::CorruptsLaterPages) if start != TokenPrefix::MIN => {
                page.iter_mut().for_each(|fragment| fragment.data[0] ^= 1)
            }
            Some(StorageFault::ServesOnlyProofs)
                if start != TokenPrefix::MIN && !matches!(form, FragmentForm::Proof(_)) =>
            {
                return Vec::new();
            }
            Some(StorageFault::CorruptsSignatures) => page.iter_mut().for_each(|fragment| {
                let manifest = &mut fragment.manifest.public;
                (manifest.signature.0, manifest.token.signature) = ([1; _], [1; _]);
            }),
            Some(StorageFault::FalsifiesIndexes) => {
                page.iter_mut().for_each(|fragment| fragment.index = (fragment.index + 1) % 5)
            }
            Some(StorageFault::InventsEnvelopesAndStalls) if start != TokenPrefix::MIN => return Vec::new(),
            Some(StorageFault::InventsEnvelopes | StorageFault::InventsEnvelopesAndStalls) => {
                page = sorted.values().copied().cycle().take(INVENTED_COUNT).cloned().collect();
                for (index, fragment) in page.iter_mut().enumerate() {
                    fragment.manifest.public.token.one_time_key =
                        compute_hash("gullwing/v1/example", &(self.storage.fetch_count, index));
                }
                let prefixes: BTreeSet<TokenPrefix> = page.iter().map(|entry| compute_token_id(entry).into()).collect();
                next_start = prefixes.range(start..).nth(1).copied();
            }
            Some(StorageFault::InventsOneFragment) if form == FragmentForm::Compact => {
                page = self.fragments.values().flatten().take(1).cloned().collect();
                page[0].manifest.public.token.one_time_key =
                    compute_hash("gullwing/v1/example", &self.storage.fetch_count);
            }
            Some(StorageFault::PagesEndlessly) => {
                next_start.insert(TokenPrefix::MIN).0[8..]
                    .copy_from_slice(&(self.storage.fetch_count as u64).to_be_bytes());
            }
            Some(StorageFault::RefusesFetches) => return vec![Response::Refused(Refusal::Overloaded)],
            Some(
                StorageFault::CorruptsLaterPages
                | StorageFault::ServesOnlyProofs
                | StorageFault::InventsOneFragment
                | StorageFault::ReportsFalseHints
                | StorageFault::DropsAcknowledgements
                | StorageFault::RefusesAcknowledgements
                | StorageFault::RefusesLowRanges
                | StorageFault::EvictsChannels,
            )
            | None => {}
        }
        if let Some(pages) = self.storage.forged_pages.get(&relay) {
            let page_index = usize::from(start.0[15]);
            page = pages.get(page_index).filter(|_| start.0[0] == 0).cloned().unwrap_or_default();
            next_start = (!page.is_empty()).then(|| TokenPrefix((page_index as u128 + 1).to_be_bytes()));
        }
        let hint_age = self.storage.hint_time.map(|hint_time| time.saturating_duration_since(hint_time));
        let hint_age_s = match self.storage.faults.get(&relay) {
            Some(StorageFault::ReportsFalseHints) => 0,
            _ => HintStatus { age: hint_age, has_repeated_hint: self.storage.has_repeated_hint }.encode(),
        };
        let state = match time >= self.directory.parameters().calendar.get_put_cutoff(mailbox.epoch) {
            _ if self.storage.lost_stores.contains(&relay) => StoreState::Lost,
            true => StoreState::Final,
            false => StoreState::Open,
        };
        let coding = self.directory.parameters().coding;
        self.storage.served_count += page.len();
        self.storage.proof_count += if matches!(form, FragmentForm::Proof(_)) { page.len() } else { 0 };
        let padding = cover.list_page_padding(page.len()).filter(|_| self.storage.serves_cover);
        let page = page.iter().map(|fragment| form.convert_fragment(fragment, coding));
        let page: Vec<_> =
            page.chain(padding.map(|index| form.build_cover(index, coding))).map(Response::Fragment).collect();
        if matches!(self.storage.faults.get(&relay), Some(StorageFault::RefusesLowRanges))
            && start.0[0] < 64
            && next_start.is_none_or(|start| start.0[0] > last_byte)
        {
            return page.into_iter().chain([Response::Refused(Refusal::CatchingUp)]).collect();
        }
        let calendar = self.directory.parameters().calendar;
        let status = GroupStatus::new(state, self.compute_repair_time(&mailbox.address), calendar, mailbox.epoch);
        if matches!(form, FragmentForm::Proof(_)) && (1..=MAX_PROOF_PAGE_LENGTH).contains(&page.len()) {
            let proofs = page.into_iter().filter_map(|response| match response {
                Response::Fragment(proof) => Some(proof),
                _ => None,
            });
            return vec![Response::ProofPage { proofs: proofs.collect(), next_start, status, hint_age_s }];
        }
        let summary = Response::FetchEnd { fragment_count: page.len() as u16, next_start, status, hint_age_s };
        // The summary precedes its page, as it can after reordering.
        [summary].into_iter().chain(page).collect()
    }

    /// Returns the time before the first departure of a relay with a fragment for `address` that no active relay has.
    fn compute_repair_time(&self, address: &MailboxAddress) -> Timestamp {
        let is_repaired = |fragment: &Fragment| {
            let mut relays = self.fragments.iter();
            relays.any(|(&relay, fragments)| self.directory.is_relay_active(relay) && fragments.contains(fragment))
                || self.storage.receipts.iter().any(|(token_id, ..)| *token_id == compute_token_id(fragment))
        };
        let departure_times = self.fragments.iter().filter_map(|(&relay, fragments)| {
            let time = self.directory.get_relay(relay)?.get_departure_time()?;
            let mut fragments = fragments.iter().filter(|fragment| fragment.manifest.private.address == *address);
            (!fragments.all(is_repaired)).then(|| Timestamp(time.0 - 1))
        });
        self.storage.repair_time.or(departure_times.min()).unwrap_or(self.directory.timestamp())
    }
}
