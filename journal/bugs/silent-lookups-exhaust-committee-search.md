# silent-lookups-exhaust-committee-search

Found by a model developer, by reading. The search for the committee asks 8 relays at a time, and their name lookups had no timeout of their
own. Eight silent names took the whole search.

A lookup now ends after 12 s. Test: `a_search_passes_over_relays_whose_names_never_resolve`.

Cost: The search omits a relay whose lookup takes over 12 s.
