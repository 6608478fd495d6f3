//! The `recovery` and `recover` commands.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io::{self, IsTerminal as _};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use gullwing_client::{
    Client, ClientError, ContactLink, NetworkId, RecoveryCode, RecoveryCodeError, RecoveryOptions, RecoveryPlan,
    SendStatus, Voucher,
};
use gullwing_runtime::files::read_genesis;
use zeroize::Zeroizing;

use super::context::{Context, parse_seconds};
use super::identity::{CLIENT_ROLE, create_client, open_client};
use super::mailbox::NOTICE_TIMEOUT;
use super::output::{Output, escape_text, format_name, show_progress};
use super::prompts::{prompt_secret, read_text};
use super::send::PENDING_EXIT_CODE;
use super::voucher::redeem_voucher;
use crate::process::{check_stdout_is_kept, check_stdout_is_read};
use crate::records::{DEFAULT_RECOVERY_TIMEOUT, build_code_record, build_plan_record, build_recovery_record};

const CODE_VARIABLE: &str = "GULLWING_RECOVERY_CODE";
const CODE_WORD_COUNT: usize = 12;
/// No word of a code. An empty line would be ambiguous, because a pasted code can start with one.
const NO_CODE_ANSWER: &str = "none";
/// Leaves the first tokens to the revocation.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Subcommand)]
pub(super) enum RecoveryCommand {
    /// Create the recovery code, and print it once
    Create,
}

#[derive(Debug, clap::Args)]
#[command(after_help = "The recovery code comes from a prompt or GULLWING_RECOVERY_CODE.")]
pub(super) struct RecoverArguments {
    /// The network's genesis file. Needed without a restored backup
    #[arg(long = "network", value_name = "FILE")]
    network_file: Option<PathBuf>,
    /// A voucher that pays for the revocation. Needed without a restored backup, or if the thief has spent yours
    #[arg(long, value_name = "CODE")]
    voucher: Option<String>,
    /// Recover only this mailbox, and leave the others to the thief for now [default: all]
    #[arg(long, value_name = "NAME")]
    mailbox: Option<String>,
    /// Also recover the mailbox of this link, which the backup lacks. Can be repeated
    #[arg(long = "link", value_name = "LINK")]
    links: Vec<String>,
    /// Only show who would get the new link
    #[arg(long, conflicts_with_all = ["network_file", "voucher"])]
    dry_run: bool,
    /// How long to wait until the revocation is certified [default: 180]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
}

impl RecoverArguments {
    fn build_options(&self, network_id: &NetworkId) -> anyhow::Result<RecoveryOptions> {
        let links = self.links.iter().map(|link| ContactLink::parse(link, network_id)).collect::<Result<_, _>>();
        Ok(RecoveryOptions { mailbox: self.mailbox.clone(), successor: None, links: links.context("--link")? })
    }
}

/// Generates a code and prints it. That precedes its use, because nobody could revoke the keys of a code that was lost
/// to a closed pipe or a kill.
pub(super) fn print_new_code(output: Output) -> anyhow::Result<RecoveryCode> {
    let code = RecoveryCode::generate(&mut rand::rng());
    let text = format!(
        "Your recovery code, which is shown only once:\n\n    {}\n\n\
         Write it on paper, keep it away from this device, and clear the terminal. If the device is lost or seized,\n\
         `gullwing recover` locks it out with this code. Whoever has the code can take your identity.",
        *code.encode()
    );
    check_stdout_is_kept()
        .and_then(|()| output.print_record(&build_code_record(&code), text))
        .and_then(|()| check_stdout_is_read())
        .context("no recovery code was created, because it is shown only once")?;
    Ok(code)
}

pub(super) async fn run_recovery_command(context: &Context, command: RecoveryCommand) -> anyhow::Result<()> {
    let RecoveryCommand::Create = command;
    let client = open_client(context).await?;
    ensure!(!client.get_status()?.has_recovery_code, ClientError::RecoveryCodeExists);
    client.set_recovery_code(&print_new_code(context.output)?).context("discard the code above")?;
    eprintln!("Your links have changed, and the old ones stay valid. Run `gullwing backup` again.");
    if client.has_unchecked_contacts()? { Ok(()) } else { announce_link(&client).await }
}

