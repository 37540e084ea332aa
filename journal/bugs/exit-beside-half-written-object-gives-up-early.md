# An exit beside a half-written object gave up while saves went on

**Found by** a model's audit of the flushes that have no caller to repeat them.

**How it showed.** A program exits in the midst of a change that cannot be undone, with more unsaved than its link carries in
one timeout. The status is 74 for that one object, but thousands of others are lost too.

**Cause.** The flush that goes around guards had a fixed deadline. So had the one in `~Heap` under a guard.

**Fix.** Both wait for as long as the pool keeps saving, like every other flush.

**Test.** `Exit.BesideAHalfWrittenObjectSavesAllElseHoweverLongThatTakes`.

**Cost.** None.

**Tried and failed.** Nothing.
