# Unused credit gives a false `PoolFull`

**Found by** independent, model-run tests of 0.4.0, in two forms.

**How it shows.** A program appends 1.6 million short rows to a frame, or makes and drops small temporaries, and does not flush. It stores 7 MiB or
nothing, and holds 800 MiB of credit. Another heap gets `PoolFull` in a pool that is 15% full. With four threads the program itself does.

**Cause.** Some credit is spent beyond what a write will take: a deposit for a container's table in each shard, a payment for the growth of a
header's mirrors, and the whole size of a blind put over an existing object. Only a barrier gave that back, and nothing started one. A recall
emptied only the purses. After a refusal one thread flushed and tried again, while the others threw.

**Options.**

| Option | Verdict |
|---|---|
| Keep a container's deposit across a clear, and pay for mirrors only up to a high-water mark | Two patches, each with state of its own. Blind puts would still hold a budget's worth, which is 48 GB for the customer. Not built. |
| A barrier at each 4 MiB of deposits | A program with a large dirty set and a loop of temporaries would flush without a pause. Not built. |
| One background *settling*, with three triggers | Chosen |

**Fix.** `HeapCredit` saves whatever no write guard holds, and then settles the deposits. It runs when the heap is refused, when the leader recalls
credit, and when deposits have grown past both 4 MiB and the heap's dirty bytes, so that it never costs more than it regains. Every refused caller
waits for it, and a refusal stands only if nothing was settled meanwhile.

**What an independent, model-run test found.** A settling waited for its barrier, and so for any `update` of a sequence's last chunk: the credit stayed out
for as long as that ran. And no barrier saves a temporary, so the room of what one had erased stayed taken until the erasures were evicted. A settling now
ends with a pass of its own, beside the barrier, which needs no container's lock and takes those erasures along. Adding them to every barrier would have slowed `flush`.

The first version waited one second for the settling. Under ThreadSanitizer the four-thread test then failed: a backlog of dropped temporaries
kept the background thread busy, and the settling waited behind them. A caller now waits up to the heap's timeout while 4 MiB or more of deposits
are unsettled. The test is unchanged, and then took 112 to 364 s there. Each temporary in a long backlog costs a pass over all that is dirty, probably
once the lists of dirty keys have overflowed, so the backlog ran away: making one waited only 20 ms. That wait now grows with the backlog, up to
200 ms, and the test took 19 s in one run.

An independent, model-run review found that the barrier's own task then waited too, when it was refused the credit to save a cache's line. The
settling was waiting for that barrier, so both stood still for the whole timeout, once for each cache: writes threw `PoolFull` and `flush` threw
`Unavailable`. A barrier now takes a refusal at once, and a later one saves the line. With that alone, 2 of 26 runs of the new test still got
`PoolFull`: after eight refusals in a row the client repeats the answer for 200 ms unless its servers hold less, and deposits are not among what they
hold. Settling deposits now ends that, and 60 of 60 runs passed. That race was not forced.

By the code, a caller that was refused while it held a lock that the barrier needs could still wait out the timeout. A settling now waits a second for its barrier,
and then goes on with its own pass. That case was not reproduced.

**What remains.** A temporary's dirty values are not saved by a settling, so its blind puts over its own evicted objects count twice until they
are evicted in turn. The local budget bounds that.

**Tests.** `UnusedCredit.*`. Five failed without their fixes. The one with four threads failed in one of two runs.
`UnusedCreditInASmallPool.*` fails if a barrier waits for a settling.
