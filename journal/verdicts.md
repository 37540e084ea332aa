# What became of each weakness that 0.5.0 admitted

A model read the manual, journal and tests of 0.5.0, and listed each loss, wrong answer, hang or weak check that they admit. Another gave these verdicts, from the journal, the manual and
the names of today's tests, and ran nothing. The last two kinds are judgements on paper. The IDs only let rows refer to each other.
The verdicts are as of 0.6.0, unless a row says more. [A later review](limits.md) tried to refute the impossible ones, and [the manual](../docs/limits.md) has what stands.

| Verdict | Rows | Meaning |
|---|---|---|
| fixed | 61 | The fix and its test are in the repository. |
| open | 61 | It is known to happen, in whole or in part. |
| not reproduced | 6 | It was tried, and did not show. |
| not yet examined | 73 | Nobody has tried to show or fix it since 0.5.0. |
| needs a feature | 25 | Only a new call, format or service would end it. |
| impossible | 16 | No fix can end it while the other promises hold. Some could be narrowed. |

## Silent losses and wrong answers

| ID | What | Verdict | Why | See |
|---|---|---|---|---|
| A1 | A write through `get(key)->` is lost | fixed | It does not compile. | [bug](bugs/assignment-through-get-writes-nothing.md) |
| A2 | `~TaskGroup` discards errors | fixed | The next flush or the exit reports them. | [bug](bugs/task-group-swallows-pool-full.md) |
| A3 | A container's copy shares the original | fixed | Copies no longer compile. | [journal](handles.md) |
| A4 | A CSV round trip adds apostrophes | fixed | The reader removes the writer's guards. | [bug](bugs/csv-round-trip-adds-apostrophes.md) |
| A5 | A crash in `std::sort` or a swap loses elements | fixed | Iterators only read, and a swap is saved as a group. | [bug](bugs/crash-in-std-sort-loses-flushed-elements.md), [bug](bugs/crash-after-swap-loses-flushed-element.md) |
| A6 | `~Pipeline` hides failed updates | fixed | The next flush reports them. | [bug](bugs/ended-pipeline-hides-failed-updates.md) |
| A7 | A dropped `Operation` cancels its write | fixed | The write goes on, and its thread's later calls follow it. | [bug](bugs/dropped-operation-cancels-its-put.md) |
| A8 | An awaited visit never throws | fixed | It throws. | [bug](bugs/awaited-visit-fails-without-throwing.md) |
| A9 | A plain open takes a silent owner's heap | open | A paused owner keeps it, under a new leader too. One that is cut off loses it. | [bug](bugs/plain-open-takes-a-paused-owners-heap.md) |
| A10 | A replaced owner reads old local objects | impossible | Cut off, it cannot tell this from an outage, in which local objects must work. | [journal](cut-off-owners.md) |
| A11 | `collect` frees what only a file or another heap points to | impossible | The heap's bytes are the same with or without that pointer. But `collect` now makes its caller say. | [journal](maintenance-never-guesses.md) |
| A12 | CSV loads guess | fixed | The guesses at numbers, codes and nulls are gone. An empty last row is an error, since a spreadsheet's padding has the same bytes. | [journal](csv-doubts.md) |
| A13 | A free before its pointer's erasure dangles after a crash | open | Frees are now held back, which only narrows it. | [bug](bugs/free-before-erase-dangles-after-a-crash.md) |
| A14 | A `Codec` or vouched type changes unnoticed | impossible | The same bytes can mean two things. | [journal](what-the-library-cannot-know.md) |
| A15 | An order that follows a setting misses keys | fixed | Each opening checks the order, unless the program vouches for it. | [bug](bugs/order-that-follows-a-setting-misses-keys.md) |
| A16 | `Ptr<T>(id)` reads any object of that size | needs a feature | Objects need a type tag, and so a new format. | [journal](what-the-library-cannot-know.md) |
| A17 | A much-moved object gets two owners | fixed | Serial numbers are gone. | [bug](bugs/worn-field-is-stored-twice-and-frees-a-held-object.md) |
| A18 | A write guard accepts a copied owning field | open | `=` refuses a named copy. For an rvalue, only the next flush throws. | [bug](bugs/write-guard-accepts-a-copied-owning-field.md) |
| A19 | A loop beside a sort misses elements | fixed | It waits or throws. A long `write` still shows a chunk at a time. | [bug](bugs/reader-beside-sort-misses-elements.md) |
| A20 | Include order makes a swap lose writes | fixed | That form does not compile. | [bug](bugs/include-order-makes-swap-lose-writes.md) |
| A21 | A thread's calls on one key change places | fixed | Loops and pipelines keep a line for each key. | [bug](bugs/earlier-loop-call-undoes-later-put.md), [bug](bugs/pipeline-visits-of-one-key-change-places.md) |
| A22 | A plain read in a group loses updates | fixed | It is a part of the group. | [bug](bugs/plain-read-in-group-loses-updates.md) |
| A23 | An ordered map's `update` runs twice | open | Only after a `clear`, or a write of an equivalent key. A group's body repeats by design. | [bug](bugs/ordered-update-runs-its-callback-twice.md) |
| A24 | A retry on `Unavailable` repeats steps | fixed | `OutcomeUnknown` is a separate error. | [bug](bugs/retry-after-unavailable-applies-steps-twice.md) |
| A25 | `kShowsPointers` vouches for an older codec's values | impossible | The old bytes do not say whether they hide a pointer. But `collect` now refuses such a heap. | [journal](maintenance-never-guesses.md) |
| A26 | Distant times and `to_int` overflow | open | `Cell` saturates and `to_int` throws. `Timestamp` is a standard type, and still overflows. | [bug](bugs/distant-time-in-a-cell-becomes-1969.md) |

