# A lost etcd made a drained server an empty copy

**Found by** an independent, model-run test of the coordinators.

**How it showed.** A drained server's twin missed the end of the move. The new server then died with etcd. The drained server counted as complete again, with no objects, and flushed keys read as absent.

**Cause.** It remembered the newest record, but reported nothing and so was never asked. The twin's old record was given a higher epoch.

**Fix.** Each server that a rebuilt record names, and that does not report the heap, is asked for its own. The check waits for the answer to a request for a digest that follows, since servers of 0.5 answer that too.

**Test.** `LateServer.DoesNotMakeACompleteMemberOfOneThatHasBeenDrained`.

**Cost.** None. A server remembers the last 1,000 heaps that it dropped, so the fix does not cover a twin that has missed more moves than that.

**Tried and failed.** Nothing.
