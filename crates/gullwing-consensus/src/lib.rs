//! Byzantine fault tolerant ordering and threshold signatures for Gullwing validators.
