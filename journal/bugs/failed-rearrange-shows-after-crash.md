# A rearrangement that threw can show after a crash

**Found by** a model-run reading of the containers.

**How it showed.** The pool gets a rearrangement's last write, but its acknowledgement does not come in time. The call throws
`Unavailable`. If the process dies before its next call on the sequence or its next flush, a restart sees the new order, whole.

**Cause.** That write erases the undo record, and so decides what a restart sees.

**Fix.** None is possible in a call that has a timeout and is saved when it returns. Some write turns what a restart sees from old to
new. Once it has been sent, a silent pool may have it or not, and the caller cannot tell which. Returning is wrong in one case, and
throwing in the other.

**Test.** `FailedRearrangeTest.KnownBugItIsUndoneIfOnlyItsLastAcknowledgementIsLost`, which is expected to fail.

**Cost.** None.

**Tried and failed.** More steps only move the deciding write. Waiting for it with no timeout would hang the caller and every writer of
the sequence for the whole outage, and a takeover in that time would still leave the outcome unknown.
