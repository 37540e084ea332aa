# A removed heap returned from a paused server

**Found by** an independent, model-run test of the operator's tools. 0.3.0 has it too.

**How it showed.** A server was paused and replaced, and the heap was removed. The other servers restarted in turn, and etcd came back
empty. When the paused server woke, the heap was back: programs read removed data, and a later heap of that name could not be opened.

**Cause.** Only etcd and the servers that saw a removal remembered it. The roll's digest leaves out removed heaps, so the rebuilt catalog
looked whole, and the leader adopts any heap that it lacks.

**Fix.** Each roll lists the heaps that silent servers may hold, and which of them have been removed (`src/coordinator/state/stray_copies.hpp`). Restarted
servers get the roll, so any leader finds the list, and removes such a heap again when it is offered.

**Test.** `MissedRemoval.*` and `LostStore.ARemovalStandsUnderAStandbyThatNeverHeardTheSleeper`.

**Cost.** About 18 bytes in each roll for each heap of a silent server, until it reports or another server has its address. The list ends at 10,000.

**Tried and failed.** 0.4.0 had a leader store its last term's removals again. With three coordinators, an independent, model-run test saw a
standby win the empty etcd in three runs of three, so that seldom helped, and it is gone.

Listing a heap only at its removal is not enough: by then the record no longer names the sleeper, and a coordinator that has restarted has never heard of it.
Listing the last 10,000 removals would send 160 KB to each witness in every transaction.

A leader whose catalog matches the roll could take any unknown heap for a removed one. That was not tried, since a wrong guess erases a
live heap, such as one whose servers were forgotten.
