# Unexplained delays (open, not reproduced)

Earlier runs had one send of 14.5 s at a rollover with one relay in its class, routine polls of 30 s on the fleet, and 16,000 descriptors on starved
relays. Their records show no cause, and none was repeated, so there is no test. The [limits on dials](congestion-outlasts-its-cause.md) may cover the last.