pub(super) async fn recover_identity(context: &Context, arguments: RecoverArguments) -> anyhow::Result<ExitCode> {
    let data_directory = context.get_data_directory(CLIENT_ROLE)?;
    let mut voucher = arguments.voucher.as_deref().map(str::parse::<Voucher>).transpose()?;
    let network_id = arguments.network_file.as_deref().map(read_genesis).transpose()?;
    let network_id = network_id.map(|genesis| genesis.compute_network_id());
    let (client, code) = if Client::exists(&data_directory)? {
        (open_client(context).await?, None)
    } else {
        let (network_file, network_id) = arguments.network_file.as_deref().zip(network_id).with_context(|| {
            format!(
                "{} has no identity: run `gullwing restore FILE` first, or without a backup pass --network and --voucher",
                data_directory.display()
            )
        })?;
        // Every input is checked first, so that a typing error leaves the data directory empty.
        arguments.build_options(&network_id)?;
        ensure!(arguments.mailbox.is_none(), "--mailbox needs a restored backup: name a mailbox with --link instead");
        let code = read_recovery_code()?;
        if voucher.is_none() {
            ensure!(io::stdin().is_terminal(), "the revocation costs tokens: pass --voucher");
            voucher = Some(read_text("voucher code")?.parse()?);
        }
        (create_client(context, network_file).await?, Some(code))
    };
    ensure!(
        network_id.is_none_or(|network_id| network_id == client.network_id()),
        "the identity in {} is of another network than --network",
        data_directory.display()
    );
    let options = arguments.build_options(&client.network_id())?;
    if arguments.dry_run {
        let plan = client.plan_recovery(&options)?;
        context.output.print_record(&build_plan_record(&plan), describe_plan(&plan))?;
        return Ok(ExitCode::SUCCESS);
    }
    // The tokens of an earlier attempt may suffice. If they do not, the recovery's report says so.
    if let Some(voucher) = voucher
        && let Err(error) = redeem_voucher(&client, &voucher).await
    {
        eprintln!("warning: --voucher: {error:#}");
    }
    let timeout = arguments.timeout.unwrap_or(DEFAULT_RECOVERY_TIMEOUT);
    run_recovery(context.output, &client, code, &options, timeout).await
}

/// Shows who gets the new link, asks for the code unless it is given, and recovers.
pub(super) async fn run_recovery(
    output: Output,
    client: &Client,
    code: Option<RecoveryCode>,
    options: &RecoveryOptions,
    timeout: Duration,
) -> anyhow::Result<ExitCode> {
    let plan = client.plan_recovery(options)?;
    eprintln!("{}", escape_text(&describe_plan(&plan)));
    let (code, is_code_new) = match code {
        _ if plan.is_resumed => (None, false),
        Some(code) => (Some(code), false),
        None if client.get_status()?.has_recovery_code => (Some(read_recovery_code()?), false),
        None => read_or_create_code(output).map(|(code, is_new)| (Some(code), is_new))?,
    };
    let progress = show_progress("Revoking the lost device");
    let recovery = async {
        match &code {
            Some(code) => client.recover(code, options, timeout).await,
            None => client.resume_recovery(options, timeout).await,
        }
    };
    let report = tokio::select! {
        report = recovery => report?,
        never = announce_during_revocation(client) => match never {},
    };
    drop(progress);
    let record = build_recovery_record(&report, is_code_new, &client.network_id());
    let link_text = record["link"].as_str().map(|link| format!("\nYour new link: {link}")).unwrap_or_default();
    let text = match &report.pending_reason {
        None if report.is_code_unconfirmed => format!(
            "The revocation is certified, but Gullwing cannot tell whether the lost device has another recovery code, and\n\
             so still works. Ask a contact: within 2 minutes, it must see that your device is revoked. Otherwise it must\n\
             stop writing to that device.{link_text}"
        ),
        None => format!("Recovered. Contacts stop writing to the lost device within 2 minutes.{link_text}"),
        Some(reason) => format!("The lost device is not locked out yet: {reason}. Repeat this command.{link_text}"),
    };
    let print_result = output.print_record(&record, text);
    if report.link.is_some() {
        announce_link(client).await?;
    }
    print_result?;
    if !report.is_certified {
        return Ok(PENDING_EXIT_CODE.into());
    }
    eprintln!(
        "Give your new link to every contact that was not named above, or that sees a conflict because it did not know\n\
         of your recovery code. Its messages wait until it adds the link. Then run `gullwing receive`, and `gullwing backup` again."
    );
    Ok(ExitCode::SUCCESS)
}

