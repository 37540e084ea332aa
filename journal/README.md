# The design journal

Each entry is one decision: the problem, the options with their numbers, what failed, and why one was chosen. Figures are those of the entry's time.
[The manual](../docs/README.md) describes the present. [bugs/](bugs/) has a file for each bug, named after what went wrong. Patches and probes are linked from their entries.

## What to measure

| Decision | Entry |
|---|---|
| Which limit of earlier far-memory systems must we avoid? | [aifm](aifm.md) |
| Which one job judges every design? | [main-job](main-job.md) |
| What makes the benchmark as strict as its claims? | [benchmarks](benchmarks.md) |
| What is the baseline? | [first-working](first-working.md), with [its chart](latency-0.2.svg) |
| How did the secondary figures change in 0.3, and the main job's during 0.5? | [remeasuring](remeasuring.md) |
| What did the fixes of 0.4 cost? | [cost-of-the-fixes](cost-of-the-fixes.md) |
| What did those of 0.6 cost? | [cost-of-the-fixes-0.6](cost-of-the-fixes-0.6.md) |
| What did the rules of 0.7 cost? | [cost-of-the-fixes-0.7](cost-of-the-fixes-0.7.md) |
| What did the first fixes after 0.7 cost? | [cost-of-the-fixes-0.8](cost-of-the-fixes-0.8.md) |
| Where does the main job's time go? | [where-the-time-goes](where-the-time-goes.md) |
| Which goals did the speed work of 0.8 reach? | [speed-0.8](speed-0.8.md) |
| Where were newcomers' programs slow? | [ordinary-programs](ordinary-programs.md) |
| What breaks at billions of objects? | [real-size](real-size.md) |
| What breaks at 4,000 heaps? | [fleet](fleet.md) |
| Do 300 programs on 80 servers outlast a lost rack and a power cut, and 1,000 readers theirs? | [customers-fleet](customers-fleet.md) |
| How fast is one large server repaired, drained and restarted? | [one-large-server](one-large-server.md) |

## Local memory and threads

| Decision | Entry |
|---|---|
| How are local objects laid out and evicted? | [local-memory](local-memory.md) |
| What must an access cost, and what could go? | [access-path](access-path.md) |
| How does a process stay inside its memory limit? | [budget](budget.md) |
| What happens when many threads want a few keys? | [hot-keys](hot-keys.md) |
| Which costs grew with threads and heaps? | [many-threads-and-heaps](many-threads-and-heaps.md) |
| Where does the runtime's core end? | [core-interface](core-interface.md) |
| Should work travel to the core that has its object? | [pipelines](pipelines.md) |
| Where is a key's order kept, and in what order should a poll work? | [key-order](key-order.md) |
| What does a hit cost, and what made it cheaper? | [lean-hits](lean-hits.md) |
| How does an event loop sleep, and what does a deadline do? | [event-loops](event-loops.md) |
| Who evicts when every core is busy? | [partitioned-memory](partitioned-memory.md) |
| How cheap can an object that is wanted once be? | [one-hit-objects](one-hit-objects.md) |
| Where does the cap go, and what would more of it buy? | [denser-cache](denser-cache.md) |
| How does a program show why it is slow, and what another budget would do? | [insight](insight.md) |
| Who does background work, and what makes a query late? | [upkeep](upkeep.md) |
| Which queries are late at 12 million a second, and why? | [late-queries](late-queries.md) |
| What does a keeper's turn cost, and which orders of it lost? | [turns](turns.md) |
| Which bad seconds did the program cause itself? | [leaving-pages-alone](leaving-pages-alone.md) |
| How much of a query thread's time may upkeep have? | [upkeep-share](upkeep-share.md) |
| What grew with idle containers, a smaller cache, or many queries at once? | [no-cliffs](no-cliffs.md) |
| What do a dead server, a repair and a disk's threads cost the slowest queries? | [failure-at-peak](failure-at-peak.md) |
| Does a query that needs fewer cores meet fewer stops? | [shared-stops](shared-stops.md) |
| Which server does a keeper get when one holds little? | [uneven-deals](uneven-deals.md) |
| Why did a flush stop beside a paused server? | [flush-beside-a-pause](flush-beside-a-pause.md) |
| What did the reworked core gain, all together? | [faster-core-0.7](faster-core-0.7.md) |

