# ledger-accepts-low-order-onion-key

Found by a model tester, by reading. A relay could register an onion key to which no request can be sealed. The key of all zeros also marks a
completed hand-over. Version 3 of the rules refuses such a key for a new relay or issuer. A founder's key is not checked.
Test: `refuses_a_new_node_whose_onion_key_has_low_order`.

Cost: A new version of the ledger's rules.
