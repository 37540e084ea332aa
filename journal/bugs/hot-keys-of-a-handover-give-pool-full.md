# Hot keys of a handover give pool full

**Found by** an independent, model-run test of the core.

**How it showed.** At 80% of a quota, a handover's hot keys take the rest, and the owner's puts throw `PoolFull` until it ends.

**Cause:** `write_hot_keys` stops only at `PoolFull`, and nothing gives the hints up for a real write (src/runtime/api/hot_keys.cpp, `write_ended_pages`).

**Fix.** When the pool refuses any write of the heap, the hot keys are forgotten (`HintRoom`). A write of the program's waits up to 5 s for that, and tries again.

**Test.** `Handover.HotKeysGiveTheirRoomToTheOwnersWrites`, which failed before. In the script, no put then threw.

**Cost.** Where only some of the keys fit, the next owner now gets none. Another heap's write, or a group's journal, still does not displace them.

**Tried and failed.** Nothing.
