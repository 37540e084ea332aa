# Can a newcomer port a program and replace a server from the manual alone?

The manual had been halved, and nobody had used the short one. So before 0.7.0 a model that had not seen the project tried it, with only `README.md`, `docs/`, `--help` and an installed build. It read no source, test or journal entry until the trial had ended. **This is a trial by a model, not by a person.** It read most of the manual first, which a person would not, so a person may stumble more.

## What it did

The program is a help desk of 76 lines. Four threads file tickets and comment on them. It has two `unordered_map`s, a `map` and a `vector`. Its structs hold strings, a vector, an enumeration, raw pointers and a chain of `unique_ptr`s. The port stores each thread's position in the same group as its step, and runs with a budget of 16 MiB. It is right if it prints the same totals as the original.

| Step | Result |
|---|---|
| First port | It did not compile: stumbles 1 and 2. |
| Second port, 200,000 tickets, killed four times with `SIGKILL` | Every total was right but one. The log had 147 entries of 200: stumble 3. |
| A pool by hand on loopback: three etcd members with TLS, two coordinators, three servers with disks | It came up at the first try. systemd and the Debian package were not tried. |
| Third port, 600,000 tickets, killed four times. Under its load, one server was drained and replaced, and another was killed and replaced. | The totals were the original's. `farheap verify` found the copies equal. |
| `heap list`, `heap roots` and `heap get`, with `--pointer`, on the live heap | They showed the structs with their fields' names. |
| A small table, published twice while two processes read it, one with a read-only key | Both moved to the second version. |
| The help desk's heap, published by the command and read whole by two processes | Both printed the original's totals. |

## The stumbles

| | What happened | Change |
|---|---|---|
| 1 | The porting guide's table turns `unique_ptr` into `UniqueField`. Four steps later it says that a group cannot write one. The compiler spoke of `Groupable` and `HoldsClaims`. | The guide says so where containers are chosen. The page on groups explains `Groupable`. |
| 2 | `group.write(p)`, the first call in that page's example, does not compile for a struct with a string. Only the page on guards hinted at it. | The page says when to use `update`. |
| 3 | **The port lost data with no error, as the promises allow.** It pushed onto a `Vector` beside its groups. Groups are saved within a few round trips and the pushes were not, so a restart resumed beyond entries that were gone. The guide's advice, to make such a step harmless to repeat, is not enough: the step was never repeated. | The guide says to flush before storing the position, and suggests an `OrderedMap` for a log. |
| 4 | The deployment makes certificates, and does not say which go where. It never mentions `state_dir`, on which later pages rely, nor how to start a node without systemd. | It says all three. |
| 5 | The new pool said `WAITING`, with every server `starting`. The deployment gave no warning, and ran `pool init` before `status`, against the advice of the page on commands. | It warns, and has them in the other order. |
| 6 | `farheap heap roots desk` found no heap, since the deployment makes a tenant that is not `default`. | Both pages say when `--tenant` is needed. |
| 7 | After a server's death the status said `gone, awaited`, and nothing was copied for 10 s. The operating pages said only that its shards "are repaired without it", and did not list `awaited`. | Replacing a dead server is four numbered steps. The states are listed. |
| 8 | **Meanwhile the status estimated 29 s, then 49 minutes, then 82 and 109 hours,** for 23 MiB that then took a few seconds. This was a bug. The rate of the earlier drain faded but never reached zero. | A server that has copied nothing for a second has a rate of zero, so the status says `no estimate yet`. `RepairRate.EndsOnceAServerHasCopiedNothingForASecond` failed before the change. |
| 9 | The status's word `prepaid` was nowhere explained. Nor were `heap get`'s `--pointer` and `--type`, beyond an example. | They are. |
| 10 | `--owner-timeout` was described as "Silence before a heap can be reopened", though silence never takes a heap. | The help says that the owner then counts as silent. |
| 11 | The example of moving to a newer published version had `...` where the order of two assignments matters. | It is written out. |
| 12 | `farheap heap publish` of an open heap says "close it there, or ask to take it over". The command cannot take over. | The guide says that the heap must be closed. The message is shared with programs' opens, and stays. |

Better compiler messages for 1 and 2 would need a change to a public header, and were left out of this release.

The passages that had to be read twice, and what became of them, are in [halving-the-manual](halving-the-manual.md#the-third-cut).
