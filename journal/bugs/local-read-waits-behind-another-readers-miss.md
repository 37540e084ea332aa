# Local read waits behind another readers miss

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A loop over `*map.find(k)` misses, and a writer waits for it. All readers of that local value wait out the outage.

**Cause,** from reading. A waiting writer holds off new readers for as long as it waits (src/runtime/heap/space_pin.cpp:53-55, 279-296). Only docs/internals/architecture.md:84 says so.

**Fix.** A holder of read pins is listed while it waits for the pool (`StalledReaders`). A writer that finds its object held by one for 100 ms stops holding off readers, until that wait ends.

**Test.** `WaitingWrite.OfAnyKindLeavesEveryLocalObjectReadable`, which freezes the pool beside nine kinds of waiting call.

**Cost.** Readers can still wait about 160 ms. A miss under a read guard takes a lock of the process twice. Not measured.

**Tried and failed.** Letting every reader pass after a few ms was weighed. Guards that overlap would starve the writer.
