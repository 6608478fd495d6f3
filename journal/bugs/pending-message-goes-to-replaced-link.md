# A pending message goes to a replaced link

Model testers saw a pending message reach a lost phone, get sent after its deletion, and get paid twice. An attempt read its message
once, and then waited for the network. Sealing, reusing a seal and recording a save now each check that the message is still queued
for the same keys. That costs a store read every 500 ms per attempt, and new tokens after a key change. The tests in the client
suite's `outbox.rs` cover it.
