# Guard nulls assigned field in outage

**Found by** an independent, model-run test of the client library.

**How it showed.** Two resident pages have a shared style each. While the pool is out of reach for longer than the
timeout, the program assigns one page's style to the other through a write guard. Nothing throws, and a later flush
succeeds. The field is then null, and its old, flushed style has been freed.

**Cause**, with lines as in 0.3.0: ValueChange::adopt_in_place (src/containers/value_change.cpp:269) takes any failure
to add an owner for a freed object, and clears the field in silence.

**Fix.** None yet.

**Test.** `tests/known_bugs/guard-nulls-assigned-field-in-outage`, which is expected to fail.
