//! The Gullwing relay: guard, middle and storage.
