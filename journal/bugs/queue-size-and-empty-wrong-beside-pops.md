# A queue of two or three seemed empty, or to have thousands

**Found by** an independent, model-run follow-up of suspected bugs.

**How it showed.** Beside pushes and pops, `size()` and `empty()` were wrong, and `front()` threw.

**Cause.** The two ends were read at different times, as were the front and its element.

**Fix.** Moves of the front are counted, and a reader of both ends checks that there was none. For `front()`, see
[queue-back-gives-wrong-element](queue-back-gives-wrong-element.md).

A container that is not constant gives a stand-in, which is read a moment later. If its element has gone by then, a
stand-in that is still a temporary looks again. One that was kept never gives another element.

**Test.** `SequenceRaceTest.AQueueThatIsNeverEmptyNeverSeemsSo` and `CallPairsTest.*`.

**Cost.** Three more loads in `size()`, from the same cache line.

**Tried and failed.** Nothing.
