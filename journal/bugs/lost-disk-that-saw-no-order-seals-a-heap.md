# A heap was sealed, though its lost disk had never seen the order

**Found by** `farheap-sim --disks --slow-disks --seed 68`.

**How it showed.** One member's disk was lost. Before the leader noticed, it drafted a replacement for the other member, whose copy was whole, and chose a server whose disk had just gone back in time.
The record was published 4.9 s after the loss. The operator forgot the lost disk, and `accept-loss` sealed the heap.

**Wrong guess.** It was twice taken for the [needless seal](../../tests/sim/hazards/needless_seal_test.cpp), which no node can tell from a real loss, and an excuse for it was written into the checker.
But there both members had the record. Here the leader knew that it had never sent it to the lost one.

**Cause.** A member that ends without seeing a shard's epoch [proves that nothing was saved in it](late-order-makes-a-whole-copy-look-stale.md). The leader applied that only to `dead` servers, and one with a disk never is.

**Fix.** The rule also covers a server with a disk, once its process has certainly ended and an operator has forgotten it. Should the disk return, it takes no write before a briefing has ended the epoch.
The seed runs as before until the `forget`. The ousted copy's span then grows, and the heap opens whole.

**Test.** `LateOrder.SealsNothingIfOneMembersDiskIsLostBeforeItAndTheOthersGoesBack`, which sealed the heap before.

| Option | Verdict |
|---|---|
| Excuse the seal in the checker | It would have hidden this bug. |
| The old disk's new life vouches for itself | Not built. It cannot know what an earlier life was sent. |
| Count every member that has ended, forgotten or not | Not built at first. It is as sound, and would outlast a change of leader, but alters records after common power cuts. |
| Count those that have ended and are forgotten | Chosen. |

**What is left.** Only that leader knows what it has sent, so the heap is still sealed if another leads by the time of the `forget`, or if `accept-loss` is run without one.

Counting every member that has ended was built later, by dropping `given_up()` from `Catalog::stalled_since`. The coordinator's and the simulator's tests passed, and so did 2,000 seeds with disks. With the leader restarted before the `forget`, the test above then sealed nothing, but the shard was not healthy 20 s later. That was not traced, so the change is left out.
It would not mend the [other needless seal](../../tests/sim/hazards/needless_seal_test.cpp). There every node that is left has the same bytes as in the run that did lose a write.
