# Redeploys: handing a heap over

## The problem

`take_over` fenced a healthy owner at once. In `farheap-bench redeploy --abrupt` that loses 19,136 updates, though the owner flushes each second, and misses take 4.8 s
to come within a tenth of the usual at a million reads a second. A new process in the old one's cgroup also kept its first, tiny budget for 20 s.

## Stopping the writers

A flush covers the writes that ended before it. For a handover to lose nothing, none may end after the last flush began.

| Option | Verdict |
|---|---|
| The program stops its own writers in a callback | Not built. The default would still lose writes. |
| Refuse calls with the flag that fencing uses, and then flush | Not built. It cannot be undone if the asker dies. Containers assume that nothing is saved after that error, so half-made changes would be published. And a writer can pass the flag, wait for a fetch, and write after the flush. |
| Make writers wait, flush, and only then refuse | Chosen. Up to the last step it is an ordinary flush beside slow threads, so it can be called off. |

A writer looks at its container's flag once more, after the fence that its lookup already has. That is a load of a byte that it has just read, and a branch. Reads have nothing new.
It was not timed by itself. Sequences needed nothing on their push, since a flush already sends the next one the slow way. Their pop now does the same.

One stage was not enough, on paper: a push takes its container's lock and then a pin, and the flush needs that lock. So calls first wait before such locks, with a flush, and
then before pins. A caller in the midst of a change is let through and counted, and a count during the last flush calls the try off.

## The protocol

The asker repeats its request every 4 ms, and the leader only relays it. So a new leader needs no state, and the owner lets go only after a request that came after its last flush.
The request is an `OpenHeap` with no token, which 0.4 refuses harmlessly. A new message would have needed a probe of each new leader.

## What failed

- The simulator's `--handovers` showed that requests in flight failed with "closed", and not `HandedOver`.
- It also showed that a reset of the owner's connections gave the heap to the asker, since the leader takes that for a crash. A second's grace for an owner that had been
  answering left 9 of 900 seeds, in which the reset came first. Now an owner that is asked is ended only by silence. That costs `ask_for_handover` 3 s after a real crash.
- Keys that were loaded in the order of the old index filled one partition of the new one at a time, and a check in `Index::move` ended the process. They now come in rounds that are even samples.

## Hot keys

| Loaded | Misses, against the usual 17.6 to 17.8% |
|---|---|
| Not at all | 47% at first, and within a tenth after 4.8 s |
| Into the main queue | 19.5% after 0.4 s, but then 21.8%, and still 20% after 3 s. The hottest came first, and were evicted first. |
| The same, with each object's count of uses | 18.5% after 0.5 s, and 18.0% after 3 s |

The target was twice the time to stream one budget, or about 0.75 s. The pause is 16 to 21 ms, against 100 ms.

## The budget

The 20 s are for memory that was taken in a burst, and may be again. Room that a process has never had was no burst, so a budget now takes that at once, whoever has freed it.
