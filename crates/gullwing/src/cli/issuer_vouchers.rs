//! The `issuer` commands with which a sponsor manages its vouchers.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use gullwing_issuer::{
    VoucherId, VoucherReport, VoucherSettings, VoucherTerms, create_voucher_with_terms, find_voucher, inspect_voucher,
    list_vouchers, publish_revocations, revoke_voucher, update_voucher,
};
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::voucher::Voucher;
use gullwing_runtime::clock::{Clock as _, SystemClock};
use serde_json::json;

use super::context::{Context, block_on};
use super::output::{escape_text, format_time};

const DAY: Duration = Duration::from_hours(24);

#[derive(Debug, clap::Subcommand)]
pub(super) enum VoucherCommand {
    /// Create a voucher and print its code
    Voucher {
        /// The number of tokens that it pays for. Each KiB of a message costs one
        #[arg(long = "tokens", value_name = "N", default_value_t = 1000)]
        token_count: u64,
        /// The most tokens that it draws in a day [default: no limit until it is published]
        #[arg(long = "daily-tokens", value_name = "N")]
        daily_token_count: Option<u64>,
        /// The number of days after which it expires
        #[arg(long = "days", value_name = "N")]
        day_count: Option<u16>,
        /// A note that `issuer vouchers` shows
        #[arg(long, value_name = "TEXT")]
        label: Option<String>,
    },
    /// List the vouchers with their use, or show one
    Vouchers {
        /// Its id or its code
        voucher: Option<String>,
    },
    /// Replace a voucher's note
    Label {
        #[command(flatten)]
        voucher: Selector,
        /// The note. An empty one removes it
        text: String,
    },
    /// Raise a voucher's quota. Its code and the links that contain it stay valid
    Refill {
        #[command(flatten)]
        voucher: Selector,
        /// The number of tokens that it has left afterwards, unless it has more
        #[arg(long = "tokens", value_name = "N")]
        token_count: u64,
    },
    /// Set or remove a voucher's daily allowance, or lower its quota
    #[command(group = clap::ArgGroup::new("limit").required(true))]
    Limit {
        #[command(flatten)]
        voucher: Selector,
        /// The most tokens that it draws in a day
        #[arg(long = "daily-tokens", value_name = "N", group = "limit")]
        daily_token_count: Option<u64>,
        /// The most tokens that it has left afterwards. This undoes a mistyped `refill`
        #[arg(long = "tokens", value_name = "N", group = "limit")]
        token_count: Option<u64>,
        /// Remove the allowance
        #[arg(long = "none", group = "limit")]
        is_removed: bool,
    },
    /// Set or remove a voucher's expiry. Unlike a revocation, that can be undone
    #[command(group = clap::ArgGroup::new("expiry").required(true))]
    Expire {
        #[command(flatten)]
        voucher: Selector,
        /// The number of days from now. With 0 it expires at once
        #[arg(long = "days", value_name = "N", group = "expiry")]
        day_count: Option<u16>,
        /// Remove the expiry
        #[arg(long = "never", group = "expiry")]
        is_removed: bool,
    },
    /// Stop honouring a voucher for good
    Revoke(Selector),
}

#[derive(Debug, clap::Args)]
pub(super) struct Selector {
    /// The voucher's id, as `issuer vouchers` lists it, or its code
    voucher: String,
}

fn resolve_voucher(data_directory: &Path, text: &str) -> anyhow::Result<VoucherId> {
    match text.trim().chars().all(|character| character.is_ascii_hexdigit()) {
        true => Ok(find_voucher(data_directory, text)?),
        false => Ok((&text.parse::<Voucher>().context("expected a voucher's id or code")?).into()),
    }
}

fn compute_expiry(day_count: Option<u16>) -> Option<Timestamp> {
    day_count.map(|day_count| SystemClock.now() + DAY * day_count.into())
}

fn print_report(context: &Context, report: &VoucherReport) -> anyhow::Result<()> {
    let VoucherReport { id, settings: VoucherSettings { terms, label, .. }, remaining_count, .. } = report;
    let mut text = format!("{id:.16}  {remaining_count} of {} tokens left", terms.token_count);
    if let Some((remaining_count, daily_count)) = report.daily_remaining_count.zip(terms.daily_token_count) {
        text += &format!(", today {remaining_count} of {daily_count}");
    }
    if let Some(time) = terms.expires_at {
        text += &format!(", {} {}", if report.is_expired { "expired" } else { "expires" }, format_time(time));
    }
    text.extend(label.as_deref().map(|label| format!("  {}", escape_text(label).replace(['\n', '\t'], " "))));
    Ok(context.output.print_record(report, text)?)
}

pub(super) fn run_voucher_command(context: &Context, directory: &Path, command: VoucherCommand) -> anyhow::Result<()> {
    let update = |Selector { voucher }, change: &dyn Fn(&mut VoucherSettings, u64)| {
        print_report(context, &update_voucher(directory, resolve_voucher(directory, &voucher)?, change)?)
    };
    match command {
        VoucherCommand::Voucher { token_count, daily_token_count, day_count, label } => {
            ensure!(day_count != Some(0), "--days 0 would create an expired voucher: expected at least 1");
            let expires_at = compute_expiry(day_count);
            let terms = VoucherTerms { daily_token_count, expires_at, ..VoucherTerms::from_quota(token_count) };
            let voucher = create_voucher_with_terms(directory, terms, label.filter(|text| !text.is_empty()))?;
            let record = json!({"voucher": voucher, "token_count": token_count, "id": VoucherId::from(&voucher)});
            Ok(context.output.print_record(&record, voucher)?)
        }
        VoucherCommand::Vouchers { voucher: Some(text) } => {
            print_report(context, &inspect_voucher(directory, resolve_voucher(directory, &text)?)?)
        }
        VoucherCommand::Vouchers { voucher: None } => {
            list_vouchers(directory)?.into_iter().try_for_each(|result| print_report(context, &result?))
        }
        VoucherCommand::Label { voucher, text } => {
            update(voucher, &|settings, _| settings.label = Some(text.clone()).filter(|text| !text.is_empty()))
        }
        VoucherCommand::Refill { voucher, token_count } => update(voucher, &|settings, spent_count| {
            settings.terms.token_count = settings.terms.token_count.max(spent_count.saturating_add(token_count));
        }),
        VoucherCommand::Limit { voucher, token_count: Some(token_count), .. } => {
            update(voucher, &|settings, spent_count| {
                settings.terms.token_count = settings.terms.token_count.min(spent_count.saturating_add(token_count));
            })
        }
        VoucherCommand::Limit { voucher, daily_token_count, .. } => update(voucher, &|settings, _| {
            (settings.terms.daily_token_count, settings.is_allowance_decided) = (daily_token_count, true);
        }),
        VoucherCommand::Expire { voucher, day_count, .. } => {
            update(voucher, &|settings, _| settings.terms.expires_at = compute_expiry(day_count))
        }
        VoucherCommand::Revoke(Selector { voucher }) => {
            revoke_voucher(directory, resolve_voucher(directory, &voucher)?)?;
            if let Err(error) = block_on(async { Ok(publish_revocations(directory, context.build_host()).await?) }) {
                tracing::warn!(%error, "the voucher is revoked, but a restore can undo that until the issuer reaches the validators");
            }
            Ok(())
        }
    }
}
