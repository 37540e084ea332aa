# `~TaskGroup` discarded a task's error

**Found by** an independent, model-run test of a service's life from start to exit.

**How it showed.** A loader let each group's destructor wait. The pool filled, and 1,790 of 4,096 values were stored, with no error and status 0.

**Cause.** The destructor dropped the stored exception.

**Fix.** It reports the exception, and the next flush or close throws `UnseenFailure`, or the exit has status 74. [The decision](../unseen-failures.md) has the rule.

**Test.** `UnseenFailureTest.AnEndedTaskGroupsErrorFailsOneFlush` and `OneThatNoCallThrowsFailsTheExit`.

**Cost.** A program that ignored such errors on purpose must now catch them. A flush takes one more lock.

**Tried and failed.** Nothing.
