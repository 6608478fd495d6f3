//! The `receive` command.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitCode;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::ensure;
use gullwing_client::{
    Client, ClientError, ErrorKind, Event, MissingMessage, OverlapWait, PendingMessage, PollMode, PollReport,
    RetainedEvent,
};
use gullwing_protocol::time::Timestamp;
use tokio::sync::mpsc::{self, UnboundedReceiver};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::contacts::print_contact_change;
use super::context::{Context, parse_seconds};
use super::history::{describe_deliveries, print_message};
use super::identity::{CLIENT_ROLE, open_client};
use super::output::{Output, format_name, format_time, show_progress};
use super::send::{PENDING_EXIT_CODE, describe_report};
use crate::process::{watch_hangup_signal, watch_termination_signals};
use crate::records::{build_missing_record, build_pending_record};

/// The longest time for which messages are withheld, so that they are printed in order.
const MAX_SORTING_DELAY: Duration = Duration::from_secs(8);
/// The pause before a follower prints again, after its store was locked or its disk full.
const STORE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How often a follower looks for the messages that other processes have fetched.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// For how long the messages that have arrived are still printed after a signal.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub(super) struct ReceiveArguments {
    /// Keep running, and print messages as they arrive
    #[arg(long)]
    follow: bool,
    /// Do not wait. A relay that a message needs is asked at once, even if it can then link your addresses or this device
    #[arg(long, conflicts_with = "follow")]
    no_wait: bool,
    /// Poll only this mailbox, without waiting for the sake of the others. Poll those minutes apart
    #[arg(long, value_name = "NAME", conflicts_with = "follow")]
    mailbox: Option<String>,
    /// The time without a new message after which an incomplete poll ends. Slow connections extend it
    #[arg(long, value_name = "SECONDS", default_value = "20", value_parser = parse_seconds)]
    #[arg(conflicts_with = "follow")]
    timeout: Duration,
}

