# A query inside an update of its vector waits

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** It threw `Unavailable` after 30 s.

**Cause.** One of its threads waited for the chunk that its caller was writing.

**Fix.** A query whose caller is writing runs on the caller's thread alone.

**Test.** `QueryInUpdateTest.SeesTheElementAsItWas`.

**Cost.** Such a query is slower. Not measured.

**Tried and failed.** To throw `UsageError`, as a map's query does. That also refused the many such queries that worked. "Refuse a repeated time field, an ignored std::less and a query in an update" has it, and "Run a query inside an update on its caller's thread" removes it.