## Misses

| Decision | Entry |
|---|---|
| How do misses share packets, with no thread sleeping? | [misses](misses.md) |
| Why were sleeping tasks slower at the customer's rate? | [batches-gather](batches-gather.md) |
| Where does a miss wait? | [miss-latency](miss-latency.md) |
| Whose socket does a read use? | [kept-lanes](kept-lanes.md) |
| How does a pipeline's miss avoid shared state? | [own-fetches](own-fetches.md) |
| How many servers should a program ask? | [read-requests](read-requests.md) |
| What does a request cost call by call, and would io_uring help? | [cost-of-a-request](cost-of-a-request.md) |
| Why do two cores miss the budget at 2 M/s? | [two-cores](two-cores.md) |
| Why are tasks no faster, and which lanes earn their keep? | [task-misses](task-misses.md) |
| Where do the slowest misses wait? | [slowest-misses](slowest-misses.md) |
| How is a scan noticed with no hints? | [prefetching](prefetching.md) |
| How can a chain of pointers cost one round trip? | [following-pointers](following-pointers.md) |
| How can a chain that was made apart cost one round trip? | [servers-follow-pointers](servers-follow-pointers.md) |
| What if a path loses datagrams? | [bad-paths](bad-paths.md) |
| What keeps a large value moving on a path that loses packets? | [lossy-paths](lossy-paths.md) |
| How are retries kept from feeding an overload? | [overload](overload.md) |
| When may a value from the pool be used? | [one-test-of-freshness](one-test-of-freshness.md) |

## Saving

| Decision | Entry |
|---|---|
| In what order are changes saved, so that a crash is safe? | [write-back](write-back.md) |
| What does a write-back cost from end to end? | [write-path](write-path.md) |
| What was worth building to make sending cheaper? | [cost-of-sending](cost-of-sending.md) |
| How is a flush asked for, and when is it paced? | [one-flush](one-flush.md) |
| What limits write-heavy traffic? | [cleaning-ahead](cleaning-ahead.md) |
| Who flushes when every core is busy? | [partitioned-saving](partitioned-saving.md) |
| Who runs the connections? | [stream-roles](stream-roles.md) |
| What if the pool is slower than the writes? | [pacing](pacing.md) |
| Who waits behind a write that waits? | [waiting-writes](waiting-writes.md) |
| How does a full pool fail the write, and not the save? | [credit](credit.md) |
| May any write go without credit? | [paid-writes](paid-writes.md) |
| How do several writes survive a crash together? | [atomic-groups](atomic-groups.md) |
| What if a part of a group may be lost? | [groups-in-doubt](groups-in-doubt.md) |
| How is a large container cleared at once? | [dropping](dropping.md) |
| How do a handover, a close and an exit keep exactly the calls that returned? | [one-gate](one-gate.md) |
| Who hears of a failure that nobody waits for? | [unseen-failures](unseen-failures.md) |
| Why did saving wait for lines that it had prefetched? | [dropped-prefetches](dropped-prefetches.md) |

## The API and containers

