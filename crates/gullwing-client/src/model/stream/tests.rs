//! The invariants of both ends of a stream, on a network that loses, delays, duplicates and truncates headers.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use gullwing_protocol::message::{
    AcknowledgedRange, ConversationHeader, MessageId, MessageReference, StreamAcknowledgement, StreamId,
};
use gullwing_protocol::time::{Epoch, Timestamp};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};

use super::*;

const STREAM_ID: StreamId = StreamId([1; 8]);
const RETENTION_EPOCH_COUNT: u32 = 7;
const SEED_COUNT: u64 = 400;

#[derive(Clone)]
struct Sender {
    stream: SentStream,
    entries: BTreeMap<u32, SentEntry>,
    confirmed_sequences: BTreeSet<u32>,
}

#[derive(Clone)]
struct Envelope {
    /// Absent for a control message.
    message: Option<MessageReference>,
    header: ConversationHeader,
    epoch: Epoch,
}

impl Sender {
    fn new() -> Self {
        Self {
            stream: SentStream::new(STREAM_ID, None),
            entries: BTreeMap::new(),
            confirmed_sequences: BTreeSet::new(),
        }
    }

    fn find_message(&self, sequence: u32) -> Option<MessageReference> {
        self.entries.get(&sequence).map(|entry| MessageReference { sequence, id: entry.id })
    }

    fn append_message(&mut self, rng: &mut StdRng) -> u32 {
        let entry = SentEntry::new(MessageId(rng.random()), self.entries.get(&self.stream.length).copied());
        self.stream.length += 1;
        self.entries.insert(self.stream.length, entry);
        self.stream.length
    }

    /// Returns the envelope of the message `sequence`, or of a control message if that is 0.
    fn save_message(&mut self, sequence: u32, epoch: Epoch, is_repeat: bool) -> Envelope {
        let saved_ranges = self.stream.list_saved_ranges();
        let last_sequence = saved_ranges.first().map_or(0, |range| *range.end());
        let previous = self.find_message(sequence.checked_sub(1).unwrap_or(last_sequence));
        if sequence > 0 {
            self.stream.record_save(sequence, epoch, is_repeat);
        }
        let header = ConversationHeader { sequence, previous, saved_ranges, ..ConversationHeader::default() };
        Envelope { message: self.find_message(sequence), header, epoch }
    }

    fn apply_acknowledgement(&mut self, acknowledgement: &StreamAcknowledgement, epochs: [Epoch; 2]) -> Conclusions {
        let [sealed_epoch, current_epoch] = epochs;
        let retained_epoch = sealed_epoch - RETENTION_EPOCH_COUNT;
        let window = RepeatWindow { current_epoch, retained_epoch, oldest_epoch: Epoch(0) };
        let get_entry = |sequence| Ok::<_, Infallible>(self.entries.get(&sequence).copied());
        let Ok(conclusions) = self.stream.apply_acknowledgement(acknowledgement, window, get_entry);
        for sequence in &conclusions.confirmed_sequences {
            assert!(self.confirmed_sequences.insert(*sequence), "sequence={sequence} is confirmed twice");
        }
        conclusions
    }
}

#[derive(Default)]
struct Recipient {
    stream: ReceivedStream,
    predecessors: BTreeMap<MessageReference, Option<MessageReference>>,
    stated_sequences: BTreeSet<u32>,
}

impl Recipient {
    fn has_sequence(&self, sequence: u32) -> bool {
        self.predecessors.keys().any(|message| message.sequence == sequence)
    }

    fn open_envelope(&mut self, Envelope { message, header, .. }: &Envelope) {
        if let Some(message) = *message
            && self.predecessors.insert(message, header.previous).is_none()
        {
            self.stream.apply_update(&StreamUpdate::Received { message, previous: header.previous });
        }
        let named_message = header.previous.filter(|previous| !self.predecessors.contains_key(previous));
        let (ranges, absence) = (header.saved_ranges.clone(), Absence::new(Timestamp(0), Timestamp(1)));
        self.stated_sequences.extend(ranges.iter().flat_map(|range| range.clone().take(MAX_GAP_LENGTH)));
        self.stream.apply_update(&StreamUpdate::Saved { ranges, named_message, absence });
    }

