//! Gullwing's load generator, fault injector, history checker and simulator.
