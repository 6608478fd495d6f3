# One late holder cost a send a second round trip

- **Found by:** The fleet's runs, in which it explained 30% of the sends over 650 ms.
- **Symptom:** Four acknowledgements came at about 310 ms, and the fifth at 670 to 740.
- **Cause:** Only the client could choose a substitute, and its hedge crossed all three hops again.
- **Fix:** The middle sends the put to a [spare](../send-tail.md).
- **Cost:** The layers of a put have a new wire format, and a pending seal's record marks its spares. A send has about 80 more bytes, and a new path five more key agreements at the client.
- **Test:** `each_late_holder_costs_one_put_and_no_round_trip_of_the_client`.
