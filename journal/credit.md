# Credit: balances, not deltas

## The problem

When the pool is full, the allocation has to fail. By the time an object is evicted its caller has
gone, and the evictor can only drop it or block. So space is paid for first, on both copies, by threads
that allocate millions of times a second and cannot wait for a round trip.

The owner does not know what a write really costs. A blind put may replace an object of any size, an
erase frees an unknown amount, a resend costs nothing, and a repair adds bytes that the owner never sent.

## Counting

The obvious design has the server grant increments, and return a refund with each acknowledgement.
Every lost answer, resend and change of member is then a leak or a double spend, and errors add up for
as long as the heap is open. It was not built.

Instead the server keeps one balance for the owner, moves it by what writes really did, and states it
in every answer. The owner subtracts only what it has charged and not yet seen saved. For the moment
between the two, a write counts twice, which errs on the safe side. No message has to arrive exactly
once, and an overcharge comes back without anyone computing it. The simulator checks that nothing is
left over after each seed, and has never found a leak of credit.

## Spending

An allocation needs credit on two servers at once. A lock would be taken by every loading thread. A
counter for each server needs two atomic operations, an undo, and a safe way to follow a change of
members. So the session's thread deals the balances into a purse for each shard, already covered on all
of its members, and an allocation is one compare-and-swap on one of 64 cache lines.

Fixed purses cannot work. An idle heap may hold 1 MiB in all, which is a few KiB a purse, and a load of
1 GB/s empties that in a quarter of a millisecond. They grow from 2 KiB to 1 MiB with use, and shrink
when idle.

## What went wrong

**A load of 96 MiB took 55 s on two cores, in a pool that was 9% full.** There were three causes, and
none showed in a roomy pool.

- A purse rang for a refill when a spend left it low, but not when a spend failed.
- When a server gave less than was wanted, the first shards took it all.
- A server gave the larger of the need and an eighth of its room. Dirty objects count as need, so once
  they passed that eighth, every grant had nothing to spare.

With a miss ringing, fair shares, and an eighth *beyond* the need, the load takes 1.9 s. In
`farheap-bench write-stream`, a load of 4.2 million records waits for credit 14 times.

**Eight allocations waited for ever, though any one would have fitted.** They were asked for as one sum.
The server refused the sum, and the coordinator, told the size of one, kept answering that there was
room. The need now covers only the oldest.

**A full pool could not finish a repair.** Headroom was exactly the largest server, which is enough only
if bytes pour like water. Shards move whole and never beside their other copy, and two of 64 were left
with nowhere to go. Headroom is now an eighth more.

## Recall

An idle heap holds 512 KiB, so 4,000 of them got `PoolFull` from a 4 GiB pool that was a third full.

| Option | Verdict |
|---|---|
| Smaller purses for everyone | It moves the threshold, and every idle heap's first allocation waits, even in an empty pool. |
| Credit that expires | Every idle heap needs a timer and a renewal, and a charge could lose its cover in flight. |
| Servers take it back | The owner may be spending it at that instant, and the evictor would then be the one refused. |
| The leader asks owners, once someone is refused | Chosen. It costs nothing until the pool is short. |

Only the last was built. The request is a reply to request zero, which older clients drop. The asker's own
credit is left out of the decision to wait, or a lone heap with many dirty objects would wait 3 s for itself.

Backing off went too far at first. Each new allocation in a full pool waited out the pause before it was
refused, so a chaos run saw 41 refusals a second instead of 1,400, and readers starved behind those writers.
Only a repeated plea backs off now.

Recall alone made things worse: the run that had failed at 31% now never ended. That was
[an older fault](fleet.md#a-full-pool-never-fell-quiet).

## Refusing quickly

Each refusal took the long way: a pause of 20 ms between pleas, a round trip to a server, up to 50 ms for
writes in flight to settle, and a round trip to the leader. A service that turns each refusal into an
error reply would crawl. `farheap-bench full-pool --seconds 4`, twice each, alternating, on 16 busy vCPUs:

| | Refusals a second | Longest flush |
|---|---|---|
| cd028a6 | 146, 138 | 57, 33 ms |
| The last answer stands, and one request checks it | 51,000, 55,000 | 8, 12 ms |

Shorter pauses were not tried again: they are what [kept a fleet from falling quiet](fleet.md#a-full-pool-never-fell-quiet).
An answer that simply expires would make every caller wait each time it did. So the caller whose
request goes the long way is refused too, and its request stays behind. The answer is repeated only after
eight refusals in a row, because a program that is refused, destroys another heap and tries again must
not get the old one.

With a trickle of frees, the writers are granted all that is freed (3,700 growths of 100 B a second,
before and after), and wait for it instead of being refused.

The flush of 9.7 s in a full pool had [another cause](waiting-writes.md#a-containers-lock).

## What remains

- A paused owner, or a client of the first release, gives nothing back.
- An unreachable member's credit is waived, or every allocation would stall until it is replaced. The
  headroom pays for that. If it comes back full, it may be overdrawn by the owner's dirty bytes.
- An object over 1 MiB always waits for the session's thread.
- In a pool of a few hundred MiB that is half full, a fair share is smaller than a 32 KiB object, and
  about 45% of such puts waited. With room to spare, each shard waits once.
