//! The `status` command.

use gullwing_client::Status;

use super::context::Context;
use super::identity::open_client;
use super::output::format_time;
use super::voucher::warn_of_low_tokens;
use crate::records::build_status_record;

pub(super) async fn print_status(context: &Context) -> anyhow::Result<()> {
    let client = open_client(context).await?;
    let (status, outbox) = (client.get_status()?, client.list_outbox()?);
    let mut lines = vec![format!("Tokens: {}", status.token_count)];
    lines.extend((1..).zip(&status.vouchers).map(|(number, voucher)| match voucher.remaining_count {
        Some(token_count) => format!("Voucher {number}: {token_count} more tokens"),
        None => format!("Voucher {number}: its issuer has not answered yet"),
    }));
    lines.push(format!("Outbox: {} pending", outbox.len()));
    lines.push(format!("Last complete poll: {}", status.last_complete_poll.map_or("never".into(), format_time)));
    lines.push(format!("Recovery code: {}", if status.has_recovery_code { "created" } else { "none" }));
    let has_unchecked_contacts = client.has_unchecked_contacts()?;
    context.output.print_record(&build_status_record(&status, &outbox, has_unchecked_contacts), lines.join("\n"))?;
    warn_of_low_tokens(&status);
    warn_of_revocation(&status);
    if !status.has_recovery_code {
        eprintln!("warning: a thief of this device could take your identity: run `gullwing recovery create`");
    }
    if has_unchecked_contacts {
        eprintln!("warning: since the restore, `receive` sends nothing until you have checked `gullwing contact list`");
    }
    Ok(())
}

pub(super) fn warn_of_revocation(status: &Status) {
    if status.is_revoked {
        eprintln!(
            "warning: these keys are revoked, so contacts no longer trust or write to them: run `gullwing recover`"
        );
    }
    if status.has_pending_revocations {
        eprintln!("warning: the lost device is not locked out yet: repeat `gullwing recover`");
    }
}
