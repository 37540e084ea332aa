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

**Fix.** None yet, since it was found just before the release, in the code that orders saves. The proposal is that build's rule. A caller that only waits for a ticket asks for its batch to be closed, and the pump closes it as soon as it could be sent, without the timer's 8 ms. A batch would still close early when its journal is full.

The throwaway build changed every caller of `seal`. A real fix must tell those that wait from those that may need a boundary between two tickets, such as `end_batch` and the waits between heaps in `foreign_objects.cpp`.
Merging closed batches in the pump would leave the callers alone. But it must keep only the newest copy of each key, and keep first copies and drops in order. It was not tried.

**Test.** `OutboxRoundsTest.KnownBugTasksThatFlushGroupsEachWaitForAllBeforeThem`, which counts rounds and is expected to fail. The two tests before it leave out the groups, and the flushes.
