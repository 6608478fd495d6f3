//! The `status` command.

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
    context.output.print_record(&build_status_record(&status, &outbox), lines.join("\n"))?;
    warn_of_low_tokens(&status);
    Ok(())
}
