//! Finds the explicit polls that report themselves complete, although they missed a message.

use super::Verdict;
use super::qualification::Qualifier;
use crate::history::{CompletePoll, Delivery, SentMessage};

/// `messages` has each message with its first delivery, sorted by recipient.
pub(super) fn check_complete_polls(
    polls: &[CompletePoll],
    messages: &[(&SentMessage, Option<&Delivery>)],
    qualifier: &Qualifier<'_>,
    verdict: &mut Verdict,
) {
    for poll in polls {
        let mailbox = &messages[messages.partition_point(|(message, _)| message.recipient < poll.device)..];
        let missed_messages: Vec<_> = mailbox
            .iter()
            .take_while(|(message, _)| message.recipient == poll.device)
            .filter(|(_, delivery)| delivery.is_none_or(|delivery| delivery.time > poll.end))
            .filter(|(message, _)| qualifier.is_recoverable(message, &(poll.start..poll.end)))
            .map(|(message, _)| message)
            .collect();
        // A report does not identify a pending message of which no envelope is open, so the counts are compared.
        if missed_messages.len() > poll.pending_count as usize {
            verdict.add_violation(
                |violations| &mut violations.false_complete,
                || format!("false_complete: {poll:?} missed {missed_messages:?}"),
            );
        }
    }
}
