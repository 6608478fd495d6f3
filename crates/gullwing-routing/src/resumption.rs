//! When a link may start with a ticket instead of a handshake, and what may be sent before its guard responds.

use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::time::Epoch;
use gullwing_transport::datagram::{Ticket, TicketSlot};

use crate::context::Context;
use crate::guard_link::LinkPlan;
use crate::guard_set::GuardSet;
use crate::transport::Transport;

/// A ticket lets a guard recognize the client, so it is used only where its session could have stayed open.
#[derive(Clone, Copy, PartialEq, Eq)]
struct TicketScope {
    guard: RelayIndex,
    set: GuardSet,
    epoch: Epoch,
}

/// The tickets are never stored: a restored copy of the store would use one twice.
#[derive(Default)]
pub(crate) struct Resumption {
    tickets: Vec<(TicketScope, TicketSlot)>,
    /// Whether a guard has responded, and agreed with the clock, since a message was last sealed without waiting for one.
    pub may_seal_early: bool,
}

impl Context {
    /// Removes the ticket for the link of `plan` and those of other epochs. Returns it if the link may use it.
    pub fn take_ticket(&mut self, plan: &LinkPlan) -> Option<Ticket> {
        let scope = TicketScope { guard: plan.guard, set: plan.set, epoch: plan.epoch };
        self.resumption.tickets.retain(|(other, _)| other.epoch == scope.epoch);
        let (_, slot) = self.resumption.tickets.extract_if(.., |(other, _)| *other == scope).last()?;
        // After one guard has failed, only a handshake shows whether datagrams arrive at all.
        let is_first_attempt = !plan.follows_refusal && !self.links.has_link_in_set(plan.set);
        slot.take_ticket().filter(|_| is_first_attempt && plan.transport == Transport::Datagrams)
    }

    /// Keeps the ticket that the session of `plan` has or will get.
    pub fn keep_ticket(&mut self, plan: &LinkPlan, slot: TicketSlot) {
        self.resumption.tickets.reserve_exact(1);
        self.resumption.tickets.push((TicketScope { guard: plan.guard, set: plan.set, epoch: plan.epoch }, slot));
    }
}
