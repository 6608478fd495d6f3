//! The public methods of [`crate::Client`].

mod publication;
mod receive;
mod tokens;