pub(super) async fn receive_messages(context: &Context, arguments: ReceiveArguments) -> anyhow::Result<ExitCode> {
    let client = open_client(context).await?;
    let (sender, events) = mpsc::unbounded_channel();
    client.set_event_handler(move |event| drop(sender.send(event)));
    client.enable_event_retention();
    let mut printer = MessagePrinter {
        client,
        mailbox: arguments.mailbox,
        data_directory: context.get_data_directory(CLIENT_ROLE)?,
        events,
        unprinted_events: Vec::new(),
        has_printed_earlier_events: false,
        output: context.output,
        shutdown: watch_termination_signals()?,
        output_deadline: OnceLock::new(),
    };
    watch_hangup_signal(&printer.shutdown)?;
    let result = if arguments.follow {
        printer.follow_mailboxes().await.map(|()| ExitCode::SUCCESS)
    } else {
        let mode = if arguments.no_wait { PollMode::Immediate } else { PollMode::Full };
        printer.poll_mailboxes(mode, arguments.timeout).await
    };
    let output_result = printer.print_retained_events(|_| true).and_then(|()| printer.print_events());
    match output_result.and(result) {
        Err(error) if error.is::<OutputInterrupted>() => {
            eprintln!("warning: {error}");
            Ok(if arguments.follow { ExitCode::SUCCESS } else { PENDING_EXIT_CODE.into() })
        }
        result => result,
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the output was interrupted: the next `receive` prints the remaining messages")]
struct OutputInterrupted;

fn is_store_error(error: &anyhow::Error) -> bool {
    error.downcast_ref().map(ClientError::kind) == Some(ErrorKind::Storage)
}

/// A follower's search for the retained events of other processes.
struct EventScan {
    /// Those that the last scan found.
    keys: BTreeSet<u64>,
    next_time: Instant,
    /// When they are printed even if more keep arriving.
    print_deadline: Instant,
}

struct MessagePrinter {
    client: Client,
    /// The only mailbox to poll.
    mailbox: Option<String>,
    data_directory: PathBuf,
    events: UnboundedReceiver<Event>,
    unprinted_events: Vec<Event>,
    /// Whether it has printed what an earlier command that failed did not.
    has_printed_earlier_events: bool,
    output: Output,
    shutdown: CancellationToken,
    /// Set by the first output after a signal.
    output_deadline: OnceLock<Instant>,
}

impl MessagePrinter {
    /// Runs `operation` until a signal, on another thread, so that a slow disk or reader of the output does not stall it.
    fn spawn_reception<T: Send + 'static>(
        &self,
        operation: impl Future<Output = Result<T, ClientError>> + Send + 'static,
    ) -> impl Future<Output = anyhow::Result<Option<T>>> + 'static {
        let task = AbortOnDropHandle::new(tokio::spawn(self.shutdown.clone().run_until_cancelled_owned(operation)));
        async { Ok(task.await?.transpose()?) }
    }

    async fn poll_mailboxes(&mut self, mode: PollMode, timeout: Duration) -> anyhow::Result<ExitCode> {
        self.print_events()?;
        let run_poll = async |timeout| {
            let result = self.run_poll(mode, timeout).await?;
            self.print_events()?;
            Ok(result)
        };
        match repeat_poll(timeout, run_poll).await? {
            Some(report) => self.print_outcome(&report),
            None => Ok(report_incomplete_poll("the poll was interrupted", self.client.get_retry_deadline()?)),
        }
    }

    /// Returns `None` after a signal. Messages are printed in sorted batches, of which a fast link has only one.
    async fn run_poll(&mut self, mode: PollMode, timeout: Duration) -> anyhow::Result<Option<PollResult>> {
        let (client, mailbox) = (self.client.clone(), self.mailbox.clone());
        let mut poll = pin!(self.spawn_reception(async move {
            match &mailbox {
                Some(name) => client.poll_mailbox(name, mode, timeout).await,
                None => client.poll(mode, timeout).await,
            }
        }));
        let (progress, mut print_time) = (show_progress("Asking the relays"), Instant::now() + MAX_SORTING_DELAY);
        let (mut events, mut message_count, mut printed_count) = (Vec::new(), 0, 0);
        let mut progress_time = Instant::now();
        loop {
            tokio::select! {
                result = &mut poll => {
                    let Some(report) = result? else { return Ok(None) };
                    let has_unseen_delivery = report.delivered.len() > message_count;
                    let progress_time = if has_unseen_delivery { Instant::now() } else { progress_time };
                    return Ok(Some(((!report.delivered.is_empty()).then_some(progress_time), report)));
                }
                () = sleep_until(print_time), if message_count > printed_count => {
                    progress.suspend(|| {
                        self.print_events().map(|_| eprintln!("Received {message_count} so far; asking for more."))
                    })?;
                    (print_time, printed_count) = (Instant::now() + MAX_SORTING_DELAY, message_count);
                }
                _ = self.events.recv_many(&mut events, usize::MAX) => {}
            }
            for event in events.drain(..) {
                match &event {
                    Event::Waiting(wait) => {
                        progress_time = progress_time.max(Instant::now() + wait.duration);
                        if wait.duration > MAX_SORTING_DELAY / 2 {
                            progress.suspend(|| self.print_events())?;
                            printed_count = message_count;
                        }
                        progress.suspend(|| print_diagnostic(&event));
                        continue;
                    }
                    Event::Delivered(_) => {
                        (message_count, progress_time) = (message_count + 1, progress_time.max(Instant::now()))
                    }
                    _ => {}
                }
                self.unprinted_events.push(event);
            }
            progress.set_message(format!("Asking the relays: {message_count} received"));
        }
    }

    fn print_outcome(&self, report: &PollReport) -> anyhow::Result<ExitCode> {
        report.pending.iter().try_for_each(|pending| self.print_pending(pending))?;
        let Some(deadline) = report.retry_deadline else { return Ok(ExitCode::SUCCESS) };
        if let Some(mismatch) = self.client.get_version_mismatch() {
            ensure!(report.answer_count > 0, "no relay answered: {mismatch}");
        }
        ensure!(
            report.answer_count > 0,
            "no relay answered: check the connection, or use --socks5 or `gullwing directory import`, and try again \
             before {}",
            format_time(deadline)
        );
        Ok(report_incomplete_poll(&describe_incomplete_poll(report), deadline))
    }

    async fn follow_mailboxes(&mut self) -> anyhow::Result<()> {
        let (client, _registration) = (self.client.clone(), self.client.register_event_consumer()?);
        let mut follow = pin!(self.spawn_reception(async move { client.follow().await }));
        let mut scan = EventScan { keys: BTreeSet::new(), next_time: Instant::now(), print_deadline: Instant::now() };
        loop {
            // `print_events` loads every retained message, so a scan alone does not call it.
            let has_events = !(self.has_printed_earlier_events && self.unprinted_events.is_empty());
            let result = self.print_other_events(&mut scan).and_then(|()| match has_events {
                true => self.print_events(),
                false => Ok(Vec::new()),
            });
            let should_retry = result.as_ref().is_err_and(is_store_error);
            match result {
                Err(error) if should_retry => tracing::warn!(%error, "printing waits until the store accepts writes"),
                result => result?.iter().try_for_each(|pending| self.print_pending(pending))?,
            }
            tokio::select! {
                result = &mut follow => return result.map(drop),
                () = sleep(STORE_RETRY_DELAY), if should_retry => {}
                () = sleep_until(scan.next_time), if !should_retry => {}
                _ = self.events.recv_many(&mut self.unprinted_events, usize::MAX) => {}
            }
        }
    }

    /// Prints what other processes have retained and not printed, once a scan finds no more of it than the last one did, so
    /// that a backlog is sorted.
    fn print_other_events(&self, scan: &mut EventScan) -> anyhow::Result<()> {
        let now = Instant::now();
        if now < scan.next_time {
            return Ok(());
        }
        let keys = self.client.list_released_keys()?;
        if scan.keys.is_empty() {
            scan.print_deadline = now + MAX_SORTING_DELAY;
        } else if keys.is_subset(&scan.keys) || now >= scan.print_deadline {
            self.print_retained_events(|event| keys.contains(&event.key))?;
            scan.print_deadline = now + MAX_SORTING_DELAY;
        }
        (scan.keys, scan.next_time) = (keys, Instant::now() + SCAN_INTERVAL);
        Ok(())
    }

    /// Prints the messages of the queued events, oldest first. Returns the pending ones. After an error they stay queued.
    fn print_events(&mut self) -> anyhow::Result<Vec<PendingMessage>> {
        self.unprinted_events.extend(std::iter::from_fn(|| self.events.try_recv().ok()));
        let (mut released_ids, mut pending_messages, mut other_events) = (BTreeSet::new(), Vec::new(), Vec::new());
        for event in &self.unprinted_events {
            match event {
                Event::Delivered(delivery) => _ = released_ids.insert(delivery.message.id),
                Event::Pending(pending) => pending_messages.push(pending.clone()),
                Event::Saved(report) if !self.client.has_sent_message(report.id)? => {}
                _ => other_events.push(event),
            }
        }
        self.print_retained_events(|retained| match &retained.event {
            Event::Delivered(delivery) => {
                !self.has_printed_earlier_events || released_ids.contains(&delivery.message.id)
            }
            _ => true,
        })?;
        self.has_printed_earlier_events = true;
        other_events.into_iter().for_each(print_diagnostic);
        self.unprinted_events.clear();
        Ok(pending_messages)
    }

    /// Prints the results that no command has printed, except those that `is_released` rejects.
    fn print_retained_events(&self, is_released: impl Fn(&RetainedEvent) -> bool) -> anyhow::Result<()> {
        let mut events = self.client.list_retained_events(&self.data_directory)?;
        events.retain(is_released);
        self.client.consume_events(&events, &self.data_directory, |event| {
            let get_deadline = || *self.output_deadline.get_or_init(|| Instant::now() + SHUTDOWN_TIMEOUT);
            ensure!(!self.shutdown.is_cancelled() || Instant::now() < get_deadline(), OutputInterrupted);
            Ok(self.print_result(event)?)
        })
    }

    fn print_result(&self, event: &Event) -> io::Result<()> {
        match event {
            Event::Delivered(delivery) => print_message(self.output, &delivery.message),
            Event::Missing(missing) => {
                self.output.print_record(&build_missing_record(missing), describe_missing(missing))
            }
            Event::ContactChanged(change) => print_contact_change(self.output, &self.client, change),
            _ => Ok(()),
        }
    }

    fn print_pending(&self, pending: &PendingMessage) -> io::Result<()> {
        let PendingMessage { available_count, required_count, .. } = pending;
        let text = match pending.id.is_none() || available_count < required_count {
            true => format!("A message is pending: {available_count} of its {required_count} parts have arrived."),
            false => "A message to a group is pending: it waits for the administrator's update, or for your answer to the invitation.".into(),
        };
        self.output.print_record(&build_pending_record(pending), text)
    }
}

