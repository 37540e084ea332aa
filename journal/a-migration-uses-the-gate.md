# A migration uses the heap's gate

## The problem

A migration [froze the old root](maintenance-never-guesses.md#a-frozen-root), and then waited for the writes that it was too late to refuse. That wait was a second copy of the gate's drain, and knew less: open changes and write pins, but not whole calls. So it copied [half a sort](bugs/migration-beside-a-sort-loses-elements.md), [half a write](bugs/migration-keeps-half-of-a-vector-write-that-threw.md) and [half a clear](bugs/migration-brings-back-what-a-clear-has-removed.md).

## The decision

A migration is one more keeper of the `HeapGate`. It shuts the gate, drains it as a close does, freezes the root, and opens it again before the conversion begins. `CoreSpace::await_changes` is deleted. The gate's release assertion, that nothing changes behind a drained gate, covers this keeper too.

The options were weighed by reading. Only the last was built.

| Option | Verdict |
|---|---|
| Teach the old wait about whole calls | It freezes first, so a whole call is still refused half way. A clear of owners cannot be undone. |
| Let callers that were inside at the freeze go on, and wait for them | It stops no other writer, but is a second gate again. A busy thread may never be seen outside an open gate. |
| Shut, drain, freeze | Chosen |

Two things had to differ from a close.

- **Migrations run side by side.** A migration used to be one whole call, so that a handover waits for it. A second one would then wait for the first one's conversion, and two would wait for each other. An `OpenMigration` keeps its caller inside for every keeper but this one, which sees only its single changes.
- **The program goes on afterwards.** A close keeps others out for as long as anyone inside makes progress. A migration beside a long sort would thus stop every writer of the heap. So it lets the others in after 50 ms, as a close does at a stall, and tries again when the slow callers have left, or after a wait that doubles from 1 s.

The first version gave up one timeout after it began, as a close does. A simulator's seed then failed it beside two sorts in turn, each shorter than the timeout. The time now starts again whenever the slow callers have left. No ordinary test covers that.

## The cost

No write through an open gate has a new test. The end of a `WholeCall` reads one more word.

A migration now waits for calls on other roots too, and throws `Unavailable` if one outlasts the heap's timeout. Its first try holds new writes back for up to 50 ms, and [later ones can for longer](bugs/steady-updates-elsewhere-starve-a-migration.md).
