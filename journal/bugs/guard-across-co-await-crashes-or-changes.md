# A guard across `co_await` crashes or changes

**Found by** an independent, model-run test of 0.4.0.

**How it showed.** A coroutine held `table.find(key)` across a `co_await`. On one thread, another coroutine's `put` changed the
value under the guard. On four, the program crashed in `ReadPin::release`.

**Cause.** A thread's pin table had no lock, and a write went in place if all of the object's readers were the writer's own.

**Fix.** Other threads visit the table under a lock, and the writer's own readers are left a snapshot. [Guards that travel](../travelling-guards.md)
has the design, and what it cannot do.

**Test.** `ReadGuardTest.*` and `TravellingGuardTest.*`.

**Cost.** One copy of the object when a thread both reads and writes it, as in `p.write()->x = p->y`.
