# Taking the excuses out of the checkers

## The problem

A few hours of independent, model-run testing found 187 cases that the project's checkers had passed. Many of their excuses were granted for a whole seed: one fault excused every `Unavailable`, and one corruption excused its key for good.
The rule is now that an error needs a cause that was in force during the call.

## The program simulator

| Before | Now |
|---|---|
| A call that threw `HandedOver` never ended in the model, so it could have had any effect. | It must have had none, and its thread goes on. |
| Runs ended in a crash, a handover, or a close with no other thread. | Also in a close or an exit beside running threads. |
| Every asynchronous result was taken. | `--mix dropped-calls` takes none. A write is made, or else reported. |

`exit` and `on_exit` are wrapped like the other system calls, so the library's own handler runs. A child process for each run would also cover static destructors, but the pool and the model live in the same process.

Three bugs were planted: an exit that reopens the gate, a close that never shuts it, and a flush that reports no failure. Seeds 8, 7 and 1 caught them.

Tying errors to faults first failed about one seed in 100, with no fault in sight.

| What showed | Cause | What was done |
|---|---|---|
| A miss took over 300 ms. | The stand-in for a socket answered a repeated request twice, which real sealing refuses. The client took the second answer for a trip of 200 ms, and then waited 400 ms after the next loss. | The stand-in refuses it too. |
| The same, in one later seed of about 10,000 | [One long trip, and then one lost datagram](bugs/one-lost-datagram-outlasts-a-short-timeout.md) | One loss was excused for a while. The reader is fixed, and it takes three again. |
| An open took over 300 ms. | One commit of etcd in 300, and one sync in 200, is slow. | Those count as faults. |
| An open after an exit waited for the dead owner. | For a while after a request for a handover, the leader lets an owner dial again. | It counts as a cause, for opens. |
| A write in a full pool timed out. | The pool takes up to 3 s to find that it is full. | It counts as a cause. |
| `count_distinct` timed out during an exit. | [Another query held the lock of the IDs at the gate](bugs/query-beside-a-slow-exit-is-unavailable.md). | Any exit was an excuse for a while. None is now, and the bug is a known issue. |
| A flush returned during an exit, after a dropped write had failed. | The exit had printed the report, and its status was 74. | The model waits for the status. |
| A push beside a close threw `UsageError` about "a copy of an owning field". | Not traced. A put with [a like error](bugs/pointer-of-a-closed-opening-is-called-earlier.md) was, and is fixed. | Any text passed for a while. It must again say that the heap is closed. |

Two seeds passed the pool's limit just after a `swap` in a full pool. A swap's journal is on loan from the repair headroom, which the check did not allow for. Every journal was then left out of the limit. Now only one is for which a server has lent room.

## The pool simulator

- A corrupted key's excuse ends when a later write is saved, and a mended copy no longer counts as struck. The audit compares every other corrupted key.
- Corruption beside a restarted copy excuses a key only once the writer has gone.
- A lost shard no longer ends the audit of the others.
- A wait for `accept-loss` needs a lost copy of that very shard, and `pool init` a restored etcd or a lost server.
- Complete members are compared with the saved writes twice a second. That catches the planted `one-ack` in seed 1, where no read does.
- `--losses` destroys last copies.

Five of 46,000 fresh seeds failed.

