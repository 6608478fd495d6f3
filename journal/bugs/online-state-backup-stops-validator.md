# online-state-backup-stops-validator

Found by a model tester, at 949caa0. With 2 of 5 copies of a running validator's `state/`, the validator exited with "corruption detected".
An archive's metadata was copied after its entries, and recorded more than the copy had.

The engine now removes that metadata at each start, so that each archive validates its entries. A first attempt removed it only after a failed
open, but marshal's own archives panic instead of failing. Cost: a start reads every stored block, and fetches a damaged one again instead of exiting.
Test: `a_validator_starts_from_a_copy_whose_metadata_is_newer_than_its_blocks`.
