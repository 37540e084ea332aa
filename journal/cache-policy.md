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
Any call that could tell applies them first. A put takes its credit before it returns, so `PoolFull`
still reaches the right caller, and one that cannot have it at once waits as before. A put of a new
key with 256 B went from 33 to 1.4 µs (`farheap-bench features --groups cache`, single runs, busy).

What it gives up: a waiting put joins the line a little late, behind later puts of resident keys.
