# Writes that wait for the pool, and who waits behind them

## The problem

A write that grows an object learns its new size only while it holds the key, and may then lack credit or
local room. With every coordinator down, that wait lasts to the deadline, and readers of a resident object
waited with it. `put` knows its size, so it already let go of the key first. `update` cannot.

| Option | Verdict |
|---|---|
| Let go, wait, and run the callback again | Callbacks move things and count things. They must run once. |
| Grow on an overdraft, and pay when the guard ends | A guard's end cannot throw `PoolFull`, so the evictor would be the one refused. |
| Give readers a copy of the old value | A read guard would no longer keep the writer out. A reader could follow an owning field that the writer then frees. |
| Turn the write lock into a read pin that keeps writers out, and upgrade it afterwards | Chosen. |

Only the last was built. The old value is fit to be seen, since the call may yet throw and leave it. That
is not so once the holder has written in place, so such a guard stays exclusive. The state word had no bit
to spare, but `kUpgrading` without `kWanted` was unused, and it also stops a second writer from holding the
readers off. The path that does not wait is as it was.

## What it costs

Taking the lock back is a second acquisition, at a point that the program did not choose.

- A holder of two write guards does not lend. A reader of the first might wait for the second.
- A program's own mutex can form the same cycle unseen. The writer gives up at its deadline, with a typed error.
- A reader that upgrades during the loan is the second upgrader, and gets `UsageError`.
- `Cache` relied on the old behaviour. A `put` cancelled computations of its key once, under the pin. One
  that began during the loan would have overwritten it, so it now cancels them again at the end.

## A container's lock

A flush once took 9.7 s in a full pool, and the guess was a barrier waiting for a dirty key that a refused
writer held. That can happen, and the loan cures it (`WaitingWrite.HoldsUpNoFlush`). But a chaos run then
showed a flush of 9.9 s beside a push that waited as long, with the leader out of reach. A flush needs each
sequence's lock, and the push held it. A push now takes credit for its new chunks first, and drops the lock
if it must wait. The history of the 9.7 s flush was not kept, so which of the two it was is not known.

## Two heaps in one runtime

A heap whose pool was down could hold every fetch, and a miss of a healthy heap then timed out. A count
for each heap would put a shared line on the miss path. Instead each heap has 64 fetches of its own, which
are searched only after the thread's 128 are all found taken. Write-back room had no such fault, since a
heap with nothing queued may always queue a batch. It now has a test.

## The longest read in a failover

It was 24.9 ms once, against 20, and the guess was a server stalled in a huge page's fault. Logging each
slow read of `failover --held-gb 3` beside the servers' stalls showed three other things.

| Seen | Cause | Now |
|---|---|---|
| 19 ms, just after the kill, with 316 page faults | The benchmark. The thread that times reads also made 256 tasks for its probe of saves. | One task queues the same 256 objects, and waits for them. |
| 23 ms, ending as saves resumed. An untraced 233 ms was probably the same. | An answer found no room, and was fetched again over a stream, which is slow or dead just then. | The answer is kept, and whoever polls tries again, for up to 50 ms. |
| 6 ms, as a shard's repair ended | The client heard before the new copy did. Its "not served" sent the read over a stream, to the worker that takes huge faults. | The read first tries the other copy. |
