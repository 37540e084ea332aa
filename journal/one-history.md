# A heap's ID has one history

## The problem

When `pool recover` could not find every record, it gave each heap a new one, 2^20 epochs on and with no ancestors. That was meant to keep an owner's lost record from being used twice.
But every node takes such a record for the successor of its own, so servers that had been missing returned and obeyed it, whatever they held. Independent, model-run tests made seven losses of that on real processes.
A heap was held back only if its servers seemed to have slept, which was a guess from a roll that might itself be old.

## What was built

The skip is deleted. If etcd is in doubt, and the witnesses and the digest do not prove the whole catalog, each heap is proven by itself or is frozen. `Catalog::edit` makes every new record, and aborts for a frozen heap.
`Catalog::adopt` takes only a descendant for one, and `Catalog::send_record` sends it to nobody.

| Question | Options | Chosen |
|---|---|---|
| Skip owner epochs too? | It mends the dropped writes, and none of the other cases. | No skip |
| How is a frozen heap rescued? | A clone that needs no record: it cannot read a copy on a restarted disk, whose check is waived by a record, nor leave out a shard that no record calls lost. A nightly export would also take old data for current. Going on in place is a second history. | `accept-loss` seals it. A sealed heap has no owner, so no second history is ever written, and repair, waivers and lossy exports work as they are. |
| Freeze after every `--force`? | A pool of two that loses one machine with its leader is told to use `--force`, and nothing suggests that etcd went back. All its heaps would need a clone. | Only if etcd is in doubt |
| Do servers that have ended with no disk freeze a heap? | With yes, 30 of 440 plain seeds ended with a heap that nothing could thaw. They bring no history back. | No, unless the heap's own servers may have slept, as before |
| May a heap go on with one server missing? | Nothing is saved under a record that one server holds. But in seed 640183 of `--forced-recoveries --disks` that server returned with such records, and a sound heap was disputed. | No |
| What of an owner that alone has a record? | Fencing every owner ends sound ones. Fencing it at its next request leaves a time in which its epoch means two things. | The heap stays frozen until the owner shows its record, ends or is replaced. One that shows a lost record goes on if every server was heard, and is fenced otherwise. Fencing them all [broke a promise](bugs/recovery-fences-a-silent-owner.md). |
| Delete `adopt --from`? | Two histories still arise where [nothing shows that etcd went back](recovery-command.md), and when servers return to a sealed heap. Removal would then be the only way out. | It stays, and empties each copy that may be of the other history. |
| Give each history an ID? | It would tell records apart at any distance. A record's layout is fixed while nodes of 0.7 run. | Not built. A record in use makes way only for one that lists it as an ancestor, and a distant one with an earlier owner is a fork. |

## What it costs

- If records are lost and a server with a disk never returns, each heap on it needs `accept-loss` and a clone, with the room for that. It used to go on in place.
- An owner that holds a lost record gets `Fenced`, if the recovery missed a server. It used to go on. The heap of a silent one is not repaired until that is heard, ends or is replaced.
- A server with copies of a frozen heap does not stop on `SIGTERM`, as with a disputed one.

## Evidence

`farheap-sim --forced-recoveries` restores etcd with servers cut off, forces the recovery, and brings them back. Without this change, 18 of its first 60 seeds fail, and 16 with `--disks`, most with a saved write missing or an old value.
With it, 2,300 seeds of each pass. Of 3,000 fresh seeds of two other modes that restore etcd, three fail, as they do in 0.7.0:

| Seed | By its trace |
|---|---|
| 6411406 `--losses --racks` | Two dead servers had the newer data. In 0.7.0 an owner read an old value. The heap is now frozen and then sealed, and the check of contents still reports its old copy. |
| 6410550 and 6411137 `--publishes --absences --forgets` | An orphan names a complete member that reports nothing of it, so `heap adopt` is refused, and the simulator's operator does not stop and forget that server. Adopting it as frozen is the next thing to try. |

## Wrong guesses

- A restarted server was briefed only once all its heaps were confirmed, so one frozen heap would have kept its other copies unchecked. The briefing now leaves frozen heaps out, and the thaw ends their epochs.
- Leaving given-up servers out of the test for sleepers turned a frozen heap into an orphan, which could be adopted with old data.

## What is left

- If nothing shows that etcd went back, `--force` freezes nothing. That takes a copy of etcd's files, an old or empty note, and no heard server with a later roll.
- A server that the leader has never heard of freezes nothing either. Its history is disputed when it returns, unless the pool's is more than 64 records ahead of it. `ForgottenWitnessesAndNoNote.KnownBug*` shows the stale open.
  No rule can prevent that open. Take two pools with the same backup and the same two servers. In one, those servers slept, were forgotten, and others went on. In the other, nothing happened. With no note, and the later servers out of reach, the leader gets the same bytes in both, and in the second `pool recover` must open the heap. So nothing was built for it. Only a list of servers from the operator could tell them apart.
- Of two recoveries' frozen heaps, all wait for every missed server but one if any rests on sleepers.
