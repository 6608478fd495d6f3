//! The Gullwing blind token issuer.
