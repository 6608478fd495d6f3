//! The Gullwing validator.
