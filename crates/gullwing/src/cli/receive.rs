//! The `receive` command.

use std::io;
use std::time::Duration;

use anyhow::ensure;
use gullwing_client::{Client, Event, PendingMessage, PollMode, PollReport};
use tokio::sync::mpsc::{self, UnboundedReceiver};
use tokio_util::sync::CancellationToken;

use super::context::{Context, parse_seconds};
use super::history::print_message;
use super::identity::open_client;
use super::output::{Output, show_progress};
use super::send::describe_report;
use crate::process::watch_termination_signals;
use crate::records::build_pending_record;

#[derive(Debug, clap::Args)]
pub(super) struct ReceiveArguments {
    /// Keep running, and print messages as they arrive
    #[arg(long)]
    follow: bool,
    /// The time without a new message after which an incomplete poll ends
    #[arg(long, value_name = "SECONDS", default_value = "20", value_parser = parse_seconds)]
    timeout: Duration,
}

pub(super) async fn receive_messages(context: &Context, arguments: ReceiveArguments) -> anyhow::Result<()> {
    let client = open_client(context).await?;
    let (sender, events) = mpsc::unbounded_channel();
    client.set_event_handler(move |event| drop(sender.send(event)));
    let mut printer = MessagePrinter { client, events, output: context.output, shutdown: watch_termination_signals()? };
    let result = if arguments.follow {
        printer.follow_mailboxes().await
    } else {
        printer.poll_mailboxes(arguments.timeout).await
    };
    // A committed message is never received again, so it is printed after an error or a signal too.
    printer.print_events(None)?;
    result
}

struct MessagePrinter {
    client: Client,
    events: UnboundedReceiver<Event>,
    output: Output,
    shutdown: CancellationToken,
}

impl MessagePrinter {
    /// Repeats a full poll while a backlog outlasts `timeout`.
    async fn poll_mailboxes(&mut self, timeout: Duration) -> anyhow::Result<()> {
        loop {
            let progress = show_progress("Asking the relays");
            let poll = self.shutdown.run_until_cancelled(self.client.poll(PollMode::Full, timeout)).await;
            drop(progress);
            let Some(report) = poll.transpose()? else { return Ok(()) };
            self.print_events(None)?;
            if report.is_complete || report.delivered.is_empty() {
                return self.print_outcome(&report);
            }
        }
    }

    fn print_outcome(&self, report: &PollReport) -> anyhow::Result<()> {
        report.pending.iter().try_for_each(|pending| self.print_pending(pending))?;
        if !report.is_complete {
            ensure!(
                report.answer_count > 0,
                "no relay answered: try again later, check the connection, or use --socks5 or `gullwing directory import`"
            );
            eprintln!("warning: some relays did not answer, so more messages may be waiting");
        }
        Ok(())
    }

    async fn follow_mailboxes(&mut self) -> anyhow::Result<()> {
        let client = self.client.clone();
        let mut follow = std::pin::pin!(client.follow());
        loop {
            tokio::select! {
                Err(error) = &mut follow => return Err(error.into()),
                () = self.shutdown.cancelled() => return Ok(()),
                event = self.events.recv() => {
                    self.print_events(event)?.iter().try_for_each(|pending| self.print_pending(pending))?;
                }
            }
        }
    }

    /// Prints the messages of `first_event` and the queued events, oldest first. Returns the pending ones.
    fn print_events(&mut self, first_event: Option<Event>) -> io::Result<Vec<PendingMessage>> {
        let (mut messages, mut pending_messages) = (Vec::new(), Vec::new());
        for event in first_event.into_iter().chain(std::iter::from_fn(|| self.events.try_recv().ok())) {
            match event {
                Event::Delivered(delivery) => messages.push(delivery.message),
                Event::Pending(pending) => pending_messages.push(pending),
                Event::Saved(report) => eprintln!("{}", describe_report(&report)),
            }
        }
        messages.sort_by_key(|message| message.timestamp);
        messages.iter().try_for_each(|message| print_message(self.output, message))?;
        Ok(pending_messages)
    }

    fn print_pending(&self, pending: &PendingMessage) -> io::Result<()> {
        let PendingMessage { available_count, required_count, .. } = pending;
        let text = format!("A message is pending: {available_count} of its {required_count} parts have arrived.");
        self.output.print_record(&build_pending_record(pending), text)
    }
}