## One copy, or a loss within the promises

| ID | What | Verdict | Why | See |
|---|---|---|---|---|
| B1 | A planned stop leaves one running copy for 30 minutes | not yet examined | No repair during the wait was tried. | [journal](catching-up.md) |
| B2 | A second death in a long repair loses shards | needs a feature | It takes a third copy. | [manual](../docs/operating/sizing.md) |
| B3 | With no disks, a power cut loses all | impossible | RAM needs power. Placement in a mixed pool was not examined. | [journal](server-disks.md) |
| B4 | Two old disks give old values | impossible | That held only for the last second. etcd now knows an older disk. | [journal](old-disks.md) |
| B5 | A disk that dies in a power cut needs `accept-loss` | open | The command names the shards at risk. Watermarks in etcd are left to try. | [journal](operators-word.md) |
| B6 | Old data after `server forget` or `pool init` | open | Such heaps wait for `accept-loss`, unless the leader's note is old or absent. | [bug](bugs/forgotten-servers-writes-vanish-after-etcd-goes-back.md) |
| B7 | Old data if etcd and the leader's note are both old | open | The fix would stop small pools for an operator, and was not built. | [journal](operators-word.md) |
| B8 | A shard is lost though a paused copy has most of it | needs a feature | It takes a read that may be stale. | [journal](ousted-copies.md) |
| B9 | A corrupt unsaved overwrite costs the saved value | impossible | Only the dead knew which value was saved. | [bug](bugs/unchecked-substitute-is-not-waited-for.md) |
| B10 | A lost shard takes sound data with it | narrowed | Mirrors lie in partners, a sort's copy loses only its lost blocks, and `for_each_sound` reads on in a list. Tests show what is left. | [test](../tests/faults/lost_records_test.cpp) |
| B11 | `accept-loss` can tear a group on two servers | open | A test shows it, and no more was tried. | [test](../tests/runtime/group_journal_test.cpp) |
| B12 | A server whose shards fit nowhere stops anyway | not yet examined | No fix was tried. | [journal](stopping.md) |
| B13 | No repair without a leader | impossible | Two repairs with no one authority could disagree. | [journal](coordinator.md) |
| B14 | Cold objects are never checked | needs a feature | It takes a background scrub. | [manual](../docs/internals/protocol.md#corruption) |
| B15 | Both copies can share a rack | open | It is now the last choice, the status says so, and two racks keep the room to avoid it. Unset domains get no warning. | [bug](bugs/repair-puts-both-copies-in-one-rack-and-says-healthy.md) |
| B16 | A crashed server with a disk is awaited | not yet examined | No repair during the wait was tried. | [journal](restarts-from-disk.md) |

## Crashes, hangs and kills

| ID | What | Verdict | Why | See |
|---|---|---|---|---|
| C1 | A task with a `std::mutex` hangs its thread | open | The lock tells the library nothing. | [bug](bugs/static-handle-in-tasks-hangs-thread.md) |
| C2 | Sudden allocations or unseen limits kill | not yet examined | Cgroup v2 has still run only in an emulator. | [journal](budget.md) |
| C3 | An exit beside a stuck update loses writes | fixed | The exit saves what the update holds. | [bug](bugs/exit-beside-slow-update-loses-pushes.md) |
| C4 | A reading loop throws beside a writer | fixed | An iterator gives a copy. | [bug](bugs/reading-loop-throws-beside-writer.md) |
| C5 | A huge frame jumps a task's guard pages | not yet examined | Only the library's own large copies have left the stack. | [bug](bugs/large-struct-overflows-the-stack.md) |
| C6 | A program that reaches only a standby opens nothing | needs a feature | Standbys would have to forward. | [journal](coordinator.md) |
| C7 | Silent witnesses stop opens | open | One rack's loss no longer does, with three racks or more. | [bug](bugs/loss-of-the-leaders-rack-stops-saving.md) |
| C8 | A call that destroys its `Loop` hangs, or a pipeline's end aborts | fixed | The call runs to its end, and a visit that is another thread's task fails. | [bug](bugs/call-that-ends-its-loop-hangs.md), [bug](bugs/pipelines-destructor-aborts.md) |
| C9 | `close()` or `destroy()` beside another thread | fixed | `close()` waits for calls in progress. Beside `destroy()` they throw `UsageError`, as a test shows. | [bug](bugs/close-beside-running-thread-crashes.md) |
| C10 | A lost shard's tombstones stop saves | open | A move, or the repair of a server that is proved gone, no longer keeps them. A copy that may return still does. | [bug](bugs/adding-a-server-stops-saves-of-an-erasing-heap.md) |
| C11 | A flush has no upper bound | needs a feature | Only a `Loop`'s flush takes a deadline. | [manual](../docs/reference/failures.md#while-the-pool-is-slow-or-down) |
| C12 | Deadlocked guards end in `Unavailable` | needs a feature | It takes a detector of cycles. | [manual](../docs/reference/library.md#guards) |
| C13 | A stuck heap fills a shared budget | not yet examined | No fix was tried. | [journal](many-threads-and-heaps.md) |
| C14 | With no leader, an empty server never stops | open | One with a disk goes after 10 s. One with none stays. | [bug](bugs/empty-pool-with-disks-does-not-stop.md) |
| C15 | `PoolFull` after a crashed sort | not yet examined | No fix was tried. | [manual](../docs/reference/containers.md#sorting-and-rearranging) |
| C16 | A full or failed disk does not recover | open | Such a server now stops when asked, but frees no room. | [bug](bugs/server-with-a-full-disk-never-stops.md) |
| C17 | Plug-ins' memory is outside the bound | needs a feature | Each needs a limit of its own. | [bug](bugs/plug-in-exhausts-its-servers-memory.md) |
| C18 | Two copies of the library have two budgets | not yet examined | No fix was tried. | [manual](../docs/operating/install.md) |

## Leaks

| ID | What | Verdict | Why | See |
|---|---|---|---|---|
| D1 | A crash leaks, and `collect` needs a closed heap | needs a feature | It takes collecting from a snapshot. | [journal](collecting.md) |
| D2 | A handover leaks what temporaries own | fixed | They are freed first. Past 5 s, `close()` reports the rest. | [bug](bugs/each-handover-leaks-what-temporaries-own.md) |
| D3 | A crash leaves a count too high | needs a feature | Owning fields would have to join groups. | [journal](owning-fields.md) |
| D4 | A group's free can stay undone | not yet examined | No fix was tried. | [journal](atomic-groups.md) |
| D5 | A field that is never stored leaks | fixed | Fields have a destructor. | [bug](bugs/pop-into-optional-leaks-what-it-owns.md) |
| D6 | An owner that outlives its heap leaks | open | It frees nothing, since the object may be back in a stored value. | [journal](owners-and-openings.md) |
| D7 | A free that fails is not tried again | needs a feature | Owed frees would have to be stored. | [manual](../docs/reference/owning-pointers.md#when-an-object-is-freed) |
| D8 | A crash in a migration leaks | not yet examined | Only a handover's cutting it short was fixed. | [bug](bugs/handover-cuts-a-migration-and-leaks-its-objects.md) |
| D9 | Dropped rows stay after a close or crash | not yet examined | Only a killed load's rows were dealt with. | [journal](dropping.md) |
| D10 | Expired cache entries keep their room | not yet examined | No fix was tried. | [journal](cache-policy.md) |
| D11 | Popped bytes keep objects from `collect` | not yet examined | No fix was tried, nor for servers that keep large values' memory. | [journal](collecting.md) |

## Security

| ID | What | Verdict | Why | See |
|---|---|---|---|---|
| E1 | A tenant can exhaust a node | needs a feature | It takes limits for each tenant. One try at a server's memory did not show it. | [manual](../docs/operating/security.md#limits) |
| E2 | One secret controls the pool | needs a feature | It takes separate keys, and signed records. | [manual](../docs/operating/security.md#limits) |
| E3 | A plug-in controls the pool | needs a feature | It takes a sandbox. | [manual](../docs/operating/security.md#limits) |
| E4 | A tenant's key can pose as a node | needs a feature | Nodes need a signing key. | [manual](../docs/operating/security.md#limits) |
| E5 | A retired key works at a node with an old file | fixed | Nodes tell each other. One that reaches none still goes by its file. | [bug](bugs/node-with-an-old-file-takes-a-retired-key.md), [bug](bugs/rotation-misses-a-coordinator-that-is-not-listed.md) |
| E6 | No key is read-only | needs a feature | Keys need scopes. | [manual](../docs/operating/security.md#keys) |
| E7 | Disks and exports are in the clear | needs a feature | It takes encryption at rest. | [manual](../docs/operating/security.md#limits) |
| E8 | Metrics have no authentication | needs a feature | They need TLS and a token. | [manual](../docs/operating/metrics.md) |
| E9 | The link to etcd may be plain | not yet examined | No fix was tried. | [manual](../docs/operating/security.md#on-the-wire) |
| E10 | Names cross the network in the clear | needs a feature | It takes a new handshake. | [manual](../docs/operating/security.md#limits) |
| E11 | The TLS record layer is farheap's own | not yet examined | It has had no outside audit. | [journal](cipher.md) |
| E12 | Released servers obey fault switches | not yet examined | No fix was tried. | [manual](../docs/internals/fault-injection.md) |

## Other limits

| ID | What | Verdict | Why | See |
|---|---|---|---|---|
| F1 | Programs must change | impossible | A lasting `T&` needs page faults or a compiler's help. | [journal](proxies.md) |
| F2 | Readers wait behind a write that grows an object | open | They wait 450 ms at most, as in 0.5.0. | [bug](bugs/guarded-write-has-no-reserve.md) |
| F3 | A write guard on a local value waits for the pool | open | Now only if the budget has no room for a copy. | [bug](bugs/write-guard-on-local-value-waits-for-pool.md) |
| F4 | An append or a sort waits with the container's lock | not yet examined | No fix was tried. | [journal](waiting-writes.md) |
| F5 | Only misses have a 5 s bound | not yet examined | No bound for saves was worked out. | [journal](real-power-loss.md) |
| F6 | With no leader, allocation ends in `Unavailable` | not yet examined | No fix was tried. | [journal](credit.md) |
| F7 | `PoolFull` comes with room left | needs a feature | Shards would have to split. The smaller causes were not examined. | [bug](bugs/unused-credit-gives-false-pool-full.md) |
| F8 | Calls that add nothing throw `PoolFull` | not yet examined | No fix was tried. | [journal](paid-writes.md) |
| F9 | No heap opens while etcd is down | impossible | Fencing needs one authority. | [journal](coordinator.md) |
| F10 | A crash loses a job between a queue and a map | needs a feature | Sequences would have to join groups. | [journal](atomic-groups.md) |
| F11 | A `rearrange` that threw may show after a crash | impossible | After a timeout, nobody knows whether its last write arrived. | [bug](bugs/rearrange-throws-but-is-applied.md) |
| F12 | Dependent reads miss the latency goal | needs a feature | Servers would have to follow long chains. | [journal](following-pointers.md) |
| F13 | No pool of full size has run | not yet examined | None has been run since. | [journal](real-size.md) |
| F14 | An agent call waits for a whole repair | open | A script shows it. | [bug](bugs/call-agent-waits-for-the-whole-repair.md) |
| F15 | Shards and objects have fixed limits | needs a feature | Shards would have to split. | [journal](placement.md) |
| F16 | A map's `size()` throws in any update | not yet examined | No fix was tried since the refusal. | [bug](bugs/size-in-update-throws-after-restart.md) |
| F17 | One call locks out the previous release | needs a feature | An operator would have to raise the format. | [journal](old-releases.md) |
| F18 | Large shards do not fit after a rack's loss | fixed | They are packed without the largest domain. | [bug](bugs/large-shards-do-not-fit-after-a-racks-loss.md) |
| F19 | A new leader undercounts silent shards | not yet examined | No fix was tried. | [bug](bugs/silent-shard-is-counted-too-large.md) |

## Limits that were written after a failing run

| ID | What | Verdict | Why | See |
|---|---|---|---|---|
| G1 | A corrupt write to a restarting server costs its key | impossible | The write may have been saved, and the disk be old. | [bug](bugs/unchecked-substitute-is-not-waited-for.md) |
| G2 | The same, if a repair's target dies | impossible | The dead server may have acknowledged it. | [manual](../docs/reference/failures.md#servers-and-programs) |
| G3 | A shard is lost if its owner ends with both members | impossible | Only those three knew of its last write. | [bug](bugs/whole-copy-is-not-used-after-its-owner-ends.md) |
| G4 | Mirrors are only best effort | open | Narrowed: they lie in partners, which the pool keeps apart. | [bug](bugs/rolling-restart-puts-all-mirrors-on-two-servers.md) |
| G5 | A group can be torn after `accept-loss` | open | As B11. | [journal](groups-in-doubt.md) |
| G6 | An exit in a `noexcept` visitor loses a write | fixed | The old value is copied. A pipeline's destructor is under A6 and C8. | [bug](bugs/exit-in-noexcept-visitor-loses-earlier-write.md) |
| G7 | A failed `rearrange` may apply | impossible | As F11. | [bug](bugs/rearrange-throws-but-is-applied.md) |
| G8 | An old note gives stale data | open | As B7. | [journal](operators-word.md) |
| G9 | Objects wear out | fixed | As A17. | [bug](bugs/worn-field-is-stored-twice-and-frees-a-held-object.md) |
| G10 | Room in doubt makes allocation wait | not yet examined | As F6. | [bug](bugs/silent-shards-room-is-sold-again.md) |
| G11 | Large shards give an early `PoolFull` | needs a feature | Shards would have to split. | [bug](bugs/whole-shards-do-not-fit-the-repair-headroom.md) |
| G12 | `size()` in an update always throws | not yet examined | As F16. | [bug](bugs/size-in-update-throws-after-restart.md) |
| G13 | A pop waits behind an append | not yet examined | As F4. | [journal](waiting-writes.md) |
| G14 | A named read throws beside a writer | fixed | As C4. | [bug](bugs/reading-loop-throws-beside-writer.md) |
| G15 | Beside a server of 0.4, a copy stays unchecked | not yet examined | No fix was tried. | [bug](bugs/sound-disk-is-taken-for-an-old-one.md) |
| G16 | A backup from 0.4 may not fit its quota | not yet examined | No fix was tried. | [bug](bugs/backup-does-not-fit-its-own-quota.md) |
| G17 | No saves until a coordinator leads | open | As K4. | [bug](bugs/saves-stop-when-leader-dies-mid-repair.md) |
| G18 | Two servers hold an undo block and its spare | open | As K8. | [bug](bugs/move-brings-a-block-and-its-twin-together.md) |
| G19 | Power cuts alone need `accept-loss` | fixed | The fix is in 0.5.0. | [bug](bugs/power-cuts-alone-need-accept-loss.md) |
| G20 | The program simulator does not count frozen time | not yet examined | It limits only the checker, and was not looked at again. | [journal](changed-tests.md) |

## Gaps in the checkers

| ID | What | Verdict | Why | See |
|---|---|---|---|---|
| J1 | The pool simulator excuses corrupt keys too widely | fixed | It needs the writer to have gone, and ends at an overwrite. | [test](../tests/sim/corruptions.cpp) |
| J2 | A key's excuse never ends | fixed | It ends at a saved overwrite. A mended copy no longer counts, and a scan is excused only by a key that it had yet to give. | [test](../tests/sim/model.cpp) |
| J3 | The audit skips keys that were ever corrupt | fixed | Every key with a sound copy must be mended and equal. | [test](../tests/sim/audit.cpp) |
| J4 | A seed that loses a shard skips most checks | fixed | The other shards' copies are audited, and all space must return. Counts need every shard. | [test](../tests/sim/audit.cpp) |
| J5 | Some fresh seeds fail | open | With `--losses`, about one in 450 meets a known issue, and is counted apart. Rare seeds with `--forgets` or a full pool fail. | [journal](strict-checkers.md#restored) |
| J6 | The simulator plays the operator freely | fixed | A shard may wait for `accept-loss` only if it has lost a copy, or two servers were dead when etcd went back. `pool init` needs a restored etcd or a lost server. | [test](../tests/sim/disks.cpp) |
| J7 | It does not time misses | not yet examined | No check was added. | [test](../tests/sim/audit.cpp) |
| J8 | Chaos drops time bounds after a second fault | not yet examined | Its checker is unchanged. | [test](../apps/farheap-chaos/check/check_outcomes.cpp) |
| J9 | It bounds only reads to 5 s | not yet examined | The same. | [test](../apps/farheap-chaos/check/check_outcomes.cpp) |
| J10 | It accepts any prompt `Unavailable` | fixed | It needs a fault in force, but for a write that has waited 250 ms. `OutcomeUnknown` is told apart. | [test](../tests/chaos/outcomes_test.cpp) |
| J11 | It lets a local access wait 0.5 s | not yet examined | The same. | [test](../apps/farheap-chaos/check/check_outcomes.cpp) |
| J12 | Its limit for flushes is thrice the timeout | not yet examined | The same. | [test](../apps/farheap-chaos/check/check_outcomes.cpp) |
| J13 | It excuses `DataLost` and `PoolFull` widely | open | A `DataLost` is now held to the shard that it names. Those that name none, and `PoolFull`, are excused as before. | [journal](strict-checkers.md#what-is-left) |
| J14 | It cannot see a leaked object | not yet examined | The same. | [test](../apps/farheap-chaos/faults/inspection.cpp) |
| J15 | The program simulator ties no error to a fault | open | Each error now needs a cause in force. Local calls are still not held to P5. | [journal](strict-checkers.md) |
| J16 | One crash there excuses every leak | not yet examined | The same. | [test](../tests/program_sim/run/seed.cpp) |
| J17 | It accepts a size that never held | not yet examined | The same. | [manual](methods/program-simulator.md) |
| J18 | Chaos records none of 0.5's calls | open | Pipelines, loops, handovers and clones are recorded. The other calls are not. | [manual](methods/chaos.md) |
| J19 | Their one checker is not in the repository | not yet examined | It was not added. | [journal](release-check-0.5.md) |
| J20 | Chaos omits corruption, quotas and budgets | not yet examined | None was added. | [manual](methods/chaos.md#what-it-does-not-check) |
| J21 | No random checker has racks | fixed | The pool simulator has `--racks`, in `Simulator.Racks`, and so has chaos. | [test](../tests/sim/random/rack_faults.cpp) |
| J22 | The pool simulator avoids hard cases | open | It gained a hasty operator, other pools' servers and `--losses`. The rest stays out. | [manual](methods/simulator.md#what-it-leaves-out) |
| J23 | The program simulator omits exits, forks and takeovers | open | It gained exits, closes beside threads, and dropped calls. The rest stays out. | [manual](methods/program-simulator.md#what-it-leaves-out) |
| J24 | Power cuts trust the server's account of its syncs | open | No test of real files drops writes below the server. The simulated disk does. | [journal](real-power-loss.md) |
| J25 | No random fault outlasts the long timers | not yet examined | No seed shortens them. | [test](../tests/sim/random/nemesis.hpp) |

## Bugs that the journal had left

| ID | What | Verdict | Why | See |
|---|---|---|---|---|
| N1 | A flipped bit ends a server with a last copy | fixed | Every bit that it used to end for is corrected. | [bug](bugs/flipped-bit-in-a-tail-or-a-shards-state.md) |
| N2 | A repeated serial number frees a live object | fixed | As A17. | [bug](bugs/worn-field-is-stored-twice-and-frees-a-held-object.md) |
| N3 | A map from 0.3 can hold a key twice | open | A test shows it. Nothing says which entry is newer. | [bug](bugs/upgrade-hides-keys-with-empty-part.md) |
| N4 | An old-style `std::equal_to` is ignored | fixed | It is refused, by its base or by its `std::hash`. | [bug](bugs/old-style-equal-to-is-ignored.md) |
| N5 | A new secret's mark passes for `pool init` | open | Only if `pool init` ran on another machine. | [bug](bugs/first-start-mark-outlives-a-pool-on-a-copy.md) |
| N6 | A reference to an element misses later writes | open | To refuse it would refuse `f(v[i])` too. | [journal](proxies.md) |
| N7 | Some slow servers are never replaced | not yet examined | The three cases were not run. | [journal](slow-and-hot-servers.md) |
| N8 | A large shard's repair finds no server | not reproduced | A model-run test of 0.5.0 did not show it. | [bug](bugs/large-shard-strands-its-repair.md) |
| N9 | A sort's loan stops a repair | not reproduced | One weak try did not show it. See K3. | [bug](bugs/loan-and-repair-wait-for-each-other.md) |
| N10 | Four kinds of write need no credit | open | A journal's redo is now paid for, unless its server has restarted. | [bug](bugs/crashed-groups-overfill-a-pool-when-reopened.md) |
| N11 | One silent server stops every group | open | A script shows it. | [bug](bugs/group-waits-for-a-server-that-has-none-of-its-keys.md) |
| N12 | A drain waits for ever | fixed | It fails with the reason. | [bug](bugs/drain-of-a-shard-that-fits-nowhere-never-ends.md) |
| N13 | Chosen hashes slow the local index | not yet examined | No fix was tried. | [bug](bugs/clustered-hashes-abort-the-index.md) |
| N14 | A loop's calls wait many timeouts | not yet examined | No fix was tried. | [bug](bugs/loop-backlog-takes-every-mapping.md) |
| N15 | Loans have no queue | fixed | Each server keeps a line. | [bug](bugs/waiting-for-a-loan-gives-pool-full.md) |
| N16 | Readers wait behind a guard's copy | open | As F3. | [bug](bugs/write-guard-on-local-value-waits-for-pool.md) |
| N17 | A cache's totals throw after a shard returns | not yet examined | No fix was tried. | [bug](bugs/cache-put-undone-when-shard-returns.md) |
| N18 | A new leader undoes `server forget` | fixed | It is stored, though in a standstill only when that ends. | [bug](bugs/forget-is-lost-with-the-leader.md) |
| N19 | A restart begins catching up anew | not yet examined | No fix was tried. | [journal](catching-up.md) |
| N20 | A server of 0.3 that cannot be dialled is let in | not yet examined | Such a server should now get no shard, but none of 0.3 was run. | [bug](bugs/unreachable-server-counts-as-a-copy.md) |
| N21 | A task that is not run keeps its object local | not yet examined | No fix was tried. | [bug](bugs/huge-value-is-evicted-before-it-is-read.md) |
| N22 | An old plug-in gets new helper libraries | not yet examined | No fix was tried. | [bug](bugs/plug-in-with-a-helper-library-fails-once-replaced.md) |
| N23 | With disks, queries stop now and then | open | The last runs had stops of up to 219 ms. | [journal](cost-of-the-fixes-0.6.md) |

## Suspicions

| ID | What | Verdict | Why | See |
|---|---|---|---|---|
| S1 | Restarts from disk hide more bugs | open | More were found and fixed, and some seeds still fail. | [bug](bugs/sound-disks-need-an-operator-after-forgets.md) |
| S2 | `accept-loss` empties a disk that it misjudges | open | One more misjudgement was fixed. A verdict still cannot be undone. | [bug](bugs/last-whole-copy-goes-beside-a-forgotten-server.md) |
| S3 | A seed with clones gave `DataLost` | not yet examined | Its history was not forced. | [journal](clones.md) |
| S4 | Seed 9103599 gave up a last copy | not yet examined | It was not replayed. | [journal](changed-tests.md) |
| S5 | Races may remain in containers | not yet examined | No long run of each mix is on record. | [journal](program-simulator.md) |
| S6 | A handover may lose pushes | fixed | It did, and every change now passes one gate. | [bug](bugs/handover-loses-pushes-that-returned.md) |
| S7 | `flush_interval` may do nothing | not reproduced | A model-run test of 0.5.0 did not show it. | [journal](release-check-0.5.md) |
| S8 | Refusals rest on compilers' details | open | CI runs the table of statements with three compilers. Others may differ. | [journal](proxies.md) |
| S9 | A put, a group and `size()` deadlock | not reproduced | A model-run test of 0.5.0 did not show it. | [bug](bugs/put-and-borrower-wait-for-each-other.md) |
| S10 | A refused caller holds a lock that a flush needs | not reproduced | The same. | [bug](bugs/unused-credit-gives-false-pool-full.md) |
| S11 | A push in a full pool waited 30 s | not reproduced | The same. | [bug](bugs/local-object-waits-behind-anothers-miss.md) |
| S12 | Shards showed as degraded with no fault | not yet examined | It was seen only on 25 machines. | [journal](real-power-loss.md) |
| S13 | An early `PoolFull` while shards moved | not yet examined | Its cause was never shown. | [journal](build-time.md) |
| S14 | With 4,000 heaps, a death stopped saves for 28 s | not yet examined | A like stall was fixed, but that run was not repeated. | [bug](bugs/closed-heaps-hold-up-a-failover.md) |
| S15 | Overload gets a sound server replaced | not yet examined | It was not run again. | [journal](slow-and-hot-servers.md) |
| S16 | Flushes of 10 s in old chaos runs | not yet examined | Their histories were not kept. | [journal](chaos.md) |
| S17 | A gap of 26 s in a test's log | not yet examined | It was not traced. | [journal](changed-tests.md) |
| S18 | Runs that fell behind and stayed there | not yet examined | They were not traced. | [journal](placement.md) |
| S19 | A full pool passes its limit for no known reason | open | One cause was fixed, and fresh seeds still show it. | [bug](bugs/claimed-credit-passes-the-limit.md) |
| S20 | Two failed runs, and a cache's lost key | not yet examined | They were not traced. | [bug](bugs/waiting-put-drops-newer-one.md) |
| S21 | A link-time optimized build never ended | not yet examined | It stays turned off. | [bug](bugs/lto-link-never-ends.md) |

## Tests that were changed, or failed now and then

| ID | What | Verdict | Why | See |
|---|---|---|---|---|
| T1 | The simulator's excuse for `DataLost` was widened | fixed | As J1. | [journal](changed-tests.md) |
| T2 | A test of a corrupt tail came to require the loss | impossible | As G1. | [journal](changed-tests.md) |
| T3 | Guarded writes in a paused pool came to throw | open | As K10. The old tests are not back. | [bug](bugs/guarded-write-has-no-reserve.md) |
| T4 | A crashed heap came to keep its room | fixed | The old test is back, unchanged. K9 has the rest. | [bug](bugs/crashed-heap-keeps-its-credit.md) |
| T5 | 60,000 shares of one object became 3,000 | open | The limit is gone (K12), but the old workload is not back. | [test](../tests/containers/unstored_fields_test.cpp) |
| T6 | Reads beside a writer were tested only unnamed | fixed | As C4. | [bug](bugs/reading-loop-throws-beside-writer.md) |
| T7 | Tests came to require a refusal and a stall | open | As F16 and K4. | [journal](changed-tests.md) |
| T8 | Any order passes after a crashed sort | not yet examined | That is the promise, and it was not looked at again. | [journal](changed-tests.md) |
| T9 | Frozen time does not count toward a deadline | not yet examined | As G20. | [journal](changed-tests.md) |
| T10 | The check of disks' spans skips old records | not yet examined | It was not widened. | [test](../tests/sim/disks.cpp) |
| T11 | A change of stride is no longer tested | not yet examined | No test was added. | [journal](changed-tests.md) |
| T12 | Two scripts became looser unit tests | not yet examined | Neither was tightened. | [journal](changed-tests.md) |
| T13 | Tests of shares and of stream roles were loosened | not yet examined | Neither was tightened. | [journal](changed-tests.md) |
| T14 | Tests take over with no handover | open | New tests force the default takeover's races. Chaos still skips it. | [bug](bugs/take-over-during-an-etcd-stall-loses-writes.md) |
| T15 | The release check was changed and run again | not yet examined | Its driver is not in the repository. | [journal](release-check-0.5.md) |
| T16 | A backup's test had half the quota | fixed | `OfAHeapThatFilledItsQuotaFitsThatQuota` was restored for 0.5.0. | [journal](changed-tests.md) |
| T17 | Rewrites dropped checks | fixed | `EvictorTest`, `RestoredIds` and others were restored for 0.5.0. | [journal](changed-tests.md) |
| T18 | A test of a local pop failed at times | fixed | `ALocalElementIsPoppedBesideAPushThatWaitsForRoom` pins its element. | [journal](changed-tests.md) |
| T19 | A test of unused credit ran for 600 s | fixed | `UnusedCreditInASmallPool` forces its stall. | [journal](changed-tests.md) |
| T20 | A test of `collect` failed at times | fixed | `WhatWasInHandAtAFlushOutlastsTwoCrashesAndAClose` evicts first. | [journal](changed-tests.md) |
| T21 | A test of exits failed at times | fixed | `NeedsNoLockThatAWaitingTaskHas` waits for a put. | [journal](changed-tests.md) |
| T22 | Seeds with full disks failed | not yet examined | The simulator was changed for 0.5.0, and that was not looked at again. | [journal](changed-tests.md) |
| T23 | A repair's test makes room by a close | open | As K9. That test has no leader, and a server cannot tell a crash from a broken link. | [journal](changed-tests.md) |
| T24 | Two tests raced their set-up | fixed | `StartsAgainIfBothServersOfAShardAreDrained` and one of `RestoredIds` wait for it. | [journal](changed-tests.md) |
| T25 | A test of hot servers chooses its heaps | not yet examined | As S17. | [journal](changed-tests.md) |
| T26 | A benchmark reported stale keys in pipelines | not yet examined | Only a rough count put that down to its ledger. | [journal](changed-tests.md) |
| T27 | Three tests changed an error, a size and a status | not yet examined | They were judged as strict for 0.5.0, and not looked at again. | [journal](changed-tests.md) |
| T28 | Heaps' turns at loans failed under load | fixed | As N15. | [bug](bugs/waiting-for-a-loan-gives-pool-full.md) |
| T29 | Many small maps got an early `PoolFull` | not yet examined | As S13. | [journal](build-time.md) |
| T30 | A full pool gave `Unavailable` with no fault | open | It still can, if a reader has waited 450 ms. Otherwise the write waits while the leader makes room. | [bug](bugs/guarded-write-has-no-reserve.md) |
| T31 | The test of a loan beside a repair skipped some runs | fixed | As K3. It is now an ordinary test. | [bug](bugs/loan-and-repair-wait-for-each-other.md) |
| T32 | Fixed seeds shift with any change | fixed | Forced histories have replaced the seeds of open bugs. | [test](../tests/sim/hazards/) |
| T33 | Tests of budgets, credit and prefetching failed at times | not yet examined | The library was changed for 0.5.0, and their rates were not measured again. | [journal](changed-tests.md) |

## The known issues of 0.5.0

| ID | What | Verdict | Why | See |
|---|---|---|---|---|
| K1 | A view outlasts a temporary | open | A transform's is now refused. The rest is a limit. | [bug](bugs/reference-outlasts-a-temporary.md) |
| K2 | A moved `const auto` shows a later write | fixed | A proxy reads at once. | [bug](bugs/constant-copy-shows-another-threads-write.md) |
| K3 | A group's journal takes the repair's room | fixed | The repair goes ahead. A test shows that a crashed borrower's journal can still hold it up. | [bug](bugs/loan-and-repair-wait-for-each-other.md) |
| K4 | No saves until a coordinator leads | open | A test shows it, and no more was tried. | [test](../tests/sim/hazards/partition_test.cpp) |
| K5 | A huge miss fails while saving stalls | open | A script shows it. | [bug](bugs/huge-miss-fails-while-saving-stalls.md) |
| K6 | A proxy keeps each version | fixed | It holds one value. | [bug](bugs/stand-in-keeps-each-changed-string.md) |
| K7 | A write waits out a loan though room has appeared | fixed | It asks the server again. | [bug](bugs/put-and-borrower-wait-for-each-other.md) |
| K8 | A sort's block and its spare share servers | open | A test shows it, and no more was tried. | [bug](bugs/move-brings-a-block-and-its-twin-together.md) |
| K9 | A crashed heap keeps its room | open | It no longer does when its process ends. It still does when its machine dies. | [bug](bugs/crashed-heap-keeps-its-credit.md) |
| K10 | A guarded write gets `Unavailable` | open | It still does while a small pool is down. | [bug](bugs/guarded-write-has-no-reserve.md) |
| K11 | Open containers keep memory outside the budget | open | A test shows it, and no more was tried. | [test](../tests/api/budget_test.cpp) |
| K12 | A much-moved object leaks from an `Owned` | fixed | As A17. | [bug](bugs/worn-field-is-stored-twice-and-frees-a-held-object.md) |
| K13 | Owning fields in a private vector leak | fixed | The store throws. | [bug](bugs/owning-field-in-a-private-vector-leaks.md) |
| K14 | Forgotten servers return to a full pool | open | A test shows it, and no more was tried. | [test](../tests/sim/hazards/credit_test.cpp) |
| K15 | No export with a lost shard | fixed | The export records the loss. | [bug](bugs/export-refuses-heap-with-a-lost-shard.md) |
| K16 | A coroutine reads half of a change | open | The library cannot tell a thread's coroutines apart. | [journal](what-the-library-cannot-know.md) |
| K17 | Frees wait while guards overlap | open | The same. | [journal](what-the-library-cannot-know.md) |
| K18 | A full pool passes its limit a little | open | An old disk and a stale allowance no longer do it. A renewed claim still can. | [bug](bugs/claimed-credit-passes-the-limit.md) |
