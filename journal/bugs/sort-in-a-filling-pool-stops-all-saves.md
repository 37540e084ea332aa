# A sort in a filling pool stops all saves

**Found by** an independent, model-run test of the real programs. 0.3.0 has it too, through the sort's undo.

**How it showed.** On two servers of 64 MiB, one program sorts 20 MB of strings, while another fills the pool and tries again after `PoolFull`.
The pool reaches 109% of its limit. Neither heap saves, and a new process cannot read the vector, though `farheap status` says healthy.
The sort throws `Unavailable`, or stays in its undo: once for 180 s, with a timeout of 5 s. Six servers and 60 MB reached 125%.
Removing the other heap makes the vector readable again.

**Cause.** `UndoCopy::write_all_to_full_pool` erases and evicts every element, so the pool sells their room, and then writes them all
unpaid. Only the repair headroom covers that. By the code, the undo outlasts the timeout because it saves each erasure in a round trip of its own, and each
counts as progress. That was not confirmed.

**Fix.** The sort pays for its elements first, or keeps the credit that their erasure frees. See [No write without credit](../paid-writes.md).

**Test.** `BorrowedRoom.ThatASortFreesIsNotSoldToAnotherHeap`.

**Cost.** While it writes, the sort holds credit for one more copy of elements that vary in size.
