# List insert of two strings reads past them

**Found by** an independent, model-run test of the client library.

**How it showed.** `list.insert(at, {"ann", "bob"})` stored the bytes between the literals.

**Cause.** The braces made a `string_view` from two pointers.

**Fix.** `insert` takes a list of values.

**Test.** `c.insert(c.end(), {"ann", "bob"})` in `tests/statements/statements.txt`.

**Cost.** None known.

**Tried and failed.** Nothing.
