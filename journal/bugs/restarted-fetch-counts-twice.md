# A fetch that is restarted counts twice

**Found by** a full run of CI. `ServingTest.GivesEachRootsHitsMissesPrefetchesAndBytes` failed under TSan.

**How it showed.** Three prefetches and two other misses gave three prefetches and three misses, and one hit too few. On a crowded machine, 7 of 108 repeats in one process failed so. Only the metrics are wrong.

**Cause.** A read joins a fetch whose thread is held up, and starts it again in another lane. `ContainerStats::misses` counts the pair once, but `Fetcher::deliver` counts both answers, and the second as a demand miss. So `demand_misses` and `prefetches` can add up to more than the misses that they divide. 0.7.0 has the same lines. It was not run.

**Fix. It is open.** The restart should take over the kind and the start of the first fetch, and only the answer that holds the slot should count. `kind` is read and written outside the slot's lock, and the count is on every miss's path, so the change needs a full run of the tests and a measurement.

**Test.** `ServingTest.KnownBugAFetchThatIsRestartedCountsTwice` forces it at `fetch.answered`, in 110 of 110 runs. The test that found it now waits for its prefetches before it reads, and expects the same figures. That takes this race out of it, and fixes nothing. It then passed 101 of 101 runs. Remove that wait with the fix.

**Not traced.** One more of the 108 repeats counted two prefetches and two misses.

**Cost.** None yet.
