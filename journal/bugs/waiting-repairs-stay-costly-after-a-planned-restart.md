# Waiting repairs stay costly after a planned restart

**Found by** an independent, model-run test of [the turns that waiting heaps take](../cost-of-waiting-repairs.md). What follows is its account.

**How it showed.** A server with a disk was stopped and started again. Later another died, and 150 heaps' fills could not reach their sources. The leader took 3.5 to 4 times the CPU that it took in a pool with no restart. No data was at risk.

**Cause.** `Repairer::sweep` gives no turns while any server's `awaited_until` lies ahead, and that stays set for `restart_wait` after the server has returned. By reading, `has_doubts` also stays set on a server that died unchecked.

**A fix to try.** Count `awaited_until` only for a server that is absent or lately back, as `is_expected_back` does, and `has_doubts` only for one that is heard.

**Fix.** None yet.

**Test.** `tests/known_bugs/waiting-repairs-stay-costly-after-a-planned-restart`, which is expected to fail. It runs only if it is named.
