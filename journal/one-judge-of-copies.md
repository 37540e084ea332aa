# One judge of copies

## The problem

Model-run tests of 0.5.0 found eight ways to lose saved data in which the leader itself gave up, or failed to make, the copy that was needed. Each decision had its own test of whether
another copy would do: `has_twin`, `is_sound_twin`, `suffices`, `can_supply` and two `serves`. Each left out something that another knew: a disk in doubt, a damage note, a dead substitute, an address that nobody can dial.

## The design

`Cover` answers for one shard: which copies are sound, which are at hand, which epochs those hold, and whether one can be spared. Repairs, departures, waits and the status ask it.
`Catalog::set_shard` asks again, and refuses a change that drops, empties or releases a copy without warrant. The simulator fails a seed on any such refusal.

| Question | Options | Chosen |
|---|---|---|
| Where is the rule checked? | When a record is sealed, or when a shard enters it | When it enters. By the seal, servers may have died, so a right decision would look wrong, and other edits rest on it. |
| What does a breach do? | End the process, or refuse and log | Refuse. The next leader would draft the same change, so every coordinator would end in turn. |
| How many copies must be left? | Always two, or one where no server is spare | One, in two cases, or a pool of two live servers would never save again. A set-aside copy makes way once the member has been walked. A forgotten member is emptied if it holds up a repair. |
| Who remembers a mend? | The server's disk, or the leader | The leader. That changes no format, and works beside servers of 0.5. |
| What shows that a server can be reached? | Owners' complaints, or the lifeline | The lifeline. A closed heap has no owner to complain. |

Only the chosen options were built.

## Wrong guesses

- That a missing damage note means no damage. It also means that nobody has looked, that the mend hangs on a silent member, or that the server has restarted. Each lost a key in the simulator.
- That the [last whole copy](bugs/last-whole-copy-is-emptied-after-its-heir-has-died.md) was lost to a race. It was lost to going down to one copy on purpose, which no ping makes safe.

## What is left

- In the two cases above, the death of the one copy before the fill ends loses the shard. The first is now [much narrower](bugs/copy-is-emptied-to-refill-it.md).
