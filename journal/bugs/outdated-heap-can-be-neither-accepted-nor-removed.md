# An outdated heap could be neither accepted nor removed

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After etcd had gone back and two later servers were forgotten, `heap accept-loss` and `heap remove --force` always timed out.

**Cause.** Both first look the heap up, which waited for its record to be beyond doubt. The earlier tests called the leader directly.

**Fix.** Looking up, removing and accepting wait by one rule, which lets an outdated heap through. Opens, clones and exports still wait.

**Test.** `ForgottenWitnesses.AnOperatorCanLookTheHeapUpAndRemoveIt`.

**Cost.** None.

**Tried and failed.** Nothing.
