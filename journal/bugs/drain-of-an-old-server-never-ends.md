# The drain of a server of 0.2 or 0.1 never ends

**Found by** `tests/upgrade/run`, which hung in the pools of 0.1.0 and 0.2.0. The pool of 0.3.0 passed. The change that keeps a
leaver's unchecked copy on record caused it: the script holds at 7fb9289.

**How it showed.** Under the new coordinators, `server drain` stops with the shards of idle heaps left. The pool is healthy, and
every shard has two other copies.

**Cause.** Such a server neither erases a released copy, as a new one does, nor reports a rollback, as 0.3 does. So
`KeptCopies::hear_released` takes it for a leaver that cannot reach the members.

**Fix.** A server that will erase a released copy says so in its heartbeats (`src/protocol/release_note.hpp`). One that has the
record and the copy, and does not say so, is left out of the record, as one of 0.3 already was. A recalled copy on such a server can
be used again by the same rule.

**Test.** `Drain.OfAServerThatKnowsNothingOfReleasedCopiesEnds`, and `tests/upgrade/run` with the real releases.

**Cost.** 29 bytes in a heartbeat for each released copy.

**Tried and failed.** Nothing.

**Since 0.5** that release is [refused](../old-releases.md), and the code and tests for it are gone.
