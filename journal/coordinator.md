# Coordinators: one leader, and one guarded key

Figures are from 32 vCPUs of AMD EPYC, a shared virtual machine, over loopback, with the machine
several times oversubscribed. Ratios and CPU times can be trusted more than rates.

## The problem

Any number of coordinators may run, none may be trusted after a pause, and etcd itself may come back
old. 4,000 heaps open at once, and one death changes about 125 records within a second or two.

## Equals, or a leader

The design began with equal, stateless coordinators, each swapping a record when its revision is
unchanged. That is safe, and it was not built, for three reasons that showed on paper.

- Each needs a watch on every record, with etcd 3.4's ways of silently ending one.
- A transaction fails whole, so batches and per-record guards fight: three coordinators that see the same
  death would spoil each other's batches.
- Allowances and placement need one view of who has been promised what.

So one leads, and keeps everything in memory. It has no lease, since the shortest is 2 s and none is safe
across a pause. Every transaction compares and replaces one key. That one guard does four jobs: it
elects, it orders the writes, it settles a write whose answer was lost (the key holds the new value or it
does not), and it makes a paged load a snapshot.

The guard is the key's value, not its revision. A restored etcd issues the same revisions again, but
never a value with this process's random number and step count.

What it costs: when the leader dies with a server, saving resumes after 1.9 to 2.7 s, not 20 ms
(`farheap-bench repair --data 64MiB --kill-leader`, 17 runs). And a program that reaches only a standby is
not served.

## Batching

A loop over the etcd client, writing 4 KB records over TLS, three runs each:

| Records in a transaction | Records a second |
|---|---|
| 1 | 160 to 174 |
| 120 | 2,150 to 2,350 |

One at a time, the fleet's opens would spend 24 of their 30 s in etcd, and a death 0.75 s. There is no
timer: one transaction is in flight, and whatever arrives meanwhile is the next. All edits to a heap
between two transactions share one epoch, so 16 shards that finish together cost one record.

With 256 real servers and 1,500 heaps, the leader spent 2.6 to 3.0 ms of CPU for each open, took 96 MB,
and restarted in 2.3 s. Idle, it took 7% of a core, over 40% of that in the kernel for 1,024 heartbeats a
second. Periodic work looks only at servers and at unsettled heaps.

## Telling a dead server from a slow one

Saving must resume within a second of a kill, an idle pool must be nearly free, and a busy machine must
not start repairs. No single timeout gives all three, so there are three kinds of evidence.

| Failure | Evidence | Saving resumes after |
|---|---|---|
| The process is killed | Its link closes, and its port refuses a probe | 13 to 49 ms |
| The machine vanishes, and a client is waiting | 0.75 s of silence, and the client's report | 510 to 820 ms |
| The same, with nobody waiting | 3 s of silence | Nobody is waiting |

The first two are from `farheap-bench repair`, with and without `--pause`. A closed link alone is not
enough, since servers redial. The refusal is also the only grounds for `DataLost`: silence never is, or
pausing a pool would declare its data lost.

Silence is counted on a clock that runs only while the coordinator runs and hears someone. With wall time
instead, the model tests show the damage. A coordinator that woke from a stall rewrote a healthy heap's
record 7 times, and a pool of servers that woke one by one had it rewritten 10 times. No data was at
risk, but it is a storm of repairs just when the machine is weakest.

A second server at a dead one's address was noticed only at a join, or when the dead one was first read of
in a record. One simulator seed in 60,000 had the successor paused at that moment. Its port never refused,
so the dead server stayed "silent" and a lost shard waited for ever. Any successor that is heard for a
second on end now counts. One heartbeat would not do: a dead server's own can arrive late.

## Spans instead of cases

"An ousted copy finishes the repair if the survivor dies" began as a special case, and bred others: the
target dies too, or two ousted copies each hold a part. Giving every copy the span of epochs whose saved
writes it holds turns them all into one question: do the live spans cover zero to now? That decides
whether a member may be ousted, which source to pull from, and whether a shard is lost, in under 100 lines.

It is pessimistic in one way. If both members of an epoch die, an older ousted copy cannot be used, even
when nothing was saved in that epoch, because nobody is left to say so.

One guess here was wrong. A server admitted again was to start empty, for fear that its old objects would
undo erasures. The simulator then lost a shard to one death and two pauses; see
[replication](replication.md).

### Two deaths in a move

