//! Separates the two histories that a restart of release 0.2.0 left on one chain.
//!
//! The certificates of both are valid, so an engine connects only to peers whose stored blocks have the same restart
//! time. A validator obtains its own by one replay without peers, and discards its blocks once it knows of a later one.

use std::io;
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use gullwing_consensus::Committee as _;
use gullwing_ledger::Ledger;
use gullwing_protocol::time::Timestamp;
use tokio::time::sleep;

use super::Node;
use super::handover::Handover;
use super::term::Term;

const REPLAY_POLL_INTERVAL: Duration = Duration::from_millis(20);
const PEER_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// What must be stored before the engine starts again.
pub(super) enum HistoryUpdate {
    /// The stored blocks have this restart time.
    Identified(Timestamp),
    /// The restart at this time has superseded the stored blocks.
    Superseded(Timestamp),
}

async fn wait_for_replay(term: &Term) {
    while !term.get_status().has_replayed {
        sleep(REPLAY_POLL_INTERVAL).await;
    }
}

impl Node {
    /// Returns the time of the last restart of the history that this validator follows, or zero.
    pub(super) async fn get_restart_time(&self) -> Timestamp {
        let stored_time = self.current_term.get_term().and_then(|term| term.stored_restart_time.get().copied());
        self.service.ledger.read().await.get_restart_time().max(stored_time.unwrap_or_default())
    }

    pub(super) async fn identify_history(&self, term: &Term) -> HistoryUpdate {
        wait_for_replay(term).await;
        HistoryUpdate::Identified(self.get_restart_time().await)
    }

    /// A validator that votes has found a quorum with its own history.
    pub(super) async fn wait_for_later_restart(&self, term: &Term) -> HistoryUpdate {
        while term.stored_restart_time.get().is_some() && !term.get_status().is_voting {
            if term.get_status().has_replayed
                && let Some(update) = self.find_later_restart(term).await
            {
                return update;
            }
            sleep(PEER_POLL_INTERVAL).await;
        }
        std::future::pending().await
    }

    pub(super) async fn poll_later_restart(&self, term: &Term) -> HistoryUpdate {
        loop {
            match self.find_later_restart(term).await {
                Some(update) => return update,
                None => sleep(PEER_POLL_INTERVAL).await,
            }
        }
    }

    /// Asks each member once. A restart counts if more than f report it, or if this validator's own files confirm it.
    pub(super) async fn find_later_restart(&self, term: &Term) -> Option<HistoryUpdate> {
        let (members, own_time) = (&term.membership.members, self.get_restart_time().await);
        let mut responses = FuturesUnordered::new();
        for member in members.iter().filter(|member| member.id != self.service.get_id()) {
            responses.push(self.fetch_restart_time(member.clone()));
        }
        let mut times = Vec::new();
        while let Some(response) = responses.next().await {
            let Some(time) = response.filter(|time| *time > own_time) else { continue };
            times.push(time);
            let report_count = times.iter().filter(|other| **other == time).count();
            // A restart raises the height to its time, so the watermark shows one that this validator has applied.
            let follows_blocks = time > self.service.ledger.read().await.timestamp();
            if report_count > members.len() - term.membership.count_quorum()
                || time == self.bootstrap_directory.directory().settings.restarted_at
                || (follows_blocks && Some(time.0) <= self.watermark.lock().get_record().get_known_height())
            {
                return Some(HistoryUpdate::Superseded(time));
            }
        }
        None
    }

    /// Refuses a `handover` of the history that a restart in the stored blocks has superseded.
    pub(super) async fn check_handover_history(&self, handover: &Handover) -> io::Result<()> {
        if handover.certificate.header.restart_number == 0
            && let Some(term) = self.current_term.get_term()
            && term.stored_restart_time.get() > Some(&Timestamp::default())
        {
            let next =
                Ledger::decode_snapshot(&self.service.inputs.genesis, &handover.state).map_err(io::Error::other)?;
            wait_for_replay(&term).await;
            if next.get_restart_time() < self.service.ledger.read().await.get_restart_time() {
                return Err(io::Error::other("the handover belongs to a history that a restart has superseded"));
            }
        }
        Ok(())
    }
}
