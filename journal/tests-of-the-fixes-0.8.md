# Independent tests of the first fixes after 0.7

Seven independent, model-run tests read the code and aimed at it on real processes. Three had release 0.7.0, and four had the fixes as they came. Each find has a file in [bugs/](bugs/).

| Part | Code | Finds | Caused by a fix | Still open |
|---|---|---|---|---|
| The pool's core, with records of requests | 0.7.0 | 4 | | 0 |
| The library and frames | 0.7.0 | 5 | | 0 |
| The operator's tools | 0.7.0 | 7 | | 1 |
| Replies, drives and loading, with mixed releases | Fixes | 4 | 2 | 0 |
| Freshness, migrations, owning fields and readers | Fixes | 6 | 4 | 3 |
| Recovery, versions and imports | Fixes | 6 | 5 | 1 |
| Python | Fixes | 7 | 6 | 2 |

**Seventeen of the 23 finds in the fixes were wholly or partly caused by them,** three of those losses, though every fix had a test that failed without it. A [second reader](changed-tests-0.8.md) of the changed tests found [one more](bugs/recovery-fences-a-silent-owner.md).
So no fix should count as done before someone else has aimed at it. The tests ran on a machine at a load of 60 to 140.

## Not tested by another

- The fixes of those 23 finds.
- Last copies, corrupt keys and the weekly renewal of files ([last-copies](last-copies.md)), the pace of erasures, the exit beside a visitor, and the floating-point fixes.

## The records

On 0.7.0, 39 checked records of several heaps had no violation in 92 million calls. That rig never met the known mispaired page, even in 13 rounds that were aimed at it, so its passing does not show that bug fixed.
On the first fixes, 16 of 18 runs held, eight of the 18 with mixed releases. One was spoiled by its own harness. In the other an owner of 0.7.0 refused a handover at a load of 146, which was not traced.

## Seeds that fail

None is among CI's. The first seven fail without the fix that met them too, and no checker was changed for any.

| Seed | Flags | What is known |
|---|---|---|
| 6410550, 6411137 | `--publishes --absences --forgets` | `heap adopt` refuses an orphan that names an empty member. It is a known issue. |
| 6411406 | `--losses --racks` | The heap is now sealed, but the check of contents reports its old copy. |
| 640451 | `--racks --forgets --losses --absences` | The audit waits on a copy whose server was killed. |
| 880001287 | `--disks --losses` | A heap that never opened, and saved nothing, is counted as losing a copy. |
| 881103689 | `--disks --forgets --accepts-losses --absences` | A heap that was sealed in mid-run refuses an open, which the workload does not allow for. |
| 881301529 | `--disks --flash --clones` | [A snapshot takes late writes](bugs/snapshot-takes-a-write-that-is-sent-again.md). |
| 137 | `--publishes --disks` | [A copy misses its last watermark](bugs/published-copy-misses-its-last-watermark.md), and keeps a tombstone. The bug is old, and has since been fixed. |
| 140007 | The program simulator | An open waits 4.2 s for its last owner, where 4 are allowed: [silence is counted late](bugs/owners-silence-is-counted-a-second-late.md). |

`tests/sim/audit.cpp` expects the first version to be `table@1`, so a seed in which a recovery makes the numbers jump would fail falsely. None did in 1,150.

## A lead

LeakSanitizer does not look at the own stack of a thread that is inside a task at the exit, and so reports its locals as leaked. One new test met that, and keeps its pipeline in a static variable.
