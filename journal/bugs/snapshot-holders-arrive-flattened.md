# A reader's list of holders arrives flattened

**Found by** seed 1120001488 of `--full-pool --clones --absences`, on f4c80f74. No release had the bug.

**How it showed.** A snapshot of a healthy pool failed. One server alone had the snapshot of shard 38, and the balancer moved that copy. An export would have started again, or failed if it wrote to a pipe.

**Cause.** `StillReading::holders` is a vector of vectors. The numbered encoding wrote every ID as one repeated field, so 64 lists arrived as 123 lists of one. The leader guarded the wrong copies, or none, of every clone and export.
The leader's tests hand it messages without encoding them. Our first guess, that the balancer had moved both copies, was wrong.

**Fix.** Each inner vector is a struct of its own on the wire. A build with a `static_assert` showed that no other field nests a container directly in a vector, a set or an optional.

**Test.** `NumberedFields.AVectorOfVectorsKeepsItsShape`.
