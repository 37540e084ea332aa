# Groups deadlock on plain read

**Found by** an independent, model-run test of groups and the ordered map.

**How it showed.** Two threads run `group.write(a).cents -= b->fee;` with a and b swapped, and hang for ever, past the
timeout. No guard is held around either group, and docs/guides/groups.md allows plain reads in a body.

**Cause**, with lines as in 0.3.0: the read pin of `b->` lasts to the end of the statement. The group lets go only of
its own pins, and then waits with no deadline (src/runtime/groups/open_group.cpp:278-282), where wait_for_holder would
give way.

**Fix.** A group cannot let go of a read guard in its body. So where it would wait while the body holds one, it unwinds
the body, and starts again as the heap's senior group. A plain read in a body gives way in the same case.

**Test.** `GroupBodyTest.TwoThatEachReadTheOthersObjectPlainlyBothEnd`.

**Cost.** Such a body may run once more.

**Tried and failed.** Nothing.
