//! Tests of the message path's formats and cryptography.

mod coding;
mod compact;
mod decoders;
mod envelope;
mod fixture;
mod identity;
mod legacy_envelopes;
mod padding;
mod repair;
mod specification;
mod text_codes;
mod token;
mod vectors;
mod verification;
