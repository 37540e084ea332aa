# A modest flush took the whole schedule of a large one

**Found by** a model-run timing of flushes beside misses. No release had it.

**How it showed.** On eight cores, three plain threads missed 240,000 times a second, while a fourth wrote objects of 256 B and flushed. Each figure is the range of three flushes, in ms.

| Objects | 0.4.0 | Paced | With the first fix | With both |
|---|---|---|---|---|
| 30,000 | 16 | 14 to 16 | 13 to 14 | 13 to 14 |
| 60,000 | 31 to 33 | 59 to 216 | 65 to 70 | 20 to 25 |
| 100,000 | 45 to 50 | 218 to 689 | 104 to 115 | 39 to 43 |
| 400,000 | 166 to 185 | 700 to 702 | 409 to 417 | 142 to 168 |

**Cause.** After 20 ms the barrier's task [kept to the keepers' schedule](../write-path.md#pacing-the-background-threads-flush), which allows each partition 120 µs for 16 objects.
One writer's objects are all in one partition, so 90,000 of them filled the 680 ms. The readers were at most a quarter faster meanwhile.

**Fix.** First, the task allows itself at most 16 µs for 16 objects, over all partitions. Second, it paces a pass only if some thread is busy enough to take turns, as in the runs where pacing gained.

**Test.** `DirtyPassTest.TheTaskDoesNotSpreadAModestPassOverTheWholeSchedule`. The second rule has only the timing above.
