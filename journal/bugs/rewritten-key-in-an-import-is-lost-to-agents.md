# A rewritten key in an import is lost to agents

**Found by** an independent, model-run test of [exports with lost shards](export-refuses-heap-with-a-lost-shard.md). No release had it.

**How it showed.** In the import, a lost key was put again and flushed. `get` read it, but `read_part` threw `DataLost` unless it was resident.

**Cause.** The session refuses an agent's call by the key's old shard, without asking whether the key exists.

The same test gave three leads, which have no test of their own. A frame whose absent record of a reservation lay in a lost shard refuses appends. A flush after a `clear` threw `DataLost`.
And `Rebuild::may_succeed` sees no lost shard, so a recount that met a loss is tried again whenever it is needed.

**Fix.** None yet. One to try: fetch such keys, and run the local agent on them.

**Test.** `LossyExport.KnownBugItsImportRefusesAgents*`.

**Tried and failed.** No fix has been tried.
