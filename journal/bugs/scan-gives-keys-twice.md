# A scan gives some keys twice

**Found by** seed 1500019303 of `farheap-sim --disks --absences`, built with GCC 12, on 00a6e843. It fails in the same way on f4c80f74 and bfefbbc6. It was never seen on a real pool.

**How it shows.** The owner scans one shard page by page. Six servers meanwhile lose power, fall silent or are asked to stop, the shard changes servers, and key 7 is corrupted on one.
At 6.473 s a page brings five keys that the scan has already had: 15, 35, 55, 11 and 63. The run has no other violation. A debugger shows that it is a `Scan`'s reply, and not an agent's.

**Cause,** traced in the seed by an independent, model-run test. A filling member [took one pull's page for another's](disk-that-fails-in-a-stop-makes-servers-drop-flushed-writes.md), and so ended the scan's page at an earlier cursor. The corrupt key played no part. Our first guess, that a stray moves the cursor back, was wrong.

**Fix.** [Pages are matched by ID](../paired-replies.md). A program also refuses a page whose keys lie outside its cursors, and asks the other copy.

**Test.** `PairedReplies.APageThatEndsBeforeItsStartIsNotTaken`, `AScansPageWithKeysBeyondItsCursorIsAskedOfTheOtherCopy` and `AnAgentsPageThatDoesNotAdvanceIsAskedOfTheOtherCopy`. The seed passes, though the fix also changes its course.

**Cost.** A scan of keys alone now hashes each key.