    fn search_gaps(&mut self) -> Vec<Option<MessageId>> {
        self.stream.record_search(Search { start_time: Timestamp(0), has_pending_envelopes: false }).concat()
    }

    /// Returns the acknowledgement of a header with at most `max_length` bytes, if it fits.
    fn build_acknowledgement(&self, max_length: usize) -> Option<StreamAcknowledgement> {
        let acknowledgements = vec![self.stream.build_acknowledgement(STREAM_ID)];
        let mut header = ConversationHeader { acknowledgements, ..ConversationHeader::default() };
        header.truncate_lists(max_length);
        header.acknowledgements.pop()
    }

    fn answer_query(&mut self, message: MessageReference) {
        let get_previous = |message| Ok::<_, Infallible>(self.predecessors.get(&message).copied().flatten());
        if self.predecessors.contains_key(&message) {
            let Ok(()) = self.stream.split_range(message, get_previous);
        } else {
            self.stream.apply_update(&StreamUpdate::Queried(message));
        }
    }
}

/// One sender and one recipient, with the envelopes that wait for each.
struct Scenario {
    rng: StdRng,
    sender: Sender,
    recipient: Recipient,
    epoch: Epoch,
    pending_sequences: Vec<u32>,
    saved_sequences: BTreeSet<u32>,
    reported_sequences: BTreeSet<u32>,
    envelopes: Vec<Envelope>,
    /// Each with its epoch, and the numbers that the recipient had then.
    replies: Vec<(StreamAcknowledgement, Epoch, BTreeSet<u32>)>,
}

impl Scenario {
    fn save_message(&mut self, sequence: u32, is_repeat: bool, is_reliable: bool) {
        let mut envelope = self.sender.save_message(sequence, self.epoch, is_repeat);
        self.saved_sequences.extend(envelope.message.map(|message| message.sequence));
        if !is_reliable {
            envelope.header.truncate_lists(self.rng.random_range(30..100));
        }
        if is_reliable || self.rng.random_ratio(2, 3) {
            self.envelopes.push(envelope);
        }
    }

    /// Asserts that exactly the messages that were stated as saved, have not arrived and were not reported are reported.
    fn run_complete_poll(&mut self) {
        self.envelopes.shuffle(&mut self.rng);
        self.envelopes.drain(..).for_each(|envelope| self.recipient.open_envelope(&envelope));
        let mut sequences = &self.recipient.stated_sequences - &self.reported_sequences;
        sequences.retain(|sequence| !self.recipient.has_sequence(*sequence));
        assert!(sequences.is_subset(&self.saved_sequences));
        let ids = self.recipient.search_gaps();
        assert_eq!(ids.len(), sequences.len());
        for (id, sequence) in ids.iter().zip(&sequences) {
            assert!(id.is_none_or(|id| id == self.sender.entries[sequence].id), "sequence={sequence}");
        }
        assert_eq!(self.recipient.stream.get_search_deadline(), None);
        self.reported_sequences.extend(sequences);
    }

    fn save_reply(&mut self, max_length: usize) {
        let sequences = self.recipient.predecessors.keys().map(|message| message.sequence).collect();
        let acknowledgement = self.recipient.build_acknowledgement(max_length);
        self.replies.extend(acknowledgement.map(|acknowledgement| (acknowledgement, self.epoch, sequences)));
    }

    fn open_reply(&mut self, index: usize, is_reliable: bool) {
        let (acknowledgement, epoch, received_sequences) = self.replies[index].clone();
        let conclusions = self.sender.apply_acknowledgement(&acknowledgement, [epoch, self.epoch]);
        assert!(!conclusions.has_foreign_range);
        assert!(conclusions.confirmed_sequences.iter().all(|sequence| received_sequences.contains(sequence)));
        for sequence in conclusions.repeated_sequences {
            assert!(self.saved_sequences.contains(&sequence) && !received_sequences.contains(&sequence));
            assert!(!self.sender.confirmed_sequences.contains(&sequence), "sequence={sequence} was confirmed");
            self.save_message(sequence, true, is_reliable);
        }
    }