| Decision | Entry |
|---|---|
| How do iterators work without holding a guard? | [iterators](iterators.md) |
| How do their copies avoid hiding or undoing a write? | [private-copies](private-copies.md) |
| What does `auto x = v[i]` mean? | [named-elements](named-elements.md) |
| What may an unnamed guard or element give out? | [temporaries](temporaries.md) |
| Which calls of the standard maps can be offered? | [standard-calls](standard-calls.md) |
| May a guard cross a `co_await`? | [travelling-guards](travelling-guards.md) |
| Can a long run of frees wait for its pointers as bits? | [deferred-frees](deferred-frees.md) |
| When is an object freed while write guards keep overlapping? | [frees-among-guards](frees-among-guards.md) |
| What happens at a fork, a takeover or an exit? | [life-cycle](life-cycle.md) |
| How does a new process take a heap from a running one? | [handover](handover.md) |
| What may an owner that is cut off read? | [cut-off-owners](cut-off-owners.md) |
| When may a silent owner be replaced? | [silent-owners](silent-owners.md) |
| How does a root notice a changed type? | [stored-types](stored-types.md) |
| What about types whose insides cannot be seen? | [seen-or-vouched-for](seen-or-vouched-for.md) |
| What if a key's `==` disagrees with its bytes? | [equality-of-keys](equality-of-keys.md) |
| Which copy of a field owns the object? | [owning-fields](owning-fields.md) |
| What keeps a copied field's object alive? | [fields-keep-their-objects](fields-keep-their-objects.md) |
| How does a read that takes no pin name its objects in time? | [copies-are-named-in-time](copies-are-named-in-time.md) |
| How is what a crash leaks freed? | [collecting](collecting.md) |
| What do `collect`, old roots and migrations refuse? | [maintenance-never-guesses](maintenance-never-guesses.md) |
| In what order are plain pointers and their objects saved? | [plain-pointers](plain-pointers.md) |
| How does a container stay valid at any instant? | [container-crashes](container-crashes.md) |
| How does a B+tree, without a group for each write? | [ordered-map](ordered-map.md) |
| How does a cache choose with no local state? | [cache-policy](cache-policy.md) |
| Which calls moved far more than they needed? | [moving-less](moving-less.md) |
| What can a proxy safely stand for? | [proxies](proxies.md) |
| May a handle pass for a value? | [handles](handles.md) |
| What may an owner free? | [owners-and-openings](owners-and-openings.md) |
| How does an owning field move? | [fields-that-move](fields-that-move.md) |
| Which objects may a failed update free? | [failed-updates-spare-copies](failed-updates-spare-copies.md) |
| How is a swap saved whole? | [whole-swaps](whole-swaps.md) |
| Which caveats can the library not remove? | [what-the-library-cannot-know](what-the-library-cannot-know.md) |
| Which limits stand against an attempt to fix them? | [limits](limits.md) |
| What does a plain read mean in a group's body? | [reads-in-groups](reads-in-groups.md) |
| How does a migration keep writes out? | [a-migration-uses-the-gate](a-migration-uses-the-gate.md) |
| What keeps the objects that a guard shows, or a group has read? | [fields-in-guards-and-groups](fields-in-guards-and-groups.md) |
| What must a layout say of optionals, codecs and the ABI? | [layouts-of-stored-bytes](layouts-of-stored-bytes.md) |
| How does a reader open what an owner would have recovered? | [readers-never-write](readers-never-write.md) |

## Dataframes

| Decision | Entry |
|---|---|
| Row groups, or an object for each column? | [dataframe-layout](dataframe-layout.md) |
| How do filters skip rows? | [dataframe-skipping](dataframe-skipping.md) |
| How do sort, group-by and join run? | [dataframe-operators](dataframe-operators.md) |
| When does a join run? | [dataframe-deferred-joins](dataframe-deferred-joins.md) |
| How do long rows stay within the budget? | [dataframe-long-rows](dataframe-long-rows.md) |
| Are quantiles exact, and how do old rows go? | [dataframe-analytics](dataframe-analytics.md) |
| How does a CSV cell get its type? | [csv-readings](csv-readings.md) |
| How near to RAM can a query on the servers come? | [agents](agents.md) |
| What may decide a CSV cell's value? | [csv-one-column-at-a-time](csv-one-column-at-a-time.md) |
| What does CSV do in doubt, and who parses it? | [csv-doubts](csv-doubts.md) |
| How do DuckDB's and Polars' filters reach the servers? | [python](python.md) |
| How does a query see whole groups? | [queries-beside-groups](queries-beside-groups.md) |
| How does every way out of Python save? | [python-exits](python-exits.md) |
| Which values does Python store, and which does it refuse? | [python-values](python-values.md) |
| Which of an engine's filters may be pushed? | [python-filters](python-filters.md) |
| What makes a call from Python one step? | [python-calls](python-calls.md) |

