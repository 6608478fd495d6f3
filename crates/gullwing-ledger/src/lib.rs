//! Gullwing's deterministic ledger state machine, without I/O.
