//! The `ledger transfer` command.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{bail, ensure};
use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use gullwing_ledger::Rejection;
use gullwing_ledger::api::{Request, Response};
use gullwing_ledger::report::Query;
use gullwing_ledger::transaction::{Action, Transaction, Transfer};
use gullwing_protocol::signature::AccountId;
use gullwing_runtime::files::read_key_file;
use gullwing_transport::ledger_client::{LedgerClient, LedgerError, ValidatorConnection};
use serde_json::json;
use tokio_util::task::AbortOnDropHandle;

use super::{LedgerReader, NetworkFile};

/// A nonce near `u64::MAX` would leave none for later transfers. A time in microseconds is smaller than this.
const MAX_NONCE_STEP: u64 = 1 << 52;
/// How long a validator may take to report the outcome of a transfer.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(60);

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

/// Submits `transaction` to every validator at once, and returns how many report that it was applied. It stops at
/// `max_count`.
async fn count_confirmations(ledger: LedgerClient, transaction: Transaction, max_count: usize) -> usize {
    let (request, validators) = (Request::Submit(Box::new(transaction)), ledger.get_connections());
    let is_applied = async |validator: &ValidatorConnection| {
        let response = validator.send_request(&request, OUTCOME_TIMEOUT).await;
        matches!(response, Ok(Response::Outcome { result: Ok(()) | Err(Rejection::AlreadyApplied), .. }))
    };
    let responses = FuturesUnordered::new();
    for validator in validators.iter() {
        responses.push(is_applied(validator));
    }
    responses.filter(|is_applied| std::future::ready(*is_applied)).take(max_count).count().await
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
            anyhow::Ok((entry.last_transfer, entry.balance))
        };
        let is_superseded = |last: Option<Transfer>| last.is_some_and(|last| last.nonce > nonce);
        let (mut last, mut balance) = find_balance().await?;
        let (was_paid, validator_count) = (last == Some(transfer), self.ledger.get_connections().len());
        let (mut is_paid, required_count) = (was_paid, validator_count.saturating_sub(1) / 3 + 1);
        // A faulty validator can acknowledge a transaction and drop it. Each submission starts with another validator.
        for _ in 0..validator_count {
            if is_paid {
                break;
            }
            let confirmations = count_confirmations(self.ledger.clone(), transaction.clone(), required_count);
            let confirmations = AbortOnDropHandle::new(tokio::spawn(confirmations));
            let (was_superseded, result) = (is_superseded(last), self.ledger.submit_transaction(&transaction).await);
            if was_superseded || matches!(result, Err(LedgerError::Unavailable { .. })) {
                result?;
                continue;
            }
            (last, balance) = find_balance().await?;
            // The ledger keeps only an account's last transfer, so only the validators' reports show an earlier one.
            let confirmation_count = if is_superseded(last) { confirmations.await? } else { 0 };
            is_paid = last == Some(transfer) || confirmation_count >= required_count;
            if !is_paid && confirmation_count == 0 {
                result?;
            }
            ensure!(
                is_paid || !is_superseded(last),
                "a transfer with a greater nonce hides whether this one was paid: check `ledger balances` before you pay again"
            );
        }
        ensure!(is_paid, "the ledger does not show the transfer: repeat it with the same --nonce");
        let note = if was_paid { " It was paid before. Another transfer needs a greater --nonce." } else { "" };
        let text = format!("Transferred {amount} units to {recipient}. {account} has {balance} left.{note}");
        let record = json!({"account": account, "balance": balance, "transfer": transfer, "was_paid": was_paid});
        Ok(self.output.print_record(&record, text)?)
    }
}