    fn skip_epochs(&mut self, epoch_count: u32) {
        self.epoch = self.epoch + epoch_count;
        self.envelopes.retain(|envelope| envelope.epoch + RETENTION_EPOCH_COUNT >= self.epoch);
    }

    fn run_random_action(&mut self) {
        let (sequence_count, reply_count) = (self.pending_sequences.len(), self.replies.len());
        match self.rng.random_range(0..16) {
            0..4 => self.pending_sequences.push(self.sender.append_message(&mut self.rng)),
            action @ 4..9 if sequence_count > 0 => {
                let sequence = self.pending_sequences.swap_remove(self.rng.random_range(0..sequence_count));
                // The first action withdraws it.
                if action > 4 {
                    self.save_message(sequence, false, false);
                }
            }
            9 => self.save_message(0, false, false),
            10 => {
                self.envelopes.choose(&mut self.rng).into_iter().for_each(|other| self.recipient.open_envelope(other))
            }
            11 => self.run_complete_poll(),
            12 => {
                let max_length = self.rng.random_range(30..150);
                self.save_reply(max_length);
            }
            13 | 14 if reply_count > 0 => {
                let index = self.rng.random_range(0..reply_count);
                self.open_reply(index, false);
            }
            _ => {
                let epoch_count = self.rng.random_range(0..10);
                self.skip_epochs(epoch_count);
            }
        }
    }
}

#[test]
fn no_header_causes_a_false_confirmation_report_or_repeat_and_every_saved_message_arrives() {
    for seed in 0..SEED_COUNT {
        println!("seed={seed}");
        let mut scenario = Scenario {
            rng: StdRng::seed_from_u64(seed),
            sender: Sender::new(),
            recipient: Recipient::default(),
            epoch: Epoch(100),
            pending_sequences: Vec::new(),
            saved_sequences: BTreeSet::new(),
            reported_sequences: BTreeSet::new(),
            envelopes: Vec::new(),
            replies: Vec::new(),
        };
        (0..150).for_each(|_| scenario.run_random_action());
        scenario.skip_epochs(RETENTION_EPOCH_COUNT + 1);
        for _ in 0..2 {
            scenario.run_complete_poll();
            scenario.save_reply(usize::MAX);
            scenario.open_reply(scenario.replies.len() - 1, true);
        }
        assert_eq!(scenario.sender.confirmed_sequences, scenario.saved_sequences);
    }
}

/// Returns copies of one sender, and those of their envelopes that are not lost.
fn write_branches(rng: &mut StdRng) -> (Vec<Sender>, Vec<Envelope>) {
    let (mut senders, mut envelopes) = (vec![Sender::new()], Vec::new());
    for _ in 0..40 {
        let index = rng.random_range(0..senders.len());
        if senders.len() < 4 && rng.random_ratio(1, 8) {
            senders.push(senders[index].clone());
        }
        let sequence = senders[index].append_message(rng);
        envelopes.push(senders[index].save_message(sequence, Epoch(0), false));
    }
    envelopes.retain(|_| rng.random_ratio(4, 5));
    (senders, envelopes)
}

#[test]
fn each_copy_of_a_store_gets_confirmations_of_exactly_its_delivered_messages() {
    for seed in 0..SEED_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let ((senders, mut envelopes), mut recipient) = (write_branches(&mut rng), Recipient::default());
        envelopes.shuffle(&mut rng);
        envelopes.iter().for_each(|envelope| recipient.open_envelope(envelope));
        for mut sender in senders {
            for sequence in (1..=sender.stream.length).rev() {
                if !sender.confirmed_sequences.contains(&sequence) {
                    recipient.answer_query(sender.find_message(sequence).unwrap());
                    sender.apply_acknowledgement(&recipient.build_acknowledgement(usize::MAX).unwrap(), [Epoch(0); 2]);
                }
            }
            let mut sequences = BTreeSet::from_iter(1..=sender.stream.length);
            sequences.retain(|sequence| recipient.predecessors.contains_key(&sender.find_message(*sequence).unwrap()));
            assert_eq!(sender.confirmed_sequences, sequences, "seed={seed}");
        }
    }
}

