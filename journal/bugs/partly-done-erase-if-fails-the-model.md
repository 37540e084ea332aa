# A partly done `erase_if` failed the program simulator

**Found by** an independent, model-run batch of the program simulator on 0.5.0, in seeds `55003108`, `53007075 --disks`, `54002913 --mix loop` and `52006397 --handovers`.

**How it showed.** An `erase_if` threw in an outage, and its entry was gone all the same.

**Cause.** The library was right. The call had erased the entry, failed to fetch a later page, and said so with `OutcomeUnknown`, which is now `PartlyDone`. The model took every error to mean that nothing had changed.

**Fix.** The model takes `PartlyDone::steps()` as the call's answer, so the count must be exact. Any other error must still change nothing, and either needs a fault in force. The manual's table lists the call.

**Test.** The `erase_if` step of every map in the simulator. Three of the four seeds [replay on 0.5.0](farheap-program-sim.md).
