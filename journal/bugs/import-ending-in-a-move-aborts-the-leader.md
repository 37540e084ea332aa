# Import ending in a move aborts the leader

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** An import ends while a shard of it starts to move to a server that is new to the heap, by a drain, a
repair or evening out. The leader aborts: "catalog.cpp:275: well_formed(record) does not hold". With no standby, the
import is lost. The window is one etcd transaction. The case widens it by stalling etcd for 1.5 s.

**Cause**, with lines as in 0.3.0: rename_import (src/coordinator/heaps/imports.cpp:36-40) passes a draft to Catalog::adopt,
which clears `draft` (src/coordinator/state/catalog.cpp:161). So seal() does not rebuild the list of servers
(catalog.cpp:266), which lacks the new one.

**Fix.** `Catalog::rename` edits the draft, as any other change does. Only records that come from servers are adopted.

**Test.** `Removal.AnImportMayEndJustAsOneOfItsShardsStartsToMove`.

**Cost.** None.

**Tried and failed.** Nothing.
