# bindings-handler-omits-pending-events

- Found by: a model tester.
- Symptom: The bindings' handler never got a pending event.
- Cause: A wildcard arm of the conversion dropped it.
- Fix: The conversion is total.
- Test: `python/test_client.py`.
