//! One target for each family of decoders.

mod backup;
mod cell;
mod client_session;
mod client_store;
mod client_stream;
mod configuration;
mod consensus;
mod daemon;
mod datagram;
mod directory;
mod envelope;
mod handover;
mod issuer_journal;
mod key_generation;
mod key_share;
mod ledger;
mod partial_signature;
mod replication;
mod request;
mod resharing;
mod revocation_log;
mod store;
mod text;
mod typed_content;
mod validator;

/// A family of decoders.
pub struct Target {
    /// Decodes an input, and panics if a property is violated. Returns whether a decoder accepted it.
    pub check_input: fn(&[u8]) -> bool,
    /// Returns inputs that `check_input` accepts.
    pub list_samples: fn() -> Vec<Vec<u8>>,
}

/// Calls the macro `callback` with the name of each target and the number of cases of its property test.
#[macro_export]
macro_rules! for_all_targets {
    ($callback:ident) => {
        $callback! {
            backup: 6,
            cell: 256,
            client_session: 256,
            client_store: 256,
            client_stream: 256,
            configuration: 128,
            consensus: 256,
            daemon: 128,
            datagram: 256,
            directory: 128,
            envelope: 128,
            handover: 128,
            issuer_journal: 256,
            key_generation: 32,
            key_share: 128,
            ledger: 64,
            partial_signature: 64,
            replication: 256,
            request: 256,
            resharing: 64,
            revocation_log: 128,
            store: 256,
            text: 128,
            typed_content: 256,
            validator: 64,
        }
    };
}

/// Returns the target in the module `name`.
pub fn find_target(name: &str) -> Option<Target> {
    macro_rules! match_name {
        ($($module:ident: $case_count:literal,)*) => {
            match name {
                $(stringify!($module) => {
                    Some(Target { check_input: $module::check_input, list_samples: $module::list_samples })
                })*
                _ => None,
            }
        };
    }
    for_all_targets!(match_name)
}
