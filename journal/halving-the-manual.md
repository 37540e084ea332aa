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

## The second cut

Release 0.7's features took the manual back to 54,743 words by `wc`, and the goal was 50,000 with them in it. A model read all of it as a newcomer would, beside the headers' comments, and looked for what was said twice.

| Part | Before | After |
|---|---|---|
| Internals | 15729 | 13873 |
| Reference | 15877 | 13403 |
| Operating | 9469 | 8463 |
| Guides | 7141 | 6732 |
| All | 54743 | 49037 |

| What went | Where it is |
|---|---|
| The lists of control and data messages | The protocol's headers. The tables are in [coordinator](mechanisms/coordinator.md#messages) and [data protocol](mechanisms/data-protocol.md#messages). |
| What each alert means | Its summary in `alerts.yml`. The manual keeps what to do. |
| Rows of *Failures in detail* that were said elsewhere | The promises, the limits and the page on operations |
| Statements that do not compile, and mistakes with views, in three places each | The porting guide and the limits |
| Errors, a visitor's rules and a loop's endings | Their headers |
| Rare cases of sorts, swaps, caches, frees, exits, clones and `heap get` | [Calls](mechanisms/calls.md). The manual keeps the rule that covers them. |
| How damaged files are judged, why a leader doubts etcd, and each reason why a server may not stop | [Restarts](mechanisms/restarts.md#damaged-files) and [coordinator](mechanisms/coordinator.md). Nodes also log their reasons. |
| Python's table of times | [Python](python.md#against-c-as-released) |

About 4,800 words moved to the journal, so again the project has hardly fewer. The rare cases in the sixth row belong in the headers, where a change would have to keep them true. They are not there yet, for the same reason as before. The stored formats, the operators' JSON calls and the table of folders stayed, since nothing else states them.

The reading also found these faults:

- The page of alternatives still said that no other language has a binding, that all data is in RAM twice, and that a query reads every row.
- No page said how to replace a server. The steps lay in three places.
- The concepts said that only one process can open a heap, with no word of published ones.
- A "version" was a release, a published heap or a write's number, and a "copy" was a shard's or a clone. Releases and clones now have their own names. "Twin", "segment", "mark" and "keeper" still have two meanings or more in the internals, as they do in the code.

## The third cut

After [its trial](newcomers-trial.md), a model read the whole manual again as an editor. The earlier cuts had left passages that had to be read twice: table cells of five sentences, and paragraphs that were lists of exceptions. Writing those out, and mending the trial's stumbles, took more words. So more subjects went, and the count fell from 49,409 to about 49,000.

| What was hard to read | What it is now |
|---|---|
| Lost, damaged and old disks under one heading; stopping a whole pool in two places | A section for each |
| `heap accept-loss`, `server drain`, `server forget` and the status's words, in table cells | Paragraphs and lists |
| What a migration forbids, pointers between heaps, a query's room, and exports with lost shards | The same |
| Notes on releases 0.2 to 0.6, among the rules of a dozen pages | The steps are on the page about upgrading. The formats' numbers are in the heap's format. |

| What went | Where it is |
|---|---|
| Each operator's call, with its JSON | [The coordinator](mechanisms/coordinator.md#operators-calls) |
| About thirty rare cases of single calls and commands | [Rare cases](mechanisms/rare-cases.md). The manual keeps the rule that covers them. |
| Second statements of a figure | Links to the first |

Four words had two meanings or more.

| Word | In the manual it now means only | Its other senses are now |
|---|---|---|
| Twin | A shard's other copy | A *spare*, of a journal's piece or an undo copy's block |
| Segment | A piece of local memory | A *log file*, and a *stretch* of a cache's line |
| Mark | The record that an object's owners are changing | A *sync file*, and a *mirror list* |
| Keeper | Nothing | An owner that *keeps mirrors* |

"Journal" had two as well, so the manual calls this one the *design journal*. In the code, only local names changed: the journal's spares, a frame's `row_hold`, and the supervisor of `cluster up`. The others are in a public header, in stored keys and file names, or all over the runtime and the protocol. [The page of terms](../docs/internals/terms.md) lists them.

## The installed manual

Its links were written for the source tree. Installing the journal and tests too would have mended them, but put a thousand files into the package. Instead `cmake/relink_manual.cmake` points each link at the installed file, or replaces it with the file's name in the source. The same check as the repository's then runs on the installation.
