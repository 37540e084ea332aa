# An open after a refused removal takes a paused owner's heap

**Found by** an independent, model-run test of the [fix to removals](remove-deletes-a-paused-owners-heap.md).

**How it showed.** A program was paused, and the coordinator restarted. `heap remove` was rightly refused, but a plain open right after it took the heap. The owner got `Fenced`, and lost its unflushed write.
Without the removal, the open threw `HeapInUse`.

**Cause.** Only `check_takeover` calls `ping_through_servers`. A removal runs the same contest without it, and leaves that running. So the open inherits 3 s of silence in which nobody asked the owner's host.

**Fix.** `contest_owner` itself pings through the servers, whoever runs it. Two siblings were found by reading, and shown in the model:

- It pinged through them only while the owner had no link to the leader. A paused owner whose host was cut off from the leader alone lost its heap. It now always does.
- If a paused owner's link broke just before the 3 s were up, its host's answers were forgotten, and the silence was not. The contest now starts again.

**Test.** `Ownerships.APausedOwner*`.

**Cost.** While someone asks for a silent owner's heap, a small message to each of its servers for each request.

**Tried and failed.** Pinging always did not close the second sibling: the verdict came before the servers' second answer.
