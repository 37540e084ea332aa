# Local read waits behind another readers miss

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A loop over `*map.find(k)` misses, and a writer waits for it. All readers of that local value wait out the outage.

**Cause,** from reading. A waiting writer holds off new readers for as long as it waits (src/runtime/heap/space_pin.cpp:53-55, 279-296). Only docs/internals/architecture.md:84 says so.

**Fix.** None yet. One to try: Let readers pass after a few ms, or write to a new copy.

**Test.** `tests/known_bugs/local-read-waits-behind-another-readers-miss`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
