# Self join sees an append on one side only

**Found by** an independent, model-run test of the library's calls.

**How it showed.** Beside appends, a left self-join had rows that did not match themselves.

**Cause.** Each side took its own snapshot.

**Fix.** Two sides of one frame or vector share the left one's.

**Test.** `OneStateTest.BothSidesOfASelfJoinHaveTheSameRows`.

**Cost.** None.

**Tried and failed.** Nothing.