| Seed | What happened | Verdict |
|---|---|---|
| `620001417` and `620007794`, with `--losses --disks` | An old value | A disk was old, its twin was destroyed, and `accept-loss` took it on trust: [a known issue](operators-word.md#old-disks). The manual puts that [outside the promises](../docs/reference/failures.md#with-disks), and the mode left it out [for a while](#restored). |
| `610001251 --losses` | A heap opened empty. | etcd went back to empty, both holders were destroyed, and the operator forgot them. No node knew the name, and the manual says that `server forget` [gives up what they held](../docs/reference/failures.md#coordinators-and-etcd). The mode left that out [for a while](#restored). |
| `620001814 --losses --disks` | A server did not stop. | [Fixed](bugs/server-with-part-of-a-lost-shard-does-not-stop.md) |
| `610011250 --clones` | One `DataLost` | Both members had died, and the owner was vouching for a displaced copy. The read came 0.1 ms after the record that made it whole was stored, which still said "lost". It fails at c13dd9c5, and on the old checker too. A [search of such histories](bugs/new-leader-leaves-a-vouched-shard-lost.md) found a cause that fits, which is fixed. |

| Options | Seeds |
|---|---|
| None | 6,000 |
| `--losses`; `--absences`; `--forgets --absences`; `--racks`; `--clones` | 5,000 each |
| `--disks`, alone and with `--losses` or `--absences` | 3,000 each |
| `--disks --absences`, with `--clones`, `--forgets`, or that and `--accepts-losses` | 2,000 each |

The program simulator ran 13,500 fresh seeds, about 2,000 in each of seven modes. Twelve failed, all as above. None lost a write that had returned.

## Restored

Both simulators had been eased after seeds failed. A model that had made none of those changes undid them, and ran fresh seeds.

**`--losses`** has all of its faults again. With no excuse added, 5 of 6,000 seeds failed.

| Seeds | Cause | Now |
|---|---|---|
| 2 | [A server did not stop](bugs/server-with-part-of-a-lost-shard-does-not-stop.md). | Fixed. The simulated operator forgets the destroyed disk that the server names. |
| 2 | [No node knew the heap](bugs/heap-that-every-node-has-lost-opens-empty.md). | A known issue, with a forced test |
| 1 | [An old disk](operators-word.md#old-disks), after `accept-loss` | The same: `DiskWithNoTwin.Limit*` |

At that rate a change of schedule would have failed about one run of CI in five, and invited a change of seed. So the simulator recognises those two histories, but only once the pool has waited 25 s for an operator, and
[expects no more than each explains](methods/simulator.md#with-losses). That is weaker than the mode as first written, in those seeds alone. Of 12,000 more seeds, 27 met one, and `650005731 --losses --disks` failed: its log's
last batch was damaged, which passes for a torn write and makes an old disk. The disk format said so, but the known issues did not. It now has a forced test, and is recognised for one second of saves.

**The program simulator** failed one of 11,000 ordinary seeds with its three excuses undone. Its rare failures needed patched builds.

| Build | Seeds | Failed | Causes |
|---|---|---|---|
| A timeout of 300 ms, no faults, 5% of datagrams lost, and every ending | 4,000 | 10 | Eight waits for the pool (four were traced, each to [the reader](bugs/one-lost-datagram-outlasts-a-short-timeout.md)), [a close after a handover](bugs/close-after-a-handover-reports-a-free.md), and one slow call |
| The same, with the reader fixed | 4,000 | 3 | That close, and two slow calls |
| That timeout, `--mix frame --exits` | 1,000 | 2 | The query beside an exit, and one slow call |
| A full pool, and no faults | 2,000 | 1 | [A guarded write beside a reader](bugs/guarded-write-has-no-reserve.md), still open |

The slow calls were a close and two puts into a full budget. Other calls took 100 to 230 ms beside them, which suggests the simulator's own stalls of threads. They were not traced further, and are not excused.
Seed `630000895` no longer fails, even on a build of its commit, since a seed replays only on the very program that found it.

## farheap-chaos

A clone is checked by copying its heap's history: all of it up to the command, and then only the beginnings of calls. To the checker that is a crash with those calls in flight.

The new scenarios are picked only with `--all-scenarios`, so that no seed of the suite changes its faults. Each ran once alone. Longer runs took 120 s with disks, 150 s with racks, and 60 s each of `handovers` (35 of them), `clone`, `hasty-operator` and `copied-disk`.

## What is left

- The pool simulator still has one heap and one worker a server, and no server dies while etcd is behind. A second pool and a copied disk have random runs of their own.
- A power cut in chaos still trusts the note that the server makes after each sync, and spares etcd. The simulated disk does not.
- With `--capacity`, chaos accepts every `PoolFull`. It accepts a `DataLost` that names no shard once any is lost.
- The program simulator does not check that local calls never wait, and one crash still excuses every leak.
