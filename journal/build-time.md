# Fitting every check on two cores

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

The whole of `.ci/run` has not been timed on two cores. Adding up its stages suggests 70 to 90 minutes.
