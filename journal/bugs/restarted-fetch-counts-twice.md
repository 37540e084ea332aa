# A fetch that is restarted counts twice

**Found by** a full run of CI. `ServingTest.GivesEachRootsHitsMissesPrefetchesAndBytes` failed under TSan.

**How it showed.** Three prefetches and two other misses gave three prefetches and three misses, and one hit too few. On a crowded machine, 7 of 108 repeats in one process failed so. Only the metrics are wrong.

**Cause.** A read joins a fetch whose thread is held up, and starts it again in another lane. `ContainerStats::misses` counts the pair once, but `Fetcher::deliver` counts both answers, and the second as a demand miss. So `demand_misses` and `prefetches` can add up to more than the misses that they divide. 0.7.0 has the same lines. It was not run.

**Fix.** Under the slot's lock, a restart takes over the first fetch's kind and the time since which the object has been wanted, and marks that fetch. An answer is counted under the same lock, unless it is marked. `started` stays the restart's own, since freshness and timeouts go by it.

One more of the 108 repeats had counted two prefetches and two misses. By reading, that is a second race: until a container has had 4,096 accesses, all threads share one lane of counters, and two that delivered at once could lose an addition. That lane now adds atomically. It was not forced.

**Ruled out.** Counting only the first fetch needs no mark, but its thread is the one that is held up, so the count would come late. Counting only the answer that has the slot would lose the misses that a write overtakes.

**Test.** `ServingTest.AFetchThatIsRestartedCountsOnce` forces it at `fetch.answered`, and fails without the fix. The test that found it no longer waits for its prefetches.

**Cost.** Two stores to the fetch's own line, and two predictable branches, for each miss. It was not measured. A container's first 4,096 accesses pay two locked additions for each miss.
