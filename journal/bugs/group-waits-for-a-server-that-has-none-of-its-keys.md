# Group waits for a server that has none of its keys

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** With no leader, one silent server stops a group whose keys are all on sound servers.

**Cause.** Each batch of groups writes a share to all 64 shards, and waits even for the empty ones (src/runtime/formats/group_journal.cpp:178).

**Fix.** None, since each way that was worked through on paper trades this wait for a wrong answer.

| Way | Why not |
|---|---|
| Do not wait for the empty shares | Take servers A, B and C, with A silent, and a group on shards of B and C. The owner crashes midway, and B and C are lost for a while. A's shards then look just as if no group had begun. The next owner writes on, and half of the group shows when B and C return. |
| The same, and an open doubts every lost shard unless it finds a share | A heap that never had a group in flight could no longer be opened after a loss. |
| Mark each shard once, when the heap makes its first group | That doubts every lost shard of a heap that uses groups. |

The journal's own pieces may lie on the silent server too, and a stream cannot take a write back.

**Test.** `tests/known_bugs/group-waits-for-a-server-that-has-none-of-its-keys`, which is expected to fail.