/// The report of a poll. If it has delivered a message, also the time of its last delivery or of the end of its wait.
type PollResult = (Option<Instant>, PollReport);

/// Repeats `run_poll`, which takes its timeout, until one is complete or `timeout` has passed without a delivery.
/// Returns the last report, with the answers of all.
async fn repeat_poll(
    timeout: Duration,
    mut run_poll: impl AsyncFnMut(Duration) -> anyhow::Result<Option<PollResult>>,
) -> anyhow::Result<Option<PollReport>> {
    let (mut answer_count, mut remaining_time) = (0, timeout);
    while let Some((progress_time, report)) = run_poll(remaining_time).await? {
        // A relay can serve a fragment without finishing its page.
        answer_count += report.answer_count.max(progress_time.is_some().into());
        remaining_time = progress_time.map_or(Duration::ZERO, |time| timeout.saturating_sub(time.elapsed()));
        if report.is_complete || remaining_time.is_zero() {
            return Ok(Some(PollReport { answer_count, ..report }));
        }
    }
    Ok(None)
}

fn describe_incomplete_poll(report: &PollReport) -> String {
    match report.incomplete_cause {
        _ if report.is_directory_overdue => "no current relay directory arrived in time".into(),
        Some(cause) => cause.to_string(),
        None => "the poll timed out".into(),
    }
}

