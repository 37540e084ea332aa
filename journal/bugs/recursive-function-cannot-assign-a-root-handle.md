# A recursive function cannot assign a root's handle

**Found by** an independent, model-run test of the [refusal of one argument over another](one-argument-replaces-another-root.md). No release had it.

**How it showed.** A function took a handle by value, assigned the result of `root()` to it, and called itself with another such result. The inner assignment threw `UsageError`.

**Cause.** `is_only_a_handle` assumes that a function has one expression under way. A recursive one has more.

**Fix.** None. A frame's address would tell the calls apart, but not once one is inlined. The refusal stays, since the old bug was silent. Assign `{}` first.

**Test.** `HandlesTest.KnownBugARecursiveFunctionCannotChangeItsHandle`, which is expected to fail.

**Tried and failed.** `__builtin_frame_address(0)` as a default argument told the calls apart with Clang 19, and with GCC up to `-O2`. At `-O3`, GCC 12 and the newest GCC inlined the recursion,
so a program would pass its tests and throw in its release build. A `__builtin_alloca(0)` beside it, to stop the inlining, did not help with GCC 12.
