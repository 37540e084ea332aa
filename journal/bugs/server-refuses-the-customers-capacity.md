# No server started with over 4.4 TB

**Found by** a model-run test of the installed release.

**How it showed.** The servers of `docs/operating/sizing.md`, of 6.7 TB, refused to start. With no `--capacity`, so did any on such a machine.

**Cause.** An index entry is one word: 24 bits of tag, 39 of offset in steps of 16 B, and parity. The store reserves twice its capacity.

**Fix.** A leaf that covers a quarter of its node has the same first two bits in all of its tags. So a large store makes no leaf wider than
a half, a quarter or an eighth, leaves those bits out, and gives them to the offset (`EntryFormat`). No bit of the hash is lost.
The limit is now 16 TiB, which the default capacity also keeps to.

**Test.** `LargeStore.*` keeps objects a whole capacity apart, at 6.7 TB, 16 TB and 16 TiB. No store has been filled to such a size.

**Cost.** Up to 4.4 TB, entries and memory are as before, and two shifts are by a variable. That was not timed.
Above it, a table of a few objects has up to eight leaves of 64 B instead of one.

**Tried and failed.** These were only weighed. A shorter tag loses the last bits of a stray's cell, which repairs send between servers.
Offsets in steps of 64 B would waste more than a footprint allows. Without parity, a flipped bit hides a key again.
