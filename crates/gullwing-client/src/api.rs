//! The public methods of [`crate::Client`].

mod receive;
mod tokens;
