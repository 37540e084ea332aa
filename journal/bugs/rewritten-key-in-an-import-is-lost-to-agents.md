# A rewritten key in an import is lost to agents

**Found by** an independent, model-run test of [exports with lost shards](export-refuses-heap-with-a-lost-shard.md). No release had it.

**How it showed.** In the import, a lost key was put again and flushed. `get` read it, but `read_part` threw `DataLost` unless it was resident.

**Cause.** The session refuses an agent's call by the key's old shard, without asking whether the key exists.

The same test gave two more. A frame whose absent record of a reservation lay in a lost shard refused appends. And a flush after a cache's `clear` threw `DataLost`, though no write had gone to a lost shard.

**Fix.** A call on keys that the import may lack runs here, as one that a server hands back does. A read then finds the key, or throws `DataLost` if it is absent.
An append goes on without the reservation, whose groups no header counts. A cache's `clear` reports a lost write only if one of this heap's own shards is lost.

**Test.** `LossyExport.ItsImportServesWhatIsWrittenAgain`. It failed at `read_part` without the first fix, and at the flush without the last. It was not run with only the frame's fix left out.

**Cost.** Such a call fetches its objects whole, one after another. Other heaps pay nothing.

**What it leaves,** by reading. A value too large for the budget still gets `DataLost` from an agent. And `Rebuild::may_succeed` sees no lost shard, so a recount that met a loss is tried again whenever it is needed.
