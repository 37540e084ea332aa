# Late filter overflows on dropped rows

**Found by** an independent, model-run test of the client library.

**How it showed.** A view's 64th filter drops the one large value, and its 65th multiplies what is left. The query
throws an overflow for the row that was dropped.

**Cause**, with lines as in 0.3.0: Binder::add_filter (src/frame/query/binder.cpp:63) joins each further filter to
the 64th with &&, which evaluates both sides for every row.

**Fix.** A filter that can throw is never joined to another. A plan with more filters than servers take runs in the
program.

**Test.** `AgentCallTest.NoFilterSeesTheRowsThatAnEarlierOneDropped`.

**Cost.** Such a query fetches its rows.

**Tried and failed.** Nothing.
