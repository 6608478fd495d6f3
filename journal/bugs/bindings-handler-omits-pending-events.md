# bindings-handler-omits-pending-events

- Found by: a model tester.
- Symptom: The bindings' handler never got a pending event.
- Cause: A wildcard arm of the conversion dropped it.
- Fix: The conversion is total.
- Test: `passes_a_pending_event_to_the_handler`, which does not compile without the fix. A first test in Python wrongly expected the event for the parts of a saved long message.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
