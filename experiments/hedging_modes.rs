//! Excerpts of the hedging modes that lost in `journal/hedging.md`. They build and run at commit 989ba4b.

/// What a send duplicates from the start. Everything else, and every poll, is hedged on a timer.
/// `journal/hedging.md` compares the modes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Hedging {
    /// Nothing. The second guard then sees the client only when the first fails, but a dead guard costs a timeout.
    /// Use it where a dial is expensive, as through Tor.
    Timer,
    /// Two guards are dialed at once, and only the first that answers gets a handshake. That saves a send about 600
    /// bytes, but costs a timeout when a guard's host answers and its process does not. Use it where bytes matter most.
    ImmediateDial,
    /// Two guards get a handshake at once, and the preferred one of those that complete it is kept.
    #[default]
    ImmediateHandshake,
    /// As `ImmediateHandshake`, and the puts go through two middles unless one has just answered. That hides a dead
    /// middle that the guard has not detected yet. It is off because it doubles a send's bytes for a gain beyond the
    /// 99th percentile. Use it on an unmetered link.
    ImmediatePut,
}

impl RoutingOptions {
    /// Returns the number of guards that are dialed without waiting for a timer.
    pub(super) fn get_dial_count(&self, direction: Direction) -> usize {
        if direction == Direction::Send && self.hedging != Hedging::Timer { 2 } else { 1 }
    }

    /// Returns the number of dialed guards that get a handshake.
    pub(super) fn get_handshake_count(&self, direction: Direction) -> usize {
        if self.hedging == Hedging::ImmediateDial { 1 } else { self.get_dial_count(direction) }
    }

    /// Returns the number of middles that get a request without waiting for a timer.
    pub(super) fn get_copy_count(&self, direction: Direction) -> usize {
        if direction == Direction::Send && self.hedging == Hedging::ImmediatePut { 2 } else { 1 }
    }
}

impl Exchange {
    fn transmit_requests(&mut self, state: &mut State, request_ids: &[RequestId], link_id: LinkId, now: Instant) {
        let paths = self.rank_paths(state, link_id, now);
        let preferred_path = paths.first().and_then(|&id| state.circuits.get_circuit(self.circuit_id).get_path(id));
        let is_path_live =
            preferred_path.and_then(|path| path.last_reply_at).is_some_and(|at| now < at + LIVENESS_PERIOD);
        let mut forwards = BTreeMap::<PathId, Vec<Forward>>::new();
        let mut has_retry = false;
        for &request_id in request_ids {
            let is_retry = !self.requests[&request_id].attempts.is_empty();
            has_retry |= is_retry;
            let copy_count = if is_retry || is_path_live {
                1
            } else {
                self.router.core().options.get_copy_count(self.circuit_id.direction())
            };
            let result = (0..copy_count).try_for_each(|_| {
                let (path_id, forward) = self.seal_attempt(state, request_id, &paths, link_id, now)?;
                forwards.entry(path_id).or_default().push(forward);
                Ok(())
            });
            if let Err(error) = result {
                self.fail_request(state.circuits.get_circuit(self.circuit_id), request_id, error);
            }
        }
        let Some(link) = state.links.get_link(link_id) else { return };
        for (path_id, forwards) in forwards {
            let path = state.circuits.get_circuit(self.circuit_id).get_path(path_id);
            if let Some(Err(error)) = path.map(|path| path.send_forwards(forwards, link, &mut state.rng)) {
                tracing::debug!(%error, "a cell was not sent");
            }
        }
        self.probe_guard(state, link_id, has_retry, now);
    }
}
