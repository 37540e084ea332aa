# The bug scripts after the rules of 0.7

A model that wrote none of the rules ran the scripts of 0.6.0's losses and wrong answers, and those of earlier bugs in the code that the rules replaced.
**Of 86 scripts, 84 hold. The other two show listed [limits](../docs/limits.md).** None shows a new loss or wrong answer.

## Method

The commit was "Record the fresh seeds that fail", built with Clang 19 at `-O1`. Each script ran on the installed programs, in namespaces of its own, with its programs built by GCC 12 at `-O1`.
Each final form ran once. The controls of 33 ran too, and held: all of the first table's, and 13 of the second's.

Every new pool gets one `farheap pool init`. Other ports are in the tables. No port was run on 0.6.0, so none is shown to catch its bug still.

## The cases that 0.6.0 had, or did not list

| Script | Port | Result |
|---|---|---|
| `handover-replaces-a-paused-owner` | | Holds: `HeapInUse` |
| `migration-that-pops-loses-elements` | | Holds: the pop throws |
| `lossy-export-exits-zero` | | Holds: status 3, naming `--accept-loss` |
| `stop-leaves-one-copy` | | Holds: the server stays |
| `copy-of-a-shared-field-keeps-nothing` | | Holds: the object lives |
| `hash-key-that-follows-a-setting-is-missed` | | Holds: `TypeMismatch` |
| `write-csv-changes-text-for-other-readers` | | Holds: refused, naming `guard_formulas` |
| `integer-loses-digits-beside-floats` | | Holds: refused |
| `owner-that-outlives-close-leaks` | | Holds: `close()` throws. The object still waits for `collect`. |
| `csv-odd-first-row-becomes-the-header` | | Holds: refused |
| `csv-backslash-quotes-are-misread` | | Holds: refused, naming `quotes` |
| `csv-nanosecond-times-are-text-with-no-note` | | Holds: text, with a note |
| `csv-refuses-what-pandas-writes` | | Holds: all five forms load |
| `closed-heap-keeps-its-temporaries` | | Holds: 34 KiB are left |
| `free-before-erase-dangles-after-a-crash` | | Holds: none dangles in six crashes |
| `pointer-into-another-heap-dangles-after-a-crash` | | Holds: none of 100 dangles |
| `logout-revives-first-start-mark` | The mark is gone, so it empties all of shared memory. It ends with `pool recover` and a read. | Holds: `Unavailable`, and then every key |
| `first-start-mark-outlives-a-pool-on-a-copy` | It ends with `pool recover` and a read. | The same |
| `reference-outlasts-a-temporary` | The view that a transform hides no longer compiles, and is left out. | **Limit:** the other three views dangle |
| `distant-time-overflows-a-timestamp` | | **Limit:** it overflows |

## Earlier bugs in the code that the rules replaced

All of these hold.

