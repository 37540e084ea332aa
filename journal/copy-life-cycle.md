# A copy has one life cycle

## The problem

A model's review of 0.6.0 found that fixes to repair kept adding special cases, since a copy's state had no place for a new fact.

- An ousted copy had three named states. Three more hid in its cutoff, as the epoch 2^61 with the numbers 0, 1 and 2. So "set aside" had two meanings, and servers compared real versions with marks.
- `Review::mend` took a dozen steps that passed facts through three members of its class. On the way they booked room, sent messages, logged, and changed five of the heap's notes. No step could be tried without doing it.
- A change of a shard met three checks, of which two ended the coordinator.

## The design

| Part | Job |
|---|---|
| `protocol/copy_phase.hpp` | Nine phases, and which may follow which. The epoch 2^61 is left in `heap_record.cpp`, which writes the same bytes as before. |
| `repair/shard_facts.hpp` | Reads what the leader knows of a shard. |
| `repair/shard_plan.hpp` | `plan_shard` returns the next record, a reason for each step that changed it, and the leader's other duties as data. Its steps are in `kept_copies`, `replacements` and `sources`. |
| `repair/shard_review.cpp` | Carries a plan out. |
| `state/shard_invariants.cpp` | Five rules of a shard's shape, the phases' order, and two rules against losing a copy. The catalog asks at every change, and logs a refusal with the plan's reasons. |

Later steps had read four things that earlier ones wrote: whether a mend may be awaited, a move's last change of leaver, whether the operator had been told of a server, and the placer. Each is now a field of the plan.
The placer goes in and comes out by value, since it is made on first use, and its choices depend on when that was.

## Options

| Option | Why not |
|---|---|
| Store the phase in a field of its own | etcd, disks and peers of 0.6 hold the record's bytes. |
| Plan on a copy of the pool, and compare | It copies every server's reports for each shard. Not built. |
| One step for each plan, repeated until none is left | Simpler, but the catalog would judge and number each step alone, so decisions would change. Not built. |
| A strict table of single transitions | One change takes several steps: a move's leaver is ousted and released at once. So the check forbids only what no run of steps should do. |
| Refuse every record that has a flaw | One from an earlier release could then never be repaired. Only a new flaw of shape is refused. |

## That nothing changed

`farheap-sim --fingerprints` prints a digest of every frame, write to etcd and line of the coordinators' logs, with their times. GCC release builds from before and after agree on all 10,000 seeds, and no change was refused.

| First seed | Seeds | Mode |
|---|---|---|
| 1 | 1,500 | `--disks --slow-disks` |
| 10001 | 1,500 | `--trust-copies` |
| 20001 | 1,000 | `--disks` |
| 30001 | 1,000 | `--absences` |
| 40001 | 1,000 | `--forgets --absences --disks` |
| 50001 | 1,000 | The same, and `--accepts-losses` |
| 60001 | 500 | `--forgets --absences` |
| 70001 | 800 | `--losses` |
| 80001 | 800 | `--losses --disks` |
| 90001 | 300 | `--racks --absences --disks` |
| 100001 | 300 | `--translates --absences --disks` |
| 110001 | 200 | `--clones --disks` |
| 120001 | 100 | `--full-pool` |

Two of them fail, alike in both builds: 100206, in which no owner attaches after the faults, and 110138, in which a snapshot meets a corrupt write. The planted bugs are still caught. The leader's speed was not measured.

## A wrong guess

There seemed to be three hidden states. Reading `make_way` showed a fourth: a recalled copy that lacks values is marked as rolled back, and kept its mark as the cutoff. It is now a copy that is rolled back with no cutoff, in the same bytes.

## What is left outside the plan

- A copy that fails its check is emptied first, in a change of its own, though its verdict has no side effect either. Planned moves, and reports of fills and of levelling, make their own changes too. All pass the invariants.
- Shuffling a new heap's pairs, ending an epoch, and fitting spans to a record as it is stored do not.
- `Pool` holds its roster by reference, so the compiler does not prove that planning changes nothing.