/// Sends the announcements once the keys are replaced. While the validators are down, only they keep contacts from
/// writing to the lost device. A failure is left to the attempt after the recovery.
async fn announce_during_revocation(client: &Client) -> Infallible {
    loop {
        tokio::time::sleep(ANNOUNCEMENT_INTERVAL).await;
        if client.get_status().is_ok_and(|status| status.has_pending_revocations) {
            _ = client.send_move_notices(NOTICE_TIMEOUT).await;
        }
    }
}

fn describe_plan(plan: &RecoveryPlan) -> String {
    let join_names = |names: &[String]| Vec::from_iter(names.iter().map(|name| format_name(name))).join(", ");
    if plan.is_resumed {
        return "Continuing the interrupted recovery.".into();
    }
    let mailboxes = match plan.mailboxes.is_empty() {
        true => "Your default identity gets new keys.".into(),
        false => format!("These mailboxes get new keys: {}", join_names(&plan.mailboxes)),
    };
    if plan.recipients.is_empty() {
        return format!("{mailboxes}\nNo contact gets your new link automatically.");
    }
    format!(
        "{mailboxes}\nThese contacts get your new link: {}\n\
         A backup lacks your later blocks. To leave one out, stop here and run `gullwing contact block NAME`.",
        join_names(&plan.recipients)
    )
}

/// Returns the code in the environment, or prompts until the input is a code or [`NO_CODE_ANSWER`], which gives `None`.
///
/// A code can span lines, and blank ones are skipped. If the prompt ended at one of them, the shell would run the rest
/// of a pasted code, and keep it in its history.
fn read_optional_code(prompt: Option<&str>) -> anyhow::Result<Option<RecoveryCode>> {
    if let Ok(text) = std::env::var(CODE_VARIABLE).map(Zeroizing::new) {
        return Ok(Some(text.parse::<RecoveryCode>().context(CODE_VARIABLE)?));
    }
    let Some(first_prompt) = prompt else { return Ok(None) };
    let (mut prompt, mut text) = (first_prompt.to_owned(), Zeroizing::<String>::default());
    loop {
        let line = prompt_secret(CODE_VARIABLE, &prompt)?;
        if line.trim().eq_ignore_ascii_case(NO_CODE_ANSWER) {
            return Ok(None);
        }
        text = Zeroizing::new([text.as_str(), line.as_str()].join(" "));
        match line.parse().or_else(|_| text.parse()) {
            Ok(code) => return Ok(Some(code)),
            Err(RecoveryCodeError::WordCount { word_count: 0 }) => {}
            Err(RecoveryCodeError::WordCount { word_count: word_count @ ..CODE_WORD_COUNT }) => {
                prompt = format!("Recovery code (the rest after word {word_count}, or all {CODE_WORD_COUNT} again): ");
            }
            Err(error) => {
                eprintln!("error: {error}");
                (prompt, text) = (first_prompt.to_owned(), Zeroizing::default());
            }
        }
    }
}

fn read_recovery_code() -> anyhow::Result<RecoveryCode> {
    read_optional_code(Some("Recovery code (12 words): "))?.context("only the recovery code can recover this identity")
}

/// Returns the code for a store without one, and whether it is new. The user may have created it after the backup, and
/// then only that code revokes the lost device's keys.
fn read_or_create_code(output: Output) -> anyhow::Result<(RecoveryCode, bool)> {
    let prompt = format!("Recovery code (12 words, or \"{NO_CODE_ANSWER}\" if you never created one): ");
    if let Some(code) = read_optional_code(io::stdin().is_terminal().then_some(&prompt))? {
        return Ok((code, false));
    }
    eprintln!(
        "warning: creating a recovery code. If you created one after this backup, only that one locks out the lost \
         device: restore the backup in another data directory, and recover with it."
    );
    Ok((print_new_code(output)?, true))
}

/// Sends the queued announcements. Polls repeat those that stay pending.
async fn announce_link(client: &Client) -> anyhow::Result<()> {
    let progress = show_progress("Notifying contacts");
    let reports = client.send_move_notices(NOTICE_TIMEOUT).await?;
    drop(progress);
    let pending_count = reports.iter().filter(|report| report.status == SendStatus::Pending).count();
    if pending_count > 0 {
        eprintln!("warning: {pending_count} contact(s) are not told yet: `gullwing receive` retries that");
        for reason in BTreeSet::from_iter(reports.into_iter().filter_map(|report| report.pending_reason)) {
            eprintln!("warning: {reason}");
        }
    }
    Ok(())
}
