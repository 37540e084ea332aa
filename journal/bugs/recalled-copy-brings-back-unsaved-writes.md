# A recalled copy brought back a crashed owner's unsaved writes

**Found by** an independent, model-run test of the core. No release had it.

**How it showed.** After a crash, a drain and one death, the copies differed for good. An owner that wrote
nothing read old values, then new ones, then old ones.

**Cause.** A new owner does not set a released copy aside. A recall made it a plain ousted copy again, and its
server was then admitted with all that it held.

**Fix.** A recalled copy becomes a plain one only if no owner has seen a record since its release, or if no
other copy can complete the shard. Otherwise it stays set aside, and is erased if its server is needed.

**Test.** `LastCopy.ThatIsRecalledBringsBackNoUnsavedWrite`.

**Cost.** Such a server is filled from empty.

**Tried and failed.** Setting the copy aside with a cutoff was ruled out on reading: a server that has erased
its copy would report a rollback of an empty one.
