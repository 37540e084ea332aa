# A write guard copies its whole value

**Found by** an independent, model-run test of the client library. No release had it.

**How it showed.** `++(*counts.write())[i]` on a vector of 4 MB fell from 11 million a second to 8,500. A value of over a quarter of the
budget is sent to the pool again at each guard instead.

**Cause.** Each guard keeps the old value, so that [an exit under it](exit-under-guard-on-large-value-loses-put.md) loses no write.

**Fix.** None: it is the cost of that fix, and is kept. One guard for many changes copies once, and `append` and `WritePin::bytes()`
copy nothing. [The guide](../../docs/reference/process.md#how-a-heap-ends) says so.

**Test.** None, since it is a matter of speed.