## Transport and keys

| Decision | Entry |
|---|---|
| How are streams secured? | [streams](streams.md) |
| How are datagrams? | [sealing-datagrams](sealing-datagrams.md) |
| Whose AES-GCM? | [cipher](cipher.md) |
| How does a key change while the pool runs? | [key-rotation](key-rotation.md) |

## Servers

| Decision | Entry |
|---|---|
| How does a server keep objects? | [server-store](server-store.md) |
| How cheap can its write be? | [server-writes](server-writes.md) |
| What is left in the cost of saving? | [cost-of-saving](cost-of-saving.md) |
| What does a read wait for there? | [server-tail](server-tail.md) |
| Which of its steps were too long? | [server-steps](server-steps.md), [long-steps](long-steps.md) |
| How is its memory bounded? | [server-bound](server-bound.md) |
| How does one serve a thousand clients? | [hot-server](hot-server.md) |
| Why do those wait longer than ten? | [many-light-clients](many-light-clients.md) |
| What goes to disk, and when? | [server-disks](server-disks.md) |
| Can second copies live on flash? | [flash](flash.md) |
| How do misses go before a repair on flash? | [misses-before-repair](misses-before-repair.md) |
| How is an old disk known? | [old-disks](old-disks.md) |
| Who checks objects that nobody reads? | [scrubbing](scrubbing.md) |
| What is a copy that a disk cannot show? | [unknown-is-never-empty](unknown-is-never-empty.md) |
| How is a reply paired with its request, and a skipped write refused? | [paired-replies](paired-replies.md) |
| What does a server do about its drive's errors? | [drive-errors](drive-errors.md) |

## Failures and the coordinator

| Decision | Entry |
|---|---|
| Who drives replication? | [replication](replication.md) |
| How is one leader ensured? | [coordinator](coordinator.md) |
| How many servers should a heap use? | [placement](placement.md) |
| How does it stay on few in a full pool? | [width](width.md) |
| What is done about a slow server, or a hot one? | [slow-and-hot-servers](slow-and-hot-servers.md) |
| What if every disk is slow? | [slow-disks](slow-disks.md) |
| What keeps queries going while syncs stall? | [stalled-syncs](stalled-syncs.md) |
| Which states has a copy, and what moves it between them? | [copy-life-cycle](copy-life-cycle.md) |
| What is a replaced copy still good for? | [ousted-copies](ousted-copies.md) |
| When may a copy go? | [no-copy-goes-unless-spared](no-copy-goes-unless-spared.md) |
| When may a server stop? | [stopping](stopping.md) |
| What does a returning server copy? | [catching-up](catching-up.md) |
| How is a disk that may be old trusted? | [restarts-from-disk](restarts-from-disk.md) |
| Does that hold on real machines? | [real-power-loss](real-power-loss.md) |
| How is a restored etcd noticed? | [witnesses](witnesses.md) |
| What does a leader do when it doubts etcd? | [recovery-command](recovery-command.md) |
| How is a new pool told from a lost etcd? | [first-starts](first-starts.md) |
| How does a node tell its pool from another? | [pool-identity](pool-identity.md) |
| How do control messages grow, and how is a peer's release known? | [control-messages](control-messages.md) |
| When may a copy be dropped? | [one-judge-of-copies](one-judge-of-copies.md) |
| Which writes may a new owner save again? | [writes-in-view](writes-in-view.md) |
| What can an operator's word make safe? | [operators-word](operators-word.md) |
| What may a forced recovery infer? | [one-history](one-history.md) |
| What should a repair cost while it can only wait? | [cost-of-waiting-repairs](cost-of-waiting-repairs.md) |
| When may a last copy be emptied? | [last-copies](last-copies.md) |