| Subject | Scripts | Port |
|---|---|---|
| Silent owners | `take-over-with-a-short-timeout-never-opens`, `remove-deletes-live-heap-after-leader-hangs`, `handover-hides-lost-writes-and-exits-zero` | |
| | `job-in-hand-at-takeover-frees-flushed-payload`, `unseen-fenced-error-lets-process-exit-zero` | `heap release`, since a plain open no longer takes the heap |
| etcd in doubt | `remove-deletes-live-heap-on-old-etcd` | |
| | `empty-etcd-makes-a-second-heap`, `removed-heap-returns-as-data-lost`, `upgrade-all-skips-heaps-after-etcd-is-lost` | `pool recover`. The first must then read every key. |
| Another pool | `wrong-pool-takes-heaps-from-disks`, `wrong-etcd-prefix-deletes-another-pools-heaps`, `recycled-servers-delete-every-heap`, `server-from-another-pool-stops-this-one` | |
| Sparing copies | `last-whole-copy-is-emptied-after-its-heir-has-died`, `copy-that-a-mend-waits-for-is-erased-to-make-way`, `whole-ousted-copy-is-not-used`, `paused-copy-that-cannot-roll-back-is-lost`, `two-deaths-in-a-move-lose-the-leavers-copy`, `old-tail-of-a-catching-up-server-overwrites-flushed-values`, `open-of-a-lost-shard-saves-old-values-over-newer-ones` | |
| Stopping | `stopping-server-leaves-with-the-last-sound-copy`, `server-with-a-failed-disk-never-stops` | |
| Corruption | `corrupt-key-reads-as-absent`, `move-copies-a-corrupt-value-and-drops-the-sound-one`, `repair-beside-a-returned-server-drops-the-sound-copy` | |
| Racks | `large-shards-do-not-fit-after-a-racks-loss`, `repair-beside-avoided-servers-puts-both-copies-in-one-rack` | |
| | `repair-puts-both-copies-in-one-rack-and-says-healthy` | Its 34 MiB are past the limit for two racks, so it fills the pool until `PoolFull`. |
| Old and damaged disks | `accept-loss-passes-a-disk-that-is-known-to-be-old`, `damaged-end-of-a-log-passes-for-a-torn-write`, `damaged-disk-that-lost-a-heaps-record-passes-for-empty`, `lost-copy-passes-for-empty-after-many-removals`, `restart-beside-a-damaged-disk-saves-old-values-over-flushed-ones`, `passing-read-error-rolls-disks-back`, `two-servers-with-one-disk-take-turns-and-serve-stale-values` | |
| Lost shards | `group-torn-after-journal-shard-lost` | |
| | `export-refuses-heap-with-a-lost-shard` | `--accept-loss` |
| Owning fields | `moved-field-is-not-null`, `move-out-of-owned-frees-what-it-owns`, `front-then-pop-frees-what-it-owns`, `worn-field-is-stored-twice-and-frees-a-held-object`, `update-chunks-dangles-beside-pop` | |
| `collect` | `collect-frees-object-that-another-heap-owns`, `collect-frees-objects-behind-a-codec-it-only-reads`, `collect-frees-objects-behind-a-derived-codec` | `kNoPointersElsewhere`. It refuses all three even so. |
| Keys and references | `ordered-map-misses-keys-after-order-changes`, `map-entry-reference-changes-on-increment` | |
| | `guard-across-co-await-crashes-or-changes` | `share()`, as for 0.6.0 |
| Reading CSV | `csv-skips-rows-of-nulls`, `csv-without-header-loses-its-first-row`, `csv-accepts-bytes-that-are-not-utf8`, `csv-decimal-option-turns-phone-numbers-into-integers`, `csv-epoch-format-drops-the-fraction`, `csv-in-windows-1258-loses-its-last-letter`, `csv-other-column-multiplies-numbers-by-1000`, `csv-quotes-elsewhere-turn-text-into-null`, `csv-stream-that-starts-on-1-january-never-loads`, `csv-stream-with-exceptions-never-loads`, `csv-time-range-loads-as-a-zone-offset`, `csv-word-nan-loads-as-null` | |
| Writing CSV | `csv-round-trip-adds-apostrophes`, `csv-round-trip-turns-text-into-numbers`, `csv-null-rows-read-back-as-text`, `csv-padded-null-word-reads-back-as-null`, `write-csv-opens-a-file-to-another-group`, `write-csv-truncates-linked-file` | |

## What the scripts do not show

Most of 0.6.0's listed bugs had a test and no script. So the second table shows that the rules undid none of these earlier fixes, and not that they end those bugs.

No script has these: a plain open beside a cut-off owner, as its subject; two old disks of one shard; a failed `update` that took a vector; a key that 0.3 stored twice; a root of 0.2; an import from another ABI; JSON lines;
the check of cold objects; a failed disk's server with a shard's only copy; a group on two servers; half of a change seen by a coroutine; and a `collect` that fails in a full pool.

## A wrong guess

The first port ran `pool init` once `servers_up` had reached the pool's size, and eleven scripts with disks never started.
A new pool's servers with disks stay `starting` until that command. A script must wait until the status lists them, as the manual says.
