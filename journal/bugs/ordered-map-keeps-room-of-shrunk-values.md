# An ordered map kept the room of values that had shrunk

**Found by** a model-run test of the installed release.

**How it showed.** Jobs of 3,000 B were each overwritten with 4 B. Under 1 MB of entries then filled three servers of 64 MiB.

**Cause.** Only an erasure looked for a merge, so each job kept a leaf of 4 KiB.

**Fix.** A put of a shorter value looks for one by the same rule, in a group or not.

**Test.** `OrderedMapTest.LeavesWhoseValuesShrinkAreMerged`.

**Cost.** A value that keeps changing between large and tiny may split and merge its leaf each time. As after an erasure, a leaf that is not empty
merges only with a local neighbour.

**Tried and failed.** Nothing.
