//! The Gullwing client library.