## Backups and releases

| Decision | Entry |
|---|---|
| How do pointers stay valid in a restored heap? | [backups](backups.md) |
| How do two copies of a heap avoid each other's IDs? | [pointer-ids](pointer-ids.md) |
| How is a heap copied while it serves? | [clones](clones.md) |
| How is a live heap looked into? | [inspection](inspection.md) |
| How do many processes read one heap? | [published-heaps](published-heaps.md) |
| Why are releases up to 0.3 refused? | [old-releases](old-releases.md) |
| What left the manual, and where did it go? | [halving-the-manual](halving-the-manual.md) |
| Can a newcomer port a program and replace a server from the manual alone? | [newcomers-trial](newcomers-trial.md) |
| What does the comparison with other systems rest on? | [alternatives](alternatives.md) |
| What do shared objects, host names and CPU quotas need? | [deployments](deployments.md) |

## Testing

| Decision | Entry |
|---|---|
| How are the promises checked from outside? | [chaos](chaos.md) |
| How are whole programs made repeatable? | [program-simulator](program-simulator.md) |
| Does the code use its libraries as they document? | [dependencies](dependencies.md) |
| How does CI stay short? | [build-time](build-time.md) |
| Which tests were eased before 0.3, and were they right to be? | [eased-tests](eased-tests.md) |
| Which have changed since? | [changed-tests](changed-tests.md) |
| What do fresh seeds show after those rules? | [seeds-after-the-rules](seeds-after-the-rules.md) |
| Why did fresh seeds break stops and snapshots? | [stops-that-seeds-found](stops-that-seeds-found.md) |
| Do the bug scripts hold after those rules? | [scripts-after-the-rules](scripts-after-the-rules.md) |
| Are the tests that the rules of 0.7 changed as strict? | [changed-tests-0.7](changed-tests-0.7.md) |
| And those that the fixes of 0.8 changed? | [changed-tests-0.8](changed-tests-0.8.md) |
| What did independent tests find in those fixes? | [tests-of-the-fixes-0.8](tests-of-the-fixes-0.8.md) |
| How were the checkers made stricter? | [strict-checkers](strict-checkers.md) |
| How were the releases checked? | [0.5](release-check-0.5.md), [0.6](release-check-0.6.md) with [its records](release-check-0.6-records.md) and [scripts](release-check-0.6-scripts.md), [0.7](release-check-0.7.md) with [its records](release-check-0.7-records.md), [program seeds](release-check-0.7-program-seeds.md) |
| What became of each weakness that 0.5.0 admitted? | [verdicts](verdicts.md) |

## Details that left the manual

| Subject | Entries |
|---|---|
| How the library works | [The runtime](mechanisms/runtime.md), [single calls](mechanisms/calls.md), [their rare cases](mechanisms/rare-cases.md) |
| How the pool works | [The data protocol](mechanisms/data-protocol.md), [the server](mechanisms/server.md), [the coordinator](mechanisms/coordinator.md), [catching up](mechanisms/catching-up.md), [restarts](mechanisms/restarts.md), [keys and links](mechanisms/security.md) |
| How it is measured and tested | [Benchmarks](methods/benchmarks.md), [chaos runs](methods/chaos.md), [the pool's simulator](methods/simulator.md), [the program simulator](methods/program-simulator.md), [hazards](methods/hazards.md), [each promise's tests](methods/promises.md), [CI](methods/ci.md) |
| Figures | [Release 0.7.0](figures/release-0.7.md) |
| Older figures | [The main job](figures/main-job.md), [single calls](figures/calls.md), [the pool](figures/pool.md), [features](figures/features.md), [sizing](figures/sizing.md) |