fn report_incomplete_poll(cause: &str, retry_deadline: Timestamp) -> ExitCode {
    let time = format_time(retry_deadline);
    eprintln!("warning: {cause}, so more messages may be waiting: try again before {time}, when the oldest expires");
    PENDING_EXIT_CODE.into()
}

fn describe_missing(missing: &MissingMessage) -> String {
    let sender = missing.contact.as_deref().map_or("an unknown sender".into(), format_name);
    format!("A message from {sender} is missing: it arrives only if it is sent again.")
}

fn print_diagnostic(event: &Event) {
    match event {
        Event::Saved(report) => eprintln!("{}", describe_report(report)),
        Event::Waiting(wait) => eprintln!("{}", describe_wait(*wait)),
        Event::DeliveryChanged(message) => {
            let state = describe_deliveries(message).unwrap_or_default();
            eprintln!("Message {} to {}: {state}.", message.id, format_name(&message.contact));
        }
        Event::ConnectionChanged { is_connected: false } => eprintln!("warning: no relay answers; retrying"),
        Event::ConnectionChanged { is_connected: true } => eprintln!("Connected again."),
        Event::Delivered(_) | Event::Pending(_) | Event::Missing(_) | Event::ContactChanged(_) => {}
    }
}

fn describe_wait(OverlapWait { duration, may_deliver_messages }: OverlapWait) -> String {
    let remainder = match may_deliver_messages {
        true => "More messages may follow.",
        false => "Only receipts and deletions are left.",
    };
    let duration_s = duration.as_millis().div_ceil(1_000);
    format!(
        "Waiting {} min {} s to ask relays that could otherwise link your addresses by timing. {remainder}\n\
         If you interrupt, the next `receive` continues with all that has not expired.\n\
         `receive --no-wait` gives up this protection where a message needs that.",
        duration_s / 60,
        duration_s % 60
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(20);

    #[test]
    fn reports_an_overdue_directory_as_the_cause_of_an_incomplete_poll() {
        let report = PollReport { is_directory_overdue: true, ..PollReport::default() };
        assert!(describe_incomplete_poll(&report).contains("directory"));
        assert!(!describe_incomplete_poll(&PollReport::default()).contains("directory"));
    }

    #[tokio::test]
    async fn counts_the_answers_of_a_poll_that_delivered_before_the_connection_was_lost() {
        for (first_count, expected_count) in [(5, 5), (0, 1)] {
            let first_report = PollReport { answer_count: first_count, ..PollReport::default() };
            let mut results = [(Some(Instant::now()), first_report), (None, PollReport::default())].into_iter();
            let report = repeat_poll(TIMEOUT, async |_| Ok(results.next())).await.unwrap().unwrap();
            assert_eq!(report.answer_count, expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn incomplete_polls_end_one_timeout_after_the_last_delivery() {
        for first_duration in [TIMEOUT / 4, TIMEOUT] {
            let delivery_time = Instant::now();
            let mut first_result = Some((first_duration, Some(delivery_time)));
            let run_poll = async |timeout| {
                let (duration, progress_time) = first_result.take().unwrap_or((timeout, None));
                sleep(duration).await;
                Ok(Some((progress_time, PollReport::default())))
            };
            repeat_poll(TIMEOUT, run_poll).await.unwrap();
            assert_eq!(delivery_time.elapsed(), TIMEOUT, "first_duration={first_duration:?}");
        }
    }
}
