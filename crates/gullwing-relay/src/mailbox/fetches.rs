//! Pages, leases and cover pushes.

use std::time::Duration;

use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::cover::CoverRequest;
use gullwing_protocol::mailbox::VerifiedAuthorization;
use gullwing_protocol::request::{
    FragmentForm, GroupStatus, MAX_PROOF_PAGE_LENGTH, OTHER_HALF_START, Refusal, Response, StoreState,
};

use super::cover_pushes::CoverPush;
use super::operation::PageBounds;
use super::{FragmentRoute, MailboxService, compute_group};
use crate::context::RelayContext;
use crate::replication::extend_repair_time;
use crate::store::GroupId;

/// The most fragments in a page. It bounds the time for which a flooded mailbox occupies the event loop.
const MAX_PAGE_LENGTH: usize = 64;
/// A page takes at most the free part of its link's send queue divided by this. Pages thus shrink under load,
/// instead of displacing other mailboxes' responses.
const PAGE_QUEUE_DIVISOR: usize = 48;

impl MailboxService {
    pub(super) fn send_page(
        &mut self,
        context: &mut RelayContext,
        FragmentRoute { request: id, form, .. }: FragmentRoute,
        mailbox: &VerifiedAuthorization,
        PageBounds { start, last_byte, limit }: PageBounds,
        cover: CoverRequest,
    ) -> Result<(), Refusal> {
        let group = GroupId { epoch: mailbox.epoch, group: compute_group(context, mailbox) };
        if !self.catch_up.is_caught_up(group.epoch, group.group) {
            return Err(Refusal::CatchingUp);
        }
        let middle = self.channels.get_mut(id.channel).ok_or(Refusal::Overloaded)?.previous_hop();
        let is_proof_page = matches!(form, FragmentForm::Proof(_));
        let max_length = match is_proof_page {
            true => MAX_PROOF_PAGE_LENGTH,
            false => (context.links.get_queue_capacity(middle) / PAGE_QUEUE_DIVISOR).clamp(1, MAX_PAGE_LENGTH),
        };
        let repair_time = extend_repair_time(&context.directory, group, self.store.replica().get_repair_time(group));
        let page = self.store.read_page(
            mailbox.epoch,
            &mailbox.address,
            &start.to_lower_bound(),
            max_length.min(limit.into()),
        );
        let mut page = page.map_err(|error| error.to_refusal())?;
        page.fragments
            .retain(|fragment| last_byte == u8::MAX || fragment.manifest.public.token.compute_id().0[0] <= last_byte);
        let has_other_half = cover.filter().filter_page(&mut page.fragments);
        context.metrics.fetches.inc();
        context.metrics.served_fragments.inc_by(page.fragments.len() as u64);
        let coding = context.directory.parameters().coding;
        let padding = cover.list_page_padding(page.fragments.len()).map(|index| form.build_cover(index, coding));
        let mut entries: Vec<_> =
            page.fragments.iter().map(|fragment| form.convert_fragment(fragment, coding)).chain(padding).collect();
        // The client gets what is readable, but must not count this relay as one that has listed the mailbox.
        // Ranges are fetched in parallel, so the last one may have ended before another meets the unreadable slot.
        let is_refused = (page.has_unreadable_fragments || self.catch_up.has_handed_over())
            && page.next_start.is_none_or(|start| start.0[0] > last_byte);
        let fragment_count = entries.len() as u16;
        if is_refused || !is_proof_page {
            entries.drain(..).for_each(|entry| self.send_response(context, id, Response::Fragment(entry)));
        }
        if is_refused {
            return Err(Refusal::CatchingUp);
        }
        let next_start = if has_other_half { Some(OTHER_HALF_START) } else { page.next_start.map(TokenPrefix::from) };
        // A client that takes this relay for one of the first n has an old directory, and must not rely on its hints.
        let hint_age_s = match is_first_choice(context, group) {
            true => self.catch_up.hints().get_age_s(group, &mailbox.address, context.now),
            false => 0,
        };
        let state = match (page.has_unrepaired_loss, page.is_final) {
            (true, _) => StoreState::Lost,
            (false, true) => StoreState::Final,
            (false, false) => StoreState::Open,
        };
        let status = GroupStatus::new(state, repair_time, context.directory.parameters().calendar, group.epoch);
        let summary = match entries.is_empty() {
            true => Response::FetchEnd { fragment_count, next_start, status, hint_age_s },
            false => Response::ProofPage { proofs: entries, next_start, status, hint_age_s },
        };
        self.send_response(context, id, summary);
        Ok(())
    }

    /// Starts or renews a subscription, and schedules the pushes of `cover`.
    pub(super) fn add_lease(
        &mut self,
        context: &RelayContext,
        route: FragmentRoute,
        mailbox: &VerifiedAuthorization,
        duration: Duration,
        cover: CoverRequest,
    ) -> Result<(), Refusal> {
        let (mailbox, channel) = ((mailbox.epoch, mailbox.address), route.request.channel);
        let middle = self.channels.get_mut(channel).ok_or(Refusal::Overloaded)?.previous_hop();
        let middle = context.directory.find_relay(middle).ok_or(Refusal::NotCandidate)?;
        self.subscriptions.add_lease(middle.index, mailbox, route, duration, context.now);
        for (delay, envelope_index) in cover.list_dithered_pushes(mailbox.1) {
            let push = CoverPush { channel, mailbox, envelope_index };
            self.cover_pushes.add_push(context.now + delay, push, self.channels.is_protected(channel));
        }
        Ok(())
    }

    /// Pushes the hints that have arrived since the last call to the subscribers of their mailboxes.
    pub(crate) fn push_hints(&mut self, context: &mut RelayContext) {
        let mailboxes = self.catch_up.hints().take_new_mailboxes();
        if !mailboxes.is_empty() {
            let group_count = context.directory.parameters().group_count;
            for route in self.subscriptions.find_subscribers(&mailboxes, group_count, context.now) {
                self.send_response(context, route.request, Response::Hint);
            }
        }
    }

    pub(super) fn send_due_cover_pushes(&mut self, context: &mut RelayContext) {
        while let Some(CoverPush { channel, mailbox, envelope_index }) = self.cover_pushes.pop_due_push(context.now) {
            let is_own_route = |route: &FragmentRoute| route.request.channel == channel;
            let route = self.subscriptions.get_subscribers(mailbox, context.now).find(is_own_route);
            let Some(FragmentRoute { request, form, .. }) = route else { continue };
            let fragment = form.build_cover(envelope_index, context.directory.parameters().coding);
            self.send_response(context, request, Response::Push(fragment));
        }
    }
}

/// Returns whether this relay is among the first n of the preference list of `group`.
fn is_first_choice(context: &RelayContext, group: GroupId) -> bool {
    let placement = context.directory.get_placement(group.epoch, group.group);
    let mut first_choices =
        placement.preference_list.iter().take(context.directory.parameters().coding.fragment_count.into());
    context.get_own_entry().is_some_and(|entry| first_choices.any(|&relay| relay == entry.index))
}