The simulator once lost a shard whose third copy was alive, and was then told not to try that (bdd52b3).
With the old rule back, 3 of 50,000 seeds lost data, and the stricter seeds that followed found worse.

| Cause | Now |
|---|---|
| A silent member of a move was ousted with no newcomer in its place, on heartbeats up to 0.55 s old. If the other two had died, no member was left whose span touched its own, though nothing had been saved without it. | It first becomes the move's leaver, which changes no epoch. It goes only once a whole copy has reported that record. This adds a heartbeat or two to a failover during a move. |
| A server that was admitted again kept only its oldest span, so that records stayed small. A later one was the only bridge between two others. | It keeps eight. |
| **A wrong "not found".** B pulled from A's ousted copy while A, a member again, was still filling. A finished first, and B's report was then read as a pull from a complete member. | When such a member's span grows, the other fills start over. |
| A fill ended while no record could change, and its source died before one could. | The last report still counts. |

The third was in the first release, and needs a member to be ousted and admitted again within one repair.
The rule "a filling member is no source" was there, but did not cover a server that is both.

What is left is the leaver of a finished move. The order that drops it lets the other two save without it,
so if both die around that moment, nobody alive can say whether they had. Another round of messages only
moves the moment.

## Allowances

Servers grant credit without asking, so a quota has to be split among them, from reports that are a
quarter of a second old. Sharing out all that seems spare overshoots: if half of the servers have spent
their shares unreported, the total reaches the budget plus a quarter of the spare. That version fails
`Ration.IsNeverOverspentHoweverLateAndUnevenTheReports`. An acknowledgement for each allowance would fix
it, but so does counting a lowered limit as still in force for two heartbeats. Half of the spare is held
back, so that a server which runs short need not wait for that.

The repair headroom needs no rule for each server. The others can absorb server f when
used(f) ≤ Σ (capacity − used) over the others, which rearranges to: all the data fits without f. So there
is one budget, set by the largest server. [Credit](credit.md) tells why it then needed an eighth more.

### A full pool that could not repair

A chaos run paused one of four full servers, and no flush ended until it woke. Release 0.1 did the same.

| Cause | Now (d8b62ce) |
|---|---|
| A move's bytes reach the newcomer outside any allowance, and the leaver's allowance stayed as it was. It sold the room, and the pool went 1 to 10% into its headroom. | The leaver's allowance falls as it is told to drop the shard. |
| Two survivors were at 100% and the third, which held the other copies, at 88%. That is too even to rebalance. | A repair with no target starts moves at any difference. |

That left stalls of about 20 s in 7 of 52 pauses. The server with the room had itself been paused shortly
before, and moves shun a server for 30 s after an owner's complaint. While a repair is stranded that is now
3 s, after which none of 84 pauses stalled. The pool has still been seen 1 to 2% into its headroom, for a reason
not found.

The first guess for the overshoot was a stale count of outgoing bytes. Mending that alone left the model
test 448 MiB over, which was all that had moved.

## Noticing that etcd went back

Rebuilding from the servers fails when both holders of a newer record are silent: an open found a stale
copy, or made a second heap. That was first written down as beyond repair, but the other servers can
remember that there was more. Only the last option here was built.

| Option | Verdict |
|---|---|
| Every new leader waits while two servers are silent | It stops opens after an ordinary double failure, and an empty etcd does not say whom to wait for. |
| Every server keeps the list of servers, with its version | It misses a backup taken since the list last changed. It also costs the square of the pool: about 30 MB a change at 1,000 servers. |
| Coordinators watch for the claim going back | Whatever destroys etcd often restarts them too. |
| A number in the claim, raised after any change, and kept with the list by 16 servers | Chosen at first. It needs no new key, and an idle pool sends nothing. |

That roll followed a change by 0.3 s and lived on 16 servers that might all be silent, so it left a wrong
answer. The simulator could not see it, because it called a truce around every restore. Its seed 136285
made a second heap all the same. [Witnesses](witnesses.md) tells how it was closed.

## Small things that cost time

- CLI11 applies an option's environment variable for every subcommand, chosen or not. With shared fields,
  `FARHEAP_POOL` silently beat `--pool`. A test with a wrong key that got an answer found it.
- A port that was free a moment ago is not safe for a test pool, when dozens start at once. A socket that
  is bound but not listening reserves it, and still refuses probes while its server is dead.
- `PR_SET_PDEATHSIG` fires when the parent thread ends, not the process, so each child keeps a thread.