#[test]
fn every_arrival_order_reports_each_named_message_of_any_copy_that_is_lost_and_no_other() {
    for seed in 0..SEED_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let (_, mut envelopes) = write_branches(&mut rng);
        let named_ids = BTreeSet::from_iter(envelopes.iter().filter_map(|envelope| Some(envelope.header.previous?.id)));
        let lost_ids = &named_ids - &envelopes.iter().filter_map(|envelope| Some(envelope.message?.id)).collect();
        let reports = [(); 3].map(|()| {
            let mut recipient = Recipient::default();
            envelopes.shuffle(&mut rng);
            envelopes.iter().for_each(|envelope| recipient.open_envelope(envelope));
            let ids = recipient.search_gaps();
            assert_eq!(BTreeSet::from_iter(ids.iter().flatten().copied()), lost_ids, "seed={seed}");
            assert_eq!(recipient.search_gaps(), [], "seed={seed}");
            (ids.len(), recipient.stream.build_acknowledgement(STREAM_ID).missing_ranges)
        });
        assert!(reports.iter().all(|report| *report == reports[0]), "seed={seed}: {reports:?}");
    }
}

#[test]
fn a_query_is_answered_whenever_it_arrives() {
    for seed in 0..SEED_COUNT {
        let (mut rng, mut sender) = (StdRng::seed_from_u64(seed), Sender::new());
        let mut envelopes = vec![None];
        let backups = Vec::from_iter((0..8).map(|_| {
            let sequence = sender.append_message(&mut rng);
            envelopes.push(Some(sender.save_message(sequence, Epoch(0), false)));
            sender.clone()
        }));
        let (mut restored, mut recipient) = (backups.choose(&mut rng).unwrap().clone(), Recipient::default());
        envelopes.shuffle(&mut rng);
        for envelope in &envelopes {
            match envelope {
                Some(envelope) => recipient.open_envelope(envelope),
                None => recipient.answer_query(restored.find_message(restored.stream.length).unwrap()),
            }
        }
        restored.apply_acknowledgement(&recipient.build_acknowledgement(usize::MAX).unwrap(), [Epoch(0); 2]);
        assert_eq!(restored.stream.find_unconfirmed_range(), None, "seed={seed}");
    }
}

#[test]
fn extreme_numbers_cost_bounded_work() {
    let mut rng = StdRng::seed_from_u64(0);
    let sequences = [0, 1, 2, u32::MAX - 1, u32::MAX];
    let (mut sender, mut recipient) = (Sender::new(), Recipient::default());
    for sequence in 1..=2 {
        sender.append_message(&mut rng);
        sender.save_message(sequence, Epoch(0), false);
    }
    for _ in 0..2000 {
        let [first, last, other] = [(); 3].map(|()| *sequences.choose(&mut rng).unwrap());
        let [message, previous] =
            [last.max(1), other].map(|sequence| MessageReference { sequence, id: MessageId(rng.random()) });
        let header =
            ConversationHeader { previous: Some(previous), saved_ranges: vec![first..=last], ..Default::default() };
        recipient.open_envelope(&Envelope { message: Some(message), header, epoch: Epoch(0) });
        recipient.answer_query(message);
        assert!(recipient.search_gaps().len() <= MAX_GAP_LENGTH + 1);
        let ranges = vec![AcknowledgedRange { first_sequence: first, last_sequence: last, id_checksum: rng.random() }];
        let missing_ranges = vec![other..=last];
        let acknowledgement =
            StreamAcknowledgement { stream_id: STREAM_ID, omitted_sequence: other, ranges, missing_ranges };
        assert!(sender.apply_acknowledgement(&acknowledgement, [Epoch(0); 2]).confirmed_sequences.is_empty());
    }
}
