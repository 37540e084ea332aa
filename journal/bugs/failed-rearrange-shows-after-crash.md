# A rearrangement that threw can show after a crash

**Found by** a model-run reading of the containers.

**How it showed.** The pool gets a rearrangement's last write, but its acknowledgement does not come in time. The call throws
`Unavailable`. If the process dies before its next call on the sequence or its next flush, a restart sees the new order, whole.

**Cause.** That write erases the undo record, and so decides what a restart sees.

**Fix.** The doubt cannot be removed from a call that has a timeout and is saved when it returns. Some write turns what a restart sees from old to
new. Once it has been sent, a silent pool may have it or not, and the caller cannot tell which. Returning is wrong in one case, and
throwing in the other.

So the call says so, with `OutcomeUnknown`. A plain `Unavailable` had invited a restarted program to apply the change twice.

We then looked for other calls that wait for the pool after they have changed something.

| Call | Verdict |
|---|---|
| `update_many`, `put_many`, `erase_many`, `update_chunks`, `List::remove_if`, and `append` of single elements | They keep their earlier steps, and a repeat would double those or miscount. They throw `OutcomeUnknown` once a step is made. |
| `Heap::destroy` | The handle is closed, so it cannot be repeated. `OutcomeUnknown`. |
| `flush`, `close`, `evict`, `Heap::open`, `Heap::collect` | They may have got part of the way, but a repeat just finishes the work. |
| A `sort` that fails earlier | It promises only some order, and sorting again is harmless. |
| A cache's stores and `erase_expired` | They may have dropped other entries, as a cache may at any time. |
| Groups, migrations, `clear`, `resize`, a tree's merges | No failure after the deciding step reaches the caller. |

**Test.** `FailedRearrangeTest.*` and `CutOffCall.*`.

**Cost.** None.

**Tried and failed.** More steps only move the deciding write. Waiting for it with no timeout would hang the caller and every writer of
the sequence for the whole outage, and a takeover in that time would still leave the outcome unknown.
