//! Asks the validators whether they reach a relay that has not paid its bond.

use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use gullwing_ledger::api::{RelayFault, Request, Response};
use gullwing_ledger::transaction::RegistrationDraft;
use gullwing_protocol::genesis::count_tolerated_faults;

use super::{LedgerClient, LedgerError, describe_refusal};

/// Covers both steps of a validator's probe.
const CHECK_TIMEOUT: Duration = Duration::from_secs(20);

impl LedgerClient {
    /// Returns `None` if enough validators to list the relay of `draft` reach it. Otherwise returns a fault that more
    /// than f of them report. The links must prove that relay's identity.
    pub async fn check_registration(
        &self,
        draft: RegistrationDraft,
        requires_datagrams: bool,
    ) -> Result<Option<RelayFault>, LedgerError> {
        let (request, connections) =
            (&Request::CheckRegistration { draft: Box::new(draft), requires_datagrams }, self.get_connections());
        let validator_count = connections.len();
        let mut calls = FuturesUnordered::from_iter(connections.iter().map(|validator| async move {
            (validator.address(), validator.send_request(request, CHECK_TIMEOUT).await)
        }));
        let (mut responses, mut verdict) = (Vec::new(), None);
        let mut last_failure = "the validators disagree about the advertised address".to_owned();
        while let Some((address, result)) = calls.next().await {
            responses.extend(result.as_ref().ok().cloned());
            let agreeing_count = responses.iter().filter(|other| result.as_ref().ok() == Some(other)).count();
            let is_confirmed = agreeing_count > count_tolerated_faults(validator_count);
            match result {
                Ok(Response::Acknowledged) if is_confirmed => return Ok(None),
                Ok(Response::Outcome { result: Err(rejection), .. }) => {
                    // The heights of equal rejections may differ.
                    let is_rejection = |other: &&Response| matches!(other, Response::Outcome { .. });
                    if responses.iter().filter(is_rejection).count() > count_tolerated_faults(validator_count) {
                        return Err(LedgerError::Rejected(rejection));
                    }
                }
                Ok(Response::Fault(fault)) if is_confirmed => verdict = Some(fault),
                Ok(Response::Acknowledged | Response::Fault(_)) => {}
                Ok(Response::Overloaded) => {
                    last_failure = format!("{address}: the operator has asked for too many probes, or too often");
                }
                Ok(response) => last_failure = format!("{address}: {}", describe_refusal(&response)),
                Err(error) => last_failure = format!("{address}: {error}"),
            }
        }
        verdict.map(Some).ok_or(LedgerError::Unavailable { validator_count, last_failure })
    }
}
