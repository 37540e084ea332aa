# Flushes of groups take turns

**Found by** an independent, model-run [check of 0.7](../release-check-0.7-records.md#found).

**How it showed.** With disks and groups, while about 25 tasks evict or flush, a flush can take 30 s. A handover is then refused, and a takeover fences the owner. It needs no fault.

**Cause.** Each `evict` or `flush` calls `Outbox::seal`, which closes the open batch at once. A batch with groups takes four rounds: its journal, the shares, the copies and the journal's erasure. It goes while no other batch is on its way (`send_behind_journal`), and closed batches are never merged.
So a caller waits four syncs for each caller before it, and a flush that needs room in the outbox waits that long several times. The outbox's own timer does leave a batch open behind one with groups (`close_if_due`), but `seal` passes that by.

A throwaway build confirmed it. There `seal` returned the open ticket without closing it, if any group was unsaved and a closed batch was ahead. The timer then closed it in its turn.

| | As it is | Throwaway build |
|---|---|---|
| Rounds, for 25 tasks that each write a group and flush | 100 | 8 |
| The same, if none of them flushes | 8 | 8 |
| The same, with plain writes in place of groups | 1 | 1 |
| Longest flush in the check's `drag` 71041, s | 20.5 | 3.8 |
| Flushes that ended in that run | 33 | 203 |
| Longest flush in `drag` 72010, s | 22.2 | 3.9 |
| Flushes that ended in that run | 28 | 195 |

Each of those four runs lasted 30 s, with three servers, 15 ms added to each sync and a budget of 96 MiB. They ran once each, at a load average of 80 to 100 on 32 cores, and the checker found no wrong answer. With no groups, the check's own run had a longest flush of 3.5 s.

**Fix.** A caller that only waits for a ticket calls `Outbox::send_all`. While a group is unsaved and a closed batch is ahead, that leaves the batch open, and the pump closes it as soon as it could be sent, without the timer's 8 ms. A batch still closes early when its journal is full.
`seal` stays for the three callers that need a boundary between two tickets: `end_batch`, the waits between heaps in `foreign_objects.cpp`, and a heap's end.

Merging closed batches in the pump would have left the callers alone. But it must keep only the newest copy of each key, and keep first copies and drops in order. It was not tried.

**Test.** `OutboxRoundsTest.SoDoTasksThatFlushGroups`, which counts 8 rounds or fewer where there were 100, and `ABatchThatIsAwaitedBehindGroupsWaitsForNoTimer`.

**Cost.** Behind a batch of groups, a flush also waits for the later writes that join its batch.
