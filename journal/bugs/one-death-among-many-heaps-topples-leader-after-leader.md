# One death among many heaps topples leader after leader

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** With 14,000 heaps on four servers, one death topples leader after leader, and the repair takes minutes.

**Promise.** One server's loss is a pause, and a reattach then takes under 5 s (CORE-17, CORE-21). A standby takes over
only from a leader that has stopped (OPS-2). No limit on the number of heaps is documented.
Three coordinators and four servers hold 14,000 empty, closed heaps. One server is killed, and started again. For
minutes all three coordinators are then saturated. The leader fails to renew its claim and is deposed, as is the next,
sound servers are called silent, and opens take 10 to 26 s. Five minutes on, the repair of almost no bytes had not
ended. With 5,000 heaps the lead changed twice. The fix of leader-crawls-with-many-degraded-heaps does not reach this.

**Cause, from a profile.** Each heartbeat repeats every fill and every unsettled copy (Reporter::add_standing and
FillBoard::report, src/server/replica/), and every coordinator decodes them on its one thread. Repairer::take_due
(src/coordinator/repair/repair.cpp) starts repairs faster than they end, so the heartbeats grow to megabytes, which
slows the ends further. A new leader first reloads and reviews every heap.
The control has 1,000 heaps. It needs 6 GB of memory, and three to seven minutes. It was run on a busy machine.

**A fix to try.** Report only changes, and start a closed heap's repair only while few fills are open.

**Fix.** None yet.

**Test.** `tests/known_bugs/one-death-among-many-heaps-topples-leader-after-leader`, which is expected to fail.
