# output-markers-accumulate

- Found by: a model tester.
- Symptom: A killed `receive` could leave a file `output-KEY` in the data directory for good.
- Cause: Only the consumer of an event deleted its marker, and the event could be gone by then.
- Fix: Listing the retained events deletes the markers of all others.
- Cost: One listing of the data directory per printed batch.
- Test: `delivery::only_the_output_markers_of_retained_events_are_kept`.
