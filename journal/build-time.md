# The time that builds and checks take

## Joining files

CI builds the project five times and runs clang-tidy over it, and should finish in 90 minutes on a
machine with two cores. The figures here are CPU time on a shared virtual machine (AMD EPYC) that was
heavily loaded, from single runs, so only their ratios mean much.

Small files are pleasant to read and dear to compile. With about 390 of them, each paying again for
the standard library, Abseil and GoogleTest, the checks needed several hours of CPU.

| Step | File by file | Many files as one unit |
|---|---|---|
| clang-tidy, without the static analyzer | over an hour, stopped unfinished | 27 min |
| A build with ASan and UBSan | 38 min | 21 min |

The static analyzer went first: on `src/base` and `src/transport` it doubled the time, and its three
reports were false alarms. A precompiled header was not tried for clang-tidy, whose time goes to
walking the headers' declarations, not to parsing them.

Joining files makes private names clash; about twenty did. `scripts/tidy.py` avoids that by moving a
file that does not compile beside the others into another unit. CMake cannot do the same, so the
sanitizer builds join each folder and the names were changed. Ordinary builds stay file by file, which
keeps rebuilds short and still catches a missing include.

One file must stay out of the units. Tests plant bugs by linking their own `safety_rules.cpp` ahead of
the library's, which works only while that is an object file by itself.

## From 51 minutes to under 20

By 0.4.0, CI took 51 minutes on 32 cores. Its stages ran in turn, and its 2,218 tests ran three times, eight at once. The figures
below are single runs on that machine while other work kept it full. The tests ran seven at once on eight cores, in random order.

| Compiling | CPU minutes |
|---|---|
| GCC 12, file by file | 59 |
| clang-tidy | 52, of which 9 is the trial parse that finds clashing names |
| ASan and UBSan | 32, or 35 with tests in units of 11 files |
| TSan | 19 |
| GCC 16, unoptimized: C++20 file by file, and C++23 in units | 13 and 4 |
| Fuzzers, built and run | 9 and 3 |

| Tests | Their times, added up | CPU | The 41 benchmark tests | The longest |
|---|---|---|---|---|
| GCC 12 | 2,497 s | 1,732 s | 188 s | 32 s |
| ASan | 3,949 s | 3,812 s | 314 s | 57 s |
| TSan | 7,240 s | 7,713 s | 903 s | 140 s |

That is about 440 CPU minutes, so 32 cores need 14. A test keeps one core busy on average, and each had been given four.

**Chosen:** compile everything first, then run the three passes in turn with three jobs for four cores, the longest tests first.
Replaying the measured times in that order gives 370, 185 and 110 s for the passes, and compiling needs about 390 s.
The whole gain is from scheduling. With eight jobs, the passes would take 29 minutes.

| Option | Verdict |
|---|---|
| Compile at idle priority beside the tests | About 2.5 minutes faster by arithmetic. Not chosen: a poller that yields gives its core to a compiler for a whole slice. |
| Seven jobs for eight cores | 80 s faster in the replay. Not chosen: one test in 6,654 failed at that load (below). |
| One CTest over all three builds | It would save only the passes' tails, about 20 s each, and each name would appear three times. |
| Every build at once, each with a job for each core | Not tried: about 200 compilers at once, and the longest units would get a sixth of a core. |
| `PROCESSORS 4` and `PROCESSOR_AFFINITY` for benchmark tests | Built first, and replaced. They use 1.4 cores and held four slots, which would have cost 2.6 minutes. A plain `ctest` also confined each to one core. |
| One lock for all benchmark tests, as before | Under TSan their chain alone is over twice as long as the pass. They now have a lock for each five cores. |
| Larger units for clang-tidy, or no trial parse | At most 20 s of the run. Its longest unit takes three minutes, so the order mattered more. |
| Joining files in the GCC build | It would save about a minute, but that build is the only check for missing includes in tests and programs. |
| ccache in CI | A fresh machine has nothing in it, and no two builds share flags. |

As one unit, `tests/containers` took 316 s to compile under ASan, which alone would have been most of the first phase. In units of 11 files,
the longest takes about 150 s.

The test that failed was `ServerBound.ManySmallMapsAreRefusedWhenThePoolIsFullAndAllThatWereTakenAreSaved`, under TSan. On
loaded cores, 3 of 28 more runs got `PoolFull` at about 1,810 maps instead of 2,530. In the one that was examined, the heap itself held
11.9 MB of credit in a pool that could take 31.5 MB, and 8.7 MB of it on one server, while six shards were moving.
On later code, which settles unused credit without a flush, 30 runs of 30 passed. That this change is why was not shown.

Two cores need about four hours for the whole of `.ci/run`, by the same sums.

For daily work, `make quick` builds in 21 CPU minutes from nothing. Its 2,290 tests took 372 s on eight busy cores, so about 100 s on 32.

## The first whole runs

From a fresh clone, the schedule took 21.5 minutes, with other work on four of the 32 cores: 521 s to compile, then 458, 188 and 123 s for the passes.
That misses the goal of 20. The prediction of 17.6 was made before about 220 new tests, and the whole-program simulator.

## Joining files by default

By 0.6.0 the library and programs had about 600 source files, and a newcomer's `make build` paid for the same headers in each. The unity build became the default.
One build each with GCC 12 at `-O3`, on an idle 32-core virtual machine (AMD EPYC):

| `make build` | CPU minutes | Elapsed |
|---|---|---|
| 0.6.0, file by file | 57.8 | 148 s |
| Each folder as one unit, with the folders split by job | 17.5 | 187 s |

On two cores that should be about 9 minutes in place of 29. On 32 it is slower, since Make starts a target only when those below it are linked, and each ends with its longest unit.
Tests are not in these figures. With them, Clang at `-O1` took 51 CPU minutes on a slower machine (Xeon), half of it for the tests.

| Weighed | Verdict |
|---|---|
| Tests at `-O0` in daily builds | One unit of container tests took 14 s in place of 31. Not chosen: the linker would give the library those slow copies of its inline functions. |
| A pass with `-fsyntax-only` to check includes | By the time of a few units, about 25 CPU minutes. The newest GCC already builds the library file by file, so that is the check. Nothing now checks the includes of the nodes, programs and tests. |
| ThreadSanitizer for the simulators | Dropped. One has a single thread, and the other runs its threads one at a time, so neither can race. Both still run with GCC and under ASan. |
| Dataframes as an archive of their own | Every program would have to name a second library. They are a target of their own, whose objects go into the one archive. |
