# A new rack with no route condemned every server

**Found by** an independent, model-run test of the core.

**How it showed.** Three servers joined a sound pool of three, behind a firewall. All six were `unreachable`, and a silent one was never replaced. 0.5.0 did not do this.

**Cause.** Each server was judged by a count of the others' failed dials, so two groups that cannot reach each other condemned each other.

**Fix.** Those that fail must also hold most of the data. The lightest are judged first, and the word of one that has failed does not count against the rest. Their copies move even if they are the majority.

**Test.** `UnroutedNewcomers.*`.

**Cost.** None.

**Tried and failed.** Remembering that an address was once proved was ruled out on reading: a new leader would not know.
