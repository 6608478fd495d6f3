//! The `ledger transfer` command.

use std::path::PathBuf;

use anyhow::{bail, ensure};
use gullwing_ledger::report::Query;
use gullwing_ledger::transaction::{Action, Transaction, Transfer};
use gullwing_protocol::signature::AccountId;
use gullwing_runtime::files::read_key_file;
use serde_json::json;

use super::{LedgerReader, NetworkFile};

/// A nonce near `u64::MAX` would leave none for later transfers. A time in microseconds is smaller than this.
const MAX_NONCE_STEP: u64 = 1 << 52;

#[derive(Debug, clap::Args)]
pub(in crate::cli) struct TransferArguments {
    /// An operator's account or an issuer's id, as `ledger balances` lists it
    recipient: AccountId,
    /// The number of units
    amount: u64,
    /// The paying account's key: a relay's operator.key, or an issuer's identity.key
    #[arg(long = "key", value_name = "FILE")]
    key_path: PathBuf,
    /// A number above that of the account's last transfer. A repetition with the same number pays nothing twice
    #[arg(long, value_name = "N")]
    nonce: u64,
    #[command(flatten)]
    pub(super) network: NetworkFile,
}

impl LedgerReader {
    pub(super) async fn submit_transfer(&self, arguments: TransferArguments) -> anyhow::Result<()> {
        let TransferArguments { recipient, amount, nonce, .. } = arguments;
        let (key, transfer) = (read_key_file(&arguments.key_path)?, Transfer { nonce, recipient, amount });
        let (account, transaction) = (
            AccountId(key.public_key()),
            Transaction::sign(Action::Transfer(transfer), &key, self.ledger.network_id()),
        );
        let find_balance = async || {
            let balances = self.query_state(Query::Balances).await?.balances;
            let Some(entry) = balances.into_iter().find(|entry| entry.account == account.to_string()) else {
                let path = arguments.key_path.display();
                bail!(
                    "{path} is not the key of an account: expected a relay's operator.key or an issuer's identity.key"
                )
            };
            let last_nonce = entry.last_transfer.map_or(0, |last| last.nonce);
            ensure!(
                nonce.saturating_sub(last_nonce) <= MAX_NONCE_STEP,
                "--nonce {nonce} would leave too few greater ones: expected one near the last, which is {last_nonce}"
            );
            anyhow::Ok((entry.last_transfer == Some(transfer)).then_some(entry.balance))
        };
        let mut balance = find_balance().await?;
        let was_paid = balance.is_some();
        // A faulty validator can acknowledge a transaction and drop it. Each submission starts with another validator.
        for _ in 0..self.ledger.get_connections().len() {
            if balance.is_none() {
                self.ledger.submit_transaction(&transaction).await?;
                balance = find_balance().await?;
            }
        }
        let Some(balance) = balance else {
            bail!("the ledger does not show the transfer: repeat it with the same --nonce")
        };
        let note = if was_paid { " It was paid before. Another transfer needs a greater --nonce." } else { "" };
        let text = format!("Transferred {amount} units to {recipient}. {account} has {balance} left.{note}");
        let record = json!({"account": account, "balance": balance, "transfer": transfer, "was_paid": was_paid});
        Ok(self.output.print_record(&record, text)?)
    }
}
