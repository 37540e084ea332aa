# An owner that outlived `close()` leaked in silence

**Found by** a model-run reading of the manual, and then shown on 0.6.0.

**How it showed.** A `main` that ended with `heap.close()` while a `UniquePtr` was in scope left its object in the pool at every run, and exited with 0.

**Cause.** An owner frees nothing once its opening has ended, and nothing knew that it was still there.

**Fix.** Each opening counts the claims of its pointers and unstored fields. If any is left, `close()` closes and then throws `Error`, as it does for a free that failed.
An owner from `share()` is in no stored count, so it is left out, unless it has become the last.

**Test.** `InheritedClaimsTest.AClose*`. In the program simulator, any such report with no thread at work fails the seed, which checks the count.

**Cost.** A spin lock when an owner begins or ends, and none when it moves. A program that leaked so now gets an exception.

**Rejected on paper.** Freeing those objects at the close needs a list of every owner, and would destroy what the manual lets a program adopt after it reopens the heap.
Reporting when the owner ends would also blame one whose object has been adopted, or whose heap was taken over. A handover and an `exit` still leave such objects unreported, as a crash does.
