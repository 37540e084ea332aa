# A cache with no local state for a remote entry

## The problem

The capacity counts bytes wherever they are, and a remote entry may cost no local memory. So there
can be no local LRU list, and not even a local record that a key exists.

## Choosing a victim

| Option | Cost | Verdict |
|---|---|---|
| LRU in far memory | Each hit rewrites three objects, two of them probably remote | No |
| A clock hand that scans the container | No extra structure, but a scan starts with a flush, so a small cache would flush the heap all the time | No |
| Second chance over a queue of keys in far segments | Ten bytes and the key for each entry. A hit dirties its entry once a lap. | Chosen |

The queue says which entries come next, so their fetches are started 32 at a time and a sweep rarely
waits. The policy is simple enough that the test states it in 40 lines, and checks every answer and
the byte total against that after each step.

## Exact totals cost a round trip

To keep the total exact, a store must know the size of what it replaces. For a key that is not
resident, that is a round trip: 27 µs, against 0.3 µs for a resident one (`farheap-bench containers`,
one thread of a busy 32-vCPU virtual machine, 10 µs injected).

| Option | Verdict |
|---|---|
| A blind store, with each queue record giving its size back at its turn | An overwritten value counts until that turn, so rewriting some keys drops others from a cache that is not full. |
| A local filter of the keys that exist | It is empty after a restart and full in a large cache. It would have helped the benchmark and few others. |
| Return at once, and apply the put when its lookup is back | Chosen |

Up to 256 puts wait, and their lookups leave 64 at a time, because a packet for each would cost 4.5 µs.
A call that needs their outcome applies them first. A put takes its credit before it returns, so `PoolFull`
still reaches the right caller, and one that cannot have it at once waits as before. A put of a new
key with 256 B went from 33 to 1.4 µs (`farheap-bench features --groups cache`, single runs, busy).

What it gives up: a waiting put joins the line a little late, behind later puts of resident keys.

## A pending put is the value

At first a `get` applied the pending puts up to its key, so it waited for the pool to read a value that the process
held. Beside a flush it also waited for that flush's lock, with no deadline: 155 s was seen. A read now copies the newest
pending put, and a put of the same size overwrites it. The applier takes the value only under the entry's write pin, and
from then on callers go to the entry. `size()` still waits, because what a put replaced is known only to the pool.

## Clearing

`clear` popped as many records as the line had at its start. Another thread that was making room could hold one of them,
and send it to the back, so a stale value outlived `clear`. Now `clear` publishes the newest ticket, and whoever judges an
older entry drops it. An overwrite takes a new ticket, so it is kept.

## One store, a whole lap

If every entry had been used, the next store went round the whole line: 44 ms for 250,000 entries, and so minutes at
200 GB. At most 1,024 in a row are now spared, which took 3.5 ms. That drops one used entry in a thousand during such a
lap, where the old rule dropped just one. A long run of records of erased entries is still passed in one call, though
each only once.

## Counting again after a crash

The first store used to scan the cache, to find its total and rebuild its line.

| Option | Verdict |
|---|---|
| Keep the total and the line valid in any crash | An ordered write in every store. |
| Scan in the background | Stores can outrun it, so it needs pacing anyway, and a task to stop at closing. |
| Rewrite each entry's ticket as it is counted | It dirties the whole cache. |
| Estimate the rest from a sample of the hashes | One large value early in the sample would empty a cache that has room. |
| Stores count eight bytes for each that they add, in hash order | Chosen. Only this was built. |

The hard part is a store that replaces an old entry: it must know whether that is in the total yet. Keys come in hash
order, so one cursor says, and it moves only while the entry is pinned. New entries are told by their tickets, which start
at a random place so that nothing need be saved first. The last checkpoint's total stands in for what is uncounted, and a
flush saves the cursor, so short-lived processes also get to the end.

With 2.5 million entries of 150 B, on a busy machine, opening and a first store took 6 and 14 ms, against 440 and 490.
The next 100,000 puts took 11 µs each against 2, and the longest 12 ms. The whole count costs about five times as much as
the scan did, because each entry is fetched by its key, and an early `size()` pays all of it.
