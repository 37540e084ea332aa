# What left the manual, and where it went

The manual had grown to twice what a newcomer would read. A model that tried 0.6.0 as a new user needed only the tutorial, concepts, porting and layout pages for its port. It found the reference hard to read, and most figures out of date. Shorter sentences had been tried, and had made the pages harder. So this time whole subjects went.

| Part | Before, by `wc -w` | After |
|---|---|---|
| Internals | 43546 | 14900 |
| Reference | 22527 | 15504 |
| Operating | 12718 | 8727 |
| Guides | 6038 | 5324 |
| Performance | 3570 | 1006 |
| All | 93639 | 51032 |

`wc` counts tables' bars and other signs. Without them, about 46227 words are left.

| Subject | Where it is now |
|---|---|
| Inner rules and their reasons | [The runtime](mechanisms/runtime.md), [data protocol](mechanisms/data-protocol.md), [server](mechanisms/server.md), [coordinator](mechanisms/coordinator.md), [catching up](mechanisms/catching-up.md), [restarts](mechanisms/restarts.md), [keys and links](mechanisms/security.md) |
| Thresholds inside single calls, and details of commands' output | [Calls](mechanisms/calls.md) |
| How each benchmark and checker works | [Benchmarks](methods/benchmarks.md), [chaos](methods/chaos.md), [the pool's simulator](methods/simulator.md), [the program simulator](methods/program-simulator.md), [CI](methods/ci.md) |
| Which test checks which promise | [Promises](methods/promises.md), [hazards](methods/hazards.md) |
| Older figures | [The main job](figures/main-job.md), [calls](figures/calls.md), [the pool](figures/pool.md), [features](figures/features.md), [sizing](figures/sizing.md) |
| Tables of calls, options and errors that repeated a header | The header, to which the page links |
| Commands' options and nodes' settings | `--help` |
| The list of metrics | Each series' `HELP` line |
| Promises that *Failures in detail* repeated | `docs/promises.md` |

The text in those entries was moved as it stood, and is not kept up to date. So the project has hardly fewer words: what changed is how many a newcomer must read, and how many each change must keep true.

## What stayed, and why the goal was missed

The goal was 45,000 by `wc`. Stored and wire formats take about 9,500, and stayed whole, as did the promises and upgrade steps. The pages on owning pointers, stored types, exits and operations hardly changed, since most of their rules are written nowhere else. The next cut is to move single calls' rare cases from the reference into the headers' comments. That was put off because it rebuilds nearly everything.

## The installed manual

Its links were written for the source tree. Installing the journal and tests too would have mended them, but put a thousand files into the package. Instead `cmake/relink_manual.cmake` points each link at the installed file, or replaces it with the file's name in the source. The same check as the repository's then runs on the installation.
