# The release check of 0.7: upgrades, scripts and a fresh clone

A model that wrote none of the checked code ran this. The first pass was on f4c80f74, and the second on bfefbbc6, on a machine of 32 cores at a load of 50 to 200.
They found no loss and no wrong answer, and [one silent leak](bugs/each-handover-leaks-what-temporaries-own.md). The checker fixed that itself, in f6f5563d.

Other checks then led to two fixes, of exports and of `accept-loss`. So a third pass, on b10a7f3f, repeated the upgrades, the examples and 47 scripts. The fresh clone did not meet that commit.

## A fresh clone on two cores

The clone had two cores to itself, and 24 GiB. The other cores were busy, which slows these too.

| Step | First pass | Second pass |
|---|---|---|
| `make demo` | Passed in 12.2 minutes. The clean build took 22 core-minutes, and 2.3 GiB. | Passed in 11 minutes, after a pull |
| The build of `make test`, after that | 21 minutes, and 41 core-minutes | Not run |
| Its tests | Of 4,383, none failed, in 48 minutes and 3.9 GiB. Two are disabled. Three skipped themselves: two that read outside data, and a known bug's. | [Only a part](#tests-of-the-second-pass) |

No test needed a change for two cores.

### Tests of the second pass

There was no time for the whole of `make test`. So another GCC build of bfefbbc6 ran these, on the same two cores and two at a time.

| Tests | Result |
|---|---|
| Every test program but those of containers, the API, frames, the command and faults, with the examples and the fault tests of handovers, temporaries, stalled shards and lost settings | All 2,378 passed |
| Those of the command, the benchmarks and `farheap-chaos` | All 170, 65 and 29 passed |
| The first 81 of the 359 other fault tests | 79 passed. The checker's own stop time cut two off, after 3 and 6 s. Run again, both passed. |

Left out were the other 278 fault tests, those of containers, the API and frames, the planted bugs, the refusals to compile, and the simulators' seeds. They ran on two cores only in the first pass.

## Upgrades

The checker wrote its own load, which builds against every release. Each step is a function of its number, so a later program can rebuild the whole model.
It checks every read, and all of the heap at each opening. Any exception fails the run. It uses a map with uneven keys and values of up to 270 KB, two vectors, a queue, a list, chains of pointers, a cache and a frame.
From 0.3 it adds an ordered map, groups and owning fields, and from 0.5 a `ListMap` and pipelines. Old releases were built from the history with Clang 19: 0.6.0 at `-O1`, and the others at `-O0`.

Every row passed once in the second pass, and once in the third.

| Run | What happens | First pass |
|---|---|---|
| Live, with disks | Three coordinators and six servers of 0.6.0 are upgraded as [the manual](../docs/operating/upgrading.md) says, a rack at a time, under two programs of 0.6 and one of 0.7. An old server is killed, and later a new one. A power cut follows. Closed, crashed, cloned and exported heaps are then read whole. | Passed twice |
| Live, with no disks | The same with drains, and no power cut. The old server is killed during another's drain. | Passed twice |
| Taking turns | Programs of 0.6 and 0.7 take one heap from each other in an old, a mixed and a new pool: 24 times after `SIGKILL` amid groups, 12 by handover, and once after a power cut. They also add to one heap in turn, 12 times. | Passed |
| 0.6.0 and 0.5.0 | 0.7 starts on the disks of a killed pool, and imports that release's exports. | Both passed |
| 0.4.0 and 0.3.0 | The pool is upgraded in steps, and 0.7 imports that release's exports. | Both passed. The first try of 0.3.0 failed, since the harness exported to one file twice. |
| 0.2.0 and 0.1.0 | The same, with exports by 0.4.0. | Both passed. Roots of the program's own types throw until `confirm_root_type`, as the changelog says. |
| Programs of 0.6.0 | Its 18 examples, its plug-in as built with either release's headers, and one program made of 39 of its manual's code blocks | All compile and run unchanged. The last prints the same as on 0.6.0. |

The first two live runs had only about 2,000 misses for each program, so the load was made to evict what it reads. It then had about 20,000 misses in 50,000 steps. The slowest step of any live run took 0.81 s.

