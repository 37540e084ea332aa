# Drop of long rows fetches them all

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A drop of 200 MiB of 2 MiB rows fetches 180 MiB.

**Cause.** A drop adds up the dropped text, to keep the header's bound on the frame's size. Servers decline objects of over 1 MiB, so those were fetched.

**Fix.** In a frame with long rows, what the servers decline is left out. The bound is cut to the number of groups times the longest, so the error cannot pile up.

**Test.** `DropRowsTest.FetchesNoneOfTheVeryLongRowsThatItDrops`.

**Cost.** The bound stays too high, so a sort or a join of such a frame may use more partitions. Not measured.

**Tried and failed.** Nothing.
