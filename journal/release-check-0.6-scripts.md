# Closing check of 0.6.0: the bug scripts

An independent, model-run check ran the scripts of the bugs that tests have found, on commit e0157b85. No later commit was run.

## Method

There are 381 scripts: 324 from earlier tests, with all 187 known bugs of 0.5.0, and 57 from the latest. Each ran on the installed programs in
namespaces of its own, about two to a core. Programs were built with GCC 12 at their scripts' own flags, and linked with lld and no debug data.
Cases that need them had 0.4.0 and etcd 3.4.16. Only one control was run.

| Result | Cases |
|---|---|
| Held | 317 |
| Ran out of time under load, and held on free cores | 2 |
| Held as ported | 23 |
| Refused at compile time (any forms that still compile held) | 24 |
| Showed | 13 |
| Still unclear | 0 |
| Not run | 2 |

Of the 13, eight are in that commit's known issues, one rejects a right behaviour, and **four are not listed there**.

## Showed, or not run

| Case | What happened | Verdict |
|---|---|---|
| `cut-off-server-gives-old-values-for-its-clone` | 2,653 old values | **Not listed.** A later commit lists it. |
| `discards-use-up-the-room-kept-for-misses` | A `get_many` took 21.7, 23.3 and 21.0 s in three runs, the last on free cores. The control took 1.9 s. | **Not listed**, and recorded as fixed. A later commit lists it. |
| `just-dead-machine-passes-for-a-paused-owner` | 4 of 4 opens threw `HeapInUse` | **Not listed.** Later commits change that code. |
| `slow-answer-within-a-short-timeout-is-thrown-away` | 15 of 20 misses threw `Unavailable` | **Not listed.** Later commits change that code. |
| `call-agent-waits-for-the-whole-repair` | It threw after 30 s | Listed |
| `free-before-erase-dangles-after-a-crash` | 500 pointers dangle | Listed |
| `group-waits-for-a-server-that-has-none-of-its-keys` | The group was not saved | Listed |
| `recursive-function-cannot-assign-a-root-handle` | `UsageError` | Listed |
| `refused-update-frees-a-field-swapped-with-std-swap` | The `std::swap` form held. The `std::vector` form freed its object. | Listed |
| `rewritten-key-in-an-import-is-lost-to-agents` | `DataLost` for 117 of 500 keys | Listed |
| `static-handle-in-tasks-hangs-thread` | It hung | Listed |
| `transform-to-an-error-code-is-refused` | It does not compile | Listed |
| `hash-map-loop-in-group-throws` | `UsageError` | The script is out of date. The manual and changelog now forbid a loop over a map in a group's body. |
| `dead-server-alert-clears-by-itself` | Not run | It takes over ten minutes |
| `leader-aborts-after-ten-minutes-without-etcd` | Not run | It takes over ten minutes. Its fix comes after this commit. |

## Unclear as written

Each port ran once on this commit, and held. Nobody else has checked the ports.

| Case | First run | Then |
|---|---|---|
| `write-to-small-chunks-outgrows-cap-and-kills` | The write had not ended at the limit of 180 s | Unchanged, on three free cores: held in 44 s. Its peak of 303 MiB resident, with code, leaves no slack under the cap of 300. |
| `crashed-groups-overfill-a-pool-when-reopened` | Its search for the moment to crash used up the 300 s | Unchanged, on two free cores: held in 241 s |
| `repair-puts-both-copies-in-one-rack-and-says-healthy` | Its load is past the new limit for two racks | Filled to that limit |
| `drain-without-room-never-ends` | The same | Filled to that limit. The drain then fits, so its refusal is not tested. |
| `one-large-server-with-no-route-empties-a-rack` | The same | Servers half as large again. The port also held on the one earlier build tried, so it is not shown to catch the bug. |
| `deadline-is-ignored-during-handover` | Its times were right, but errors that it never takes now fail the exit | Exits at once with its verdict. The port shows the bug on 0.5.0. |
| `retry-after-unavailable-applies-steps-twice` | Its final read threw `Unavailable` while the servers were paused | That read is retried. A traced run saw it throw after 0.5 s of its 2 s timeout. |
| `refused-update-frees-what-went-into-a-shared-field` | The pool had room again after its first `PoolFull` | Fills until 20 refusals |
| `dead-machine-passes-for-a-paused-owner` | It waits for rare probes, which Linux 6.15 and later no longer give | The project's version. Older kernels, where it is listed, were not run. |
| `close-beside-running-thread-loses-puts` | It copies a handle | `share()` |
| `guard-across-co-await-crashes-or-changes` | The same | `share()` |
| `late-static-destructor-writes-are-lost` | The same | `share()` |
| `loop-of-ended-thread-leaves-call-half-done` | The same | `share()` |
| `unseen-fenced-error-lets-process-exit-zero` | The same | `share()` |
| `flush-after-failed-rearrange-is-undone` | It writes through iterators | The range that `rearrange` gives |
| `rearrange-loses-flushed-elements-beside-push` | The same | The same |
| `rearrange-throws-but-is-applied` | The same | The same |
| `rearrange-throws-handed-over-but-is-applied` | The same | The same |
| `rearrange-undo-doubles-owner-beside-push` | The same | The same |
| `crash-after-swap-loses-flushed-element` | `v[i].evict()` | `v.evict(i)` |
| `groups-deadlock-on-plain-read` | `p->field` | A named guard, held across the write |
| `large-writes-outgrow-budget-and-kill` | An unnamed guard | A named one |
| `reset-of-a-copy-frees-object-in-private-field` | Its check calls a non-const member on the result of `get` | Named copy. The buggy class is then refused, and it counts as that. |

## Held without testing the bug

| Case | Why | Then |
|---|---|---|
| `write-guard-accepts-a-copied-owning-field` | Its unnamed guard does not compile | Held as ported, with a named guard |
| `element-comparison-ignores-own-operators` | Its `std::sort` does not compile | Held as ported, inside `rearrange` |
| `recipe-for-old-rows-drops-new-ones` | It only saw that the manual has changed | Held as ported, with the new recipe |
| `kill-recipe-restarts-server-that-cannot-stop` | The same | Counted as held. The new recipe needs systemd, and was not run. |

`crash-in-std-sort-loses-flushed-elements` and `std-sort-in-full-pool-drops-an-element` are refused, and also held with the sort inside `rearrange`.
`write-guard-on-local-value-waits-for-pool` held with its 10 MiB. The listed bug takes 17 MiB.

## Rehearsal

There were 181 runs on 83436399, at `-O1` with a precompiled header: 165 held, 11 showed and 5 were unclear. The unclear ones and five that showed are above.
The other six were new finds, and hold on e0157b85. One more run there found why `one-large-server-with-no-route-empties-a-rack` was unclear.
