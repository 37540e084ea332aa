# Simulating whole programs

**Problem.** Half of all bugs were in the runtime and the containers, which the simulator did not run. Their core is about to be rebuilt
with several background threads, so the answer could not depend on its insides. [Another entry](methods/program-simulator.md) describes the result.

## Choices

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Determinism | Real threads, one at a time, handed over in link-time wrappers. The library has no seam for it. | Fibers: the library keeps much in `thread_local`. A clock and scheduler passed through the runtime: a cost on every path, and lost in the rebuild. |
| Where the pool begins | At `Connection` and `DatagramClient`, so the session's driver and the datagram reader run too | A simulated `HeapSession`, which would leave both out. Simulated sockets, which would bring TLS's cost and randomness. |
| A crash | Stop the threads for good, and call the library's `fork` handlers | A process for each run, which puts the pool and the model behind a pipe. A real `fork`, after which TSan supports no new thread. |
| The model | Every order of the running calls, checked as each ends, with the states that each order has passed through | One writer for each key, which cannot show a lost update. |
| Addresses | No randomisation, a process for each seed, and tracing always on | Nothing else: Abseil's tables go by addresses. Even a relink can change a history. |

## Reaching narrow races

1. Interrupting only in wrapped calls cannot split two atomic loads.
2. Single-stepping to a random instruction can, but a step takes 14 µs in a virtual machine. Seeds went from 0.1 s to 1 to 3 s.
3. So steps only learn addresses, 2,000 in a run, and breakpoints do the rest.
4. That alone did little: the planted pop was missed in 1,400 seeds. Local calls take almost no simulated time, so in one stall the other
   threads made all their remaining calls. A stall now ends after a few calls of others, and half of the seeds keep to a few calls and elements.
   The pop then showed at seed 51.
5. Breakpoints were then kept to accesses of memory, and other interruptions made ten times rarer in those seeds, for the queue's `size()`.
   That was a trade: the pop went from seed 51 to 1,256, and the half group from 129 to 2,720. Each seed should probably pick one of the two settings.

## Planted bugs

The ten were chosen by their titles before any code was written. The figure is the first seed that failed, in a Clang `-O1` build, and is one draw: it changes with each commit.
"First" is the first version, to 1,500 seeds. Their journal files were read after its mixes were written.
**"Final" is not a blind result**: the last column was added with the misses in view.

| Bug | First | Final | What it needed |
|---|---|---|---|
| outage-leaves-vector-part-changed | 8 | 63 | |
| pop-loses-concurrent-update | 22 | 1,256 | The first patch also removed a pause point. |
| queue-back-gives-wrong-element | 50 | 20 | |
| ordered-map-clear-leaves-old-keys | 137 | 630 | |
| size-shows-half-a-group | No verdict: seed 9 got stuck | 2,720 | A way out of loops that spin with no call |
| cache-clear-drops-later-put | No verdict: seed 240 failed in a vector | **Missed** in 2,000 | The rule that `clear` takes effect before it waits. With it, the version before the last failed at seed 493, where the call threw. |
| moved-field-dangles-after-crash | Missed | 382 | Moves inside an update, and updates that throw. It shows with no crash. By a crash alone, 2,000 seeds missed it. |
| ordered-size-wrong-after-crash | Missed | 868 | A flush beside a thread frozen at a pause point, and then a crash |
| queue-size-and-empty-wrong-beside-pops | Missed | 2,319 | Breakpoints |
| waiting-put-drops-newer-one | Missed | **Missed**, and not run again | Lost shards, which no seed has |

So the first version found four, and the final one eight. The 400 seeds of CI would catch only three. With `--mix`, the moved field, the ordered size and the queue's size each showed once in 40 to 130 seeds.

## Real bugs that it found

- [A cache's totals counted what a running `clear` had dropped](bugs/cache-totals-count-what-a-clear-has-dropped.md).
- [A cache's `clear` kept one put and dropped a later one](bugs/cache-clear-has-two-instants.md).
- [Elements of a `resize` that threw showed after a crash](bugs/failed-resize-shows-after-crash.md).
- [A `resize` beside an `append` did nothing](bugs/resize-beside-append-does-nothing.md).

Two things in a full pool were each seen once, and are not explained. A `push_back` waited 30 s for credit, with no fault and with the vector's lock held, and
got no `PoolFull`. That still fails a seed. And a heap passed the pool's limit by 126 KiB of 7.5 MiB. Overdrafts may do so, and the limit is not checked here.

## Wrong guesses in the model

- A flush covers calls that have ended, and not all whose effect has been seen.
- `get_or_compute` may return a value that it does not store, beside a write that then fails.
- `back()` through a stand-in may give an element that was never last, as the documents say.
- A cache's `clear` cannot be held to a deadline while a thread is frozen. One seed in about 8,000 froze the caller just before its cut-off, and then
  failed a `get` that rightly found the entry. To excuse only the caller would not do, since another frozen thread may hold the lock of the waiting puts.
  `CacheLimitsTest.ClearTakesEffectWhileAnotherThreadIsStoppedInAWaitingPut` checks that `clear` does not wait for a thread that is stopped outside that lock.
  With a freeze forced into half of the clears, the old rule failed 21 of 150 seeds, and the new one none.
- A `sort` that throws may leave the new order.
- An open can get `HeapInUse` just after a crash, while the dead owner's packets are still arriving.

## Pipelines

The mix `pipeline` adds visits to a map's other calls. Its map never fills the budget, so it tells admission that the cache is full just before a visit, and the read then runs on its fetch's tray.
The first version passed every seed with three bugs planted, for two reasons.

- A new pipeline's first miss gets no tray. Each visit now follows one for a key that does not exist.
- A stale tray is no wrong *answer*: its value was the newest at some instant of the call. But a visitor is promised a guarded value. So as each visitor ends, its value must still be one that the key may hold.

| Planted bug | Seeds that fail, of 60 | Runs of `ThreadsThatMeetAtColdObjectsSeeTheNewestValues` that fail, of 8 |
|---|---|---|
| A tray is read though its slot has gone | 14 | 8 |
| A blind put does not wait for the visitor | 4 | 8 |
| A miss takes the slot from under the visitor | 11 | 8 |

That test had a like fault. Its objects left ghosts as they were loaded, and so were kept when they came back: about 30 of 3,700 misses used a tray. Now about 500 do, and a visitor invites a writer.
