# How CI runs

These are its stages and the reasons for its settings, as of release 0.7. [The manual](../../docs/internals/development.md) has the commands.

| Command | Does |
|---|---|
| `.ci/run quick` | `format`, `layers` and `make quick` |

`frame_test` compares every query with a row-at-a-time model and with pandas. If `FARHEAP_TEST_DATA`
names a folder, it also uses two sets of files from there that are not part of the project:
`yellow_tripdata_sample_2019-01.csv` (NYC Taxi and Limousine Commission) and `csv-spectrum/`
(maxogden/csv-spectrum).

## CI

| Stage | Checks |
|---|---|
| `test` | `make test` with GCC 12, warnings as errors. `build` only builds it. |
| `asan`, `tsan` | Every test with Clang 19, under ASan with UBSan, and all but the simulators' under TSan. `asan_build` and `tsan_build` only build them. |
| `format` | clang-format 19 |
| `scripts` | flake8, `mypy --strict`, ShellCheck, and every link in the Markdown (`scripts/check_links.py`) |
| `layers` | Every `#include`, against the [table of folders](../../docs/internals/architecture.md#folders) |
| `tidy` | clang-tidy 19 on every source file. `scripts/tidy.py build PATTERN` checks only some. |
| `newest_gcc` | The library and the examples build with conda-forge's newest GCC, in C++20 and C++23. The first goes file by file, and so checks their includes. If `NEWEST_GCC` (by default `/opt/newest-gcc`) has no compiler, it needs `micromamba` to install one there. |
| `install` | Each way of getting the library, outside the checkout and without root, against a real pool; the Debian package and its units |
| `statements` | Each statement of `tests/statements` on far and standard containers, with three compilers. It needs `build` and `newest_gcc`. |
| `known_bugs` | Each [open bug](../../docs/internals/development.md#known-bugs), as an expected failure, on an installed copy of `build` |
| `upgrade` | A pool of 0.7.0 with disks, a clone and an export is upgraded under load, with a server killed midway. `old_build` only builds that release from the history, so a shallow clone skips both, as does a machine that allows no network namespace. |
| `fuzz` | Each fuzzer, for a fixed number of runs from a fixed seed |

A whole run goes on after a stage fails, and never retries a test. It ends with the log of each stage that failed, and each stage's result and time.
All logs stay in `build-logs/`.

`.ci/schedule` shares out the cores of its affinity mask, so that no test of timing competes with a compiler. With fewer than eight, it runs the stages in turn.

| Phase | Cores | Stages, in turn |
|---|---|---|
| 1 | One half | `asan_build`, `fuzz` |
| | The other half | `tsan_build`, `tidy` |
| | All, at idle priority | `build`, `newest_gcc`, `old_build` |
| | All | `layers`, `format`, `scripts` |
| 2 | An eighth, and at least two | `install`, `statements`, `python` |
| | The rest | `tsan`, `asan` |
| 3 | All | `test`, `known_bugs` |
| | All | `upgrade` |

CTest starts the tests with the highest `COST` first, so give one to any that takes over 20 s under a sanitizer. Runs of
`farheap-bench` pin their threads, so they take turns on shares of five cores or more.

## Known bugs

Each of the [known issues](../../README.md#known-issues) has a test, unless its row says otherwise. Some are ordinary tests with `KnownBug` in their
names, which pass only while the bug shows. Each folder of `tests/known_bugs` shows one of the others
on real processes, in network and process namespaces of its own. It holds `case.sh`, which can call
what `pool.sh` defines, and any programs: `NAME.cpp`, or `NAME.cc` if the script builds it itself. The script's top gives the promise and the
cause, with line numbers as in the code in which it was found.

| Result | When | Fails the run |
|---|---|---|
| `expected` | The script exits 1: the bug showed. | No |
| `skipped` | It cannot tell or runs out of time, or it lacks namespaces or a v1 memory cgroup. | No |
| `held` | It exits 0, and has a `# timing` line, which says that the bug may not show every time. | No |
| `FAILED` | It exits 0 and has no such line, or a program does not compile. | Yes |

`# seconds: N` is a case's usual time, which orders the run. `# limit: N` replaces the limit of 180 s. A case with a `# slow` line is only compiled, unless it is named.
A name such as CORE-27 at the top of a case is its finder's label for the promise that it quotes.

| Variable | Effect |
|---|---|
| `CONTROL=1` | Leaves out each trigger. A case that still shows its bug fails the run. |
| `TEST_JOBS` | How many cases run side by side: by default half of the cores, and at least two. |
| `WORK` | A folder in which to keep the programs and logs. |

A bug that needs a simulated pool is a GoogleTest whose name starts with `KnownBug`. `EXPECT_NONFATAL_FAILURE` wraps the
check that the bug breaks. A [limit](../../docs/limits.md) has an ordinary test whose name starts with `Limit`, or a folder that says so.

## The table of statements

`tests/statements/statements.txt` has everyday statements. Each runs on far and standard containers, for seven element types, and must give the same answer or not compile.
Some must compile, and the exceptions have their reasons there. It takes about two core-minutes for each compiler.

```sh
tests/statements/table.py build g++:20 clang++-19:20 /opt/newest-gcc/bin/g++:23
```

## Fuzzing for longer

```sh
.ci/run fuzz
mkdir corpus && build-fuzz/bin/server_fuzzer corpus -dict=tests/fuzz/words.dict -max_total_time=600
```

A new `tests/fuzz/NAME_fuzzer.cpp` that defines `fuzz()` becomes a fuzzer and a test.

## Checks that clang-tidy leaves out

| Check | Why |
|---|---|
| The static analyzer | It doubles the time of a run. |
| `assignment-in-if-condition` | The compilers already warn unless it has parentheses of its own. |
| `inefficient-vector-operation` | It asks for `reserve` in every cold loop. |
| `easily-swappable-parameters` | It flags nearly every function that takes two sizes. |
| `exception-escape` | It flags each `main` and destructor that might allocate. |
| `implicit-widening-of-multiplication-result`, `narrowing-conversions` | They flag constants, and counts from system calls. |
| `reserved-identifier` | It is slow, and the naming check covers most of it. |
| `suspicious-stringview-data-usage` | Views here hold bytes, never C strings. |
| `unchecked-optional-access` | It does not understand `FARHEAP_CHECK` or `ASSERT_TRUE`. |
| `enum-size`, `no-int-to-ptr` | Wire enums give their size anyway, and indexes pack pointers on purpose. |
