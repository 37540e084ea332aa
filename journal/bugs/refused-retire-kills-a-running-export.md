# Refused retire kills a running export

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** `retire` with no `--force` ends a running export to a pipe. Repeating it also left no export file and no clone (seen once). An import survived.

**Cause,** from reading. To see who returns, `retire` first cuts the old key's connections on every server (apps/farheap/rotation_commands.cpp:171-178), and a server drops a snapshot with its connection (src/server/replica/snapshot_readers.cpp:91).

**Fix.** None yet. One to try: Refuse before cutting if a user is a snapshot's reader.

**Test.** `tests/known_bugs/refused-retire-kills-a-running-export`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
