# Unsaved writes came and went if a member failed while old copies returned

**Found by** reading the fix of [returned-copies-are-not-levelled](returned-copies-are-not-levelled.md).

**How it showed.** Forgotten servers returned with copies that differed in a crashed owner's unsaved writes. The member that
had pulled a part of one fell silent, and came back after the other had filled itself from the second. Or a new owner
read from the first member to be complete, which then died. Reads changed their answer with no write.

**Cause.** Nothing in the record said that the copies had never been levelled.

**Fix.** Returned copies are marked (`src/protocol/returned_copy.hpp`). While a shard has any, or is lost with no complete
member, only its first member pulls from them, and it keeps that task until it is replaced or dead. No server joins with an ousted copy beside a
member that may be alive. So the second member only ever holds what the first does. An owner that opens the shard after a crash reads
nothing until both are complete.

**Test.** `ReturnedCopies*` in the simulator. 5,000 seeds of its random test pass, and the suite runs 60.

**Cost.** In such a shard, a failed member can be replaced only by a server that has no copy of it, and a silent first member holds
up the repair until then. A program of 0.3 takes the marked copies for rolled back, and does not wait.

**Tried and failed.** Passing over a first member that was forgotten failed in 5 of 5,000 seeds, since it can still return. Applying
the rule to every lost shard would have stalled a pool of three to which one of two forgotten servers returns.