This load makes no heap of format 4 or 6. The project's own tests have those: `tests/upgrade/format_4.cpp`, and the lossy heap of `stopped-0.6`.
Their stored fixtures hold only a 0.3 export, and 0.5's and 0.6's disks. Formats 1, 2 and 4 are met only by `tests/upgrade/run`, which `make test` does not run. No test of the project has programs of two releases take a heap from each other by a crash or a handover.

## The bug scripts

All 347 scripts of earlier bugs were taken, eight at once, each on the installed programs in namespaces of its own. Their programs were built by GCC 12 with a precompiled header, at `-O1`, or `-O0` for those that try forms of a statement.
No control was run, but for those that a script runs itself. In the first pass 321 held at once. These are the other 26:

| Scripts | First run | Then |
|---|---|---|
| `each-handover-leaks-what-temporaries-own` | **Showed:** 2,000 objects stayed. | It held in 15 more runs. A test with a pause point shows it every time. Fixed. |
| `large-miss-stays-with-a-slow-server` | Showed: one miss of 24 took 14 s. | It held twice, with 2.0 and 3.3 s at most. Sound copies took up to 1 s for 16 MiB on this machine, and a copy that seems about as slow is not asked. That is the likely cause, and was not shown. The rule is 0.6.0's. |
| `call-agent-waits-for-the-whole-repair`, `discards-use-up-the-room-kept-for-misses`, `group-waits-for-a-server-that-has-none-of-its-keys`, `static-handle-in-tasks-hangs-thread`, `locked-memory-splits-into-mappings`, `server-start-undoes-patched-code` | Showed | Each is a [known issue](../README.md#known-issues). |
| `hash-map-loop-in-group-throws` | `UsageError` | Intended since 0.6.0 |
| `temporaries-hoard-credit`, `thread-local-destructor-leaks-each-thread`, `closed-heaps-hold-up-a-failover`, `crashed-groups-overfill-a-pool-when-reopened` | Out of time, at a load of 150 to 200 | Unchanged, each held: in 35, 48, 101 and 152 s. |
| `job-in-hand-at-takeover-frees-flushed-payload`, `unseen-fenced-error-lets-process-exit-zero` | A plain open no longer takes the heap. | Held with `heap release` |
| `empty-etcd-drops-quota-and-drain`, `upgrade-all-skips-heaps-after-etcd-is-lost`, `logout-revives-first-start-mark` | The pool waits, or the mark is gone. | Held with `pool recover` |
| `recycled-servers-delete-every-heap`, `wrong-etcd-prefix-deletes-another-pools-heaps` | The port gave the second pool no `pool init`. | Held |
| `repair-puts-both-copies-in-one-rack-and-says-healthy`, `drain-without-room-never-ends` | Their loads pass the limit for two racks. | Held, filled to that limit. The drain then fits, so its refusal is not tested. |
| `remove-root-fails-on-pending-join` | `head` no longer runs the whole join. | Held with a sort |
| `reset-of-a-copy-frees-object-in-private-field` | Its control does not compile, as on 0.6.0. | With a named copy, the faulty class is refused. |
| `export-before-upgrade-fences-a-paused-owner` | It needs 0.4.0. | Held with that |
| `old-etcd-refuses-page-of-large-records` | It needs etcd 3.4.16. | **Not run** |

Thirteen more were ported before their first run, as [before](scripts-after-the-rules.md): three with `kNoPointersElsewhere`, two with `pool recover`, one with `--accept-loss`, and seven for forms that 0.6.0 already refused.
Nobody else has checked the ports. Seven of those that held test nothing at run time: five are refused by the compiler, and two only see that the manual's recipe has changed.

**In the second pass, 340 of 346 held,** each in one run as ported. The script for the old etcd was left out. Five showed known issues: those above, less `server-start-undoes-patched-code`, which had been fixed.
The sixth was `hash-map-loop-in-group-throws`.

**In the third pass, all 47 held.** They are those whose scripts export, import or clone a heap, accept a loss, or give servers disks, less two slow ones.
That pass's live upgrades also had both releases export and clone an open heap under the new leader.
