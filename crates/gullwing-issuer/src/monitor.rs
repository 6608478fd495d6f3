//! The issuer's health, metrics and status. None of them has a voucher's code.

use gullwing_protocol::request::{MAX_TOKENS_PER_REQUEST, Refusal};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::is_token_valid;
use gullwing_runtime::clock::Clock as _;
use gullwing_runtime::define_metrics;
use gullwing_runtime::ledger_health::LedgerHealth;
use gullwing_runtime::monitoring::Monitor;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

use crate::accounts::KeyUsage;
use crate::service::Service;

define_metrics! {
    pub(crate) struct Metrics {
        requests: Family<[(&'static str, String); 1], Counter> = "Requests by result",
        issued_tokens: Counter = "Tokens debited from vouchers",
        escrow_shortages: Counter = "Requests refused for lack of escrow",
        ledger_failures: Counter = "Failed attempts to read or fund keys",
        balance: Gauge = "Units that can still be escrowed",
        suspended: Gauge = "1 while the validators have suspended the issuer",
    }
}

impl Metrics {
    pub(crate) fn count_request(&self, refusal: Option<&Refusal>) {
        self.get_request_counter(refusal).inc();
    }

    /// Exports every result with a count of 0. An alert on the increase of a counter misses its first sample.
    pub(crate) fn export_request_results(&self) {
        self.get_request_counter(None);
        Refusal::list_variants().for_each(|refusal| _ = self.get_request_counter(Some(&refusal)));
    }

    fn get_request_counter(&self, refusal: Option<&Refusal>) -> Counter {
        let result = refusal.map_or_else(|| "Ok".to_owned(), |refusal| format!("{refusal:?}"));
        self.requests.get_or_create_owned(&[("result", result)])
    }
}

pub(crate) fn describe_loss(lost_count: u64) -> String {
    format!(
        "vouchers/accounts lacks the debits of {lost_count} tokens, so that many are withheld from every voucher: stop \
         the issuer, then restore the newest copy of that file, or repeat any `gullwing issuer revoke` since the \
         copy and run `gullwing issuer write-off`"
    )
}

/// The use of one unexpired token key.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeyStatus {
    /// The key's epoch.
    pub epoch: Epoch,
    /// The tokens that it has signed.
    pub signed_token_count: u64,
    /// The tokens that its escrow covers.
    pub escrowed_token_count: u64,
}

/// The content of `/status`.
#[derive(Debug, Serialize, Deserialize)]
pub struct IssuerStatus {
    /// The issuer's identity and account.
    pub id: NodeId,
    /// The current epoch.
    pub epoch: Epoch,
    /// The units that can still be escrowed.
    pub balance: i64,
    /// The tokens that are withheld from every voucher.
    pub lost_debit_count: u64,
    /// The state of the ledger.
    pub ledger: LedgerHealth,
    /// The unexpired keys, oldest first.
    pub keys: Vec<KeyStatus>,
}

impl Service {
    pub(crate) fn is_suspended(&self) -> bool {
        self.metrics.suspended.get() != 0
    }

    fn get_status(&self) -> IssuerStatus {
        let usage = self.journal.lock_state().accounts().list_usage();
        IssuerStatus {
            id: NodeId(self.identity.public_key()),
            epoch: self.genesis.parameters.calendar.get_epoch(self.clock.now()),
            balance: self.metrics.balance.get(),
            lost_debit_count: self.journal.lock_state().accounts().get_lost_count(),
            ledger: LedgerHealth::new(
                &self.directory.borrow(),
                usage.keys().max().copied(),
                self.clock.get_steady_time(),
            ),
            keys: usage
                .into_iter()
                .map(|(epoch, KeyUsage { signed_token_count, escrowed_token_count })| KeyStatus {
                    epoch,
                    signed_token_count,
                    escrowed_token_count,
                })
                .collect(),
        }
    }
}

impl Monitor for Service {
    fn check_health(&self) -> Result<(), String> {
        let IssuerStatus { keys, lost_debit_count, .. } = self.get_status();
        if let Some(error) = self.journal.lock_state().write_error() {
            return Err(format!("cannot write vouchers/accounts: {error}"));
        }
        if let Some(error) = self.find_voucher_error() {
            return Err(format!("cannot read a voucher: {error}"));
        }
        if !self.caught_up.initialized() {
            return Err("comparing the spent quotas with the ledger".into());
        }
        if self.is_suspended() {
            return Err("the validators have suspended this issuer".into());
        }
        if lost_debit_count > 0 {
            return Err(describe_loss(lost_debit_count));
        }
        let epoch = self.genesis.parameters.calendar.get_epoch(self.clock.now());
        let is_valid = |key_epoch: &Epoch| is_token_valid(*key_epoch, epoch, &self.genesis.parameters);
        // Clients ask only for the newest valid key in the directory.
        let Some(key_epoch) = self.list_published_keys().into_iter().map(|key| key.epoch).filter(is_valid).max() else {
            return Err(match keys.iter().any(|key| is_valid(&key.epoch)) {
                true => format!("the directory lists no token key for epoch {epoch} yet"),
                false => format!("no escrowed token key is valid in epoch {epoch}"),
            });
        };
        if self.is_key_lost(key_epoch) {
            return Err(format!(
                "token-keys/ lacks the published key of epoch {key_epoch}: restore that file, or wait for the next key"
            ));
        }
        match keys.iter().find(|key| key.epoch == key_epoch) {
            None => Err(format!("no escrow is known for the key of epoch {key_epoch}")),
            // A client repeats a refused batch before it asks for fewer tokens.
            Some(key) if key.escrowed_token_count < key.signed_token_count + MAX_TOKENS_PER_REQUEST as u64 => {
                Err(format!("the escrow of the key of epoch {key_epoch} is exhausted"))
            }
            Some(_) => Ok(()),
        }
    }

    fn get_warning(&self) -> Option<String> {
        self.get_status().ledger.describe_outage().or_else(|| self.clock.describe_fault())
    }

    fn collect_metrics(&self) -> &Registry {
        self.ledger_metrics.record_health(&self.get_status().ledger);
        &self.registry
    }

    fn get_status_json(&self) -> String {
        serde_json::to_string(&self.get_status()).expect("a status has a JSON form")
    }
}
