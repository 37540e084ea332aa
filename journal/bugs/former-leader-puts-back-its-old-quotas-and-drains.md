# A former leader put back its old quotas and drains

**Found by** an independent, model-run test of the coordinators.

**How it showed.** A leader lost etcd for a few seconds, and the standby took over. When it next led, it wrote back the settings of its old term.

**Cause.** Hearing its successor's roll raised its own generation, which was never stored. So etcd later seemed to have gone back.

**Fix.** A leader that has heard of a successor keeps no settings for its next term.

**Test.** `LostStore.IsNotWhatAFormerLeaderMakesOfItsSuccessorsQuotas`.

**Cost.** None.

**Tried and failed.** Nothing.
