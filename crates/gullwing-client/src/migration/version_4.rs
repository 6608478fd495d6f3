//! The conversion of the records of release 0.4.0, in place. Each submodule has the frozen types of its tables.

pub(super) mod acknowledgements;
mod confirmations;
mod files;
mod groups;
mod issued_routes;
mod recoveries;

use crate::routing::Router;
use crate::store::{StoreError, Transaction};

type Conversion = fn(&Router, &mut dyn Transaction) -> Result<(), StoreError>;

/// In the order in which they run. Those that change an encoding precede those that read today's records.
const CONVERSIONS: &[Conversion] = &[
    acknowledgements::convert_acknowledgements,
    groups::convert_groups,
    issued_routes::write_issued_routes,
    groups::record_sent_reports,
    confirmations::convert_immediate_confirmations,
    confirmations::mark_former_members_copies,
    files::revoke_descriptor_acknowledgements,
    recoveries::convert_recoveries,
];

pub(super) fn convert_records(router: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    CONVERSIONS.iter().try_for_each(|convert| convert(router, transaction))
}
