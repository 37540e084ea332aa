# Moved vector is not emptied

**Found by** an independent, model-run test of the client library.

**How it showed.** `rows.push_back(std::move(row))` left `row` full, so 12 numbers became 30.

**Cause.** The calls took a view, to which an rvalue binds untouched.

**Fix.** Pushes, `=`, `insert_or_assign`, and a list's and a set's `insert` move from an rvalue. A map's key is still left as it was.

**Test.** `HandlesTest.AValueThatIsMovedInIsLeftEmpty`.

**Cost.** None known.

**Tried and failed.** Nothing.
