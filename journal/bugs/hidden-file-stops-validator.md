# hidden-file-stops-validator

Found by a model tester, as a lead. A `.DS_Store` below `state/consensus/` stopped the validator with "partition corrupt", because commonware
refuses any name that it did not create. The engine now removes hidden files there at its start. Test: `starts_despite_a_hidden_file_in_each_storage_directory`.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
