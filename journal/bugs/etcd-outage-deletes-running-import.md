# Etcd outage deletes running import

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** etcd stalls for 8 s while a healthy import waits for its input, as from ssh or an object store. The
leader deletes it. No link hangs: the importer answers every ping, so a heartbeat on idle links would not cure this.

**Cause**, with lines as in 0.3.0: a leader without etcd discards all that clients send, answers to OwnerPing too
(src/coordinator/coordinator.cpp:91), but goes on judging owners by their silence (remove_abandoned_imports,
src/coordinator/leader.cpp:118).

**Fix.** The fix of running-import-deleted-after-leader-hangs cured it. An owner whose heartbeat no leader accepts shows
itself to its servers, and the leader takes their word.

**Test.** `Backup.AnImportThatWaitsForInputOutlivesAStallOfEtcd`, which fails on 0.3.0.

**Cost.** None.

**Tried and failed.** Nothing.
