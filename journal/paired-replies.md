# Replies are paired by ID, and no skipped write is OK

## The problem

In 0.7.0, one disk that failed in a rolling restart could make the pool [acknowledge and drop writes](bugs/one-disk-that-fails-in-a-rolling-restart-loses-flushed-writes.md): up to 3,197 of 30,000 in independent, model-run tests.
It took three things. A failed disk dropped some answers and later resumed them. A filling member paired pages with pulls by order. And a copy said OK to any write under its watermark, wherever that had come from.
Each is now prevented by itself, because a rolling upgrade leaves one end of a link at 0.7.

## Pages

| Option | Verdict |
|---|---|
| Delete read-through | It would end eight cases and about 400 lines. But the manual promises that a replaced server still supplies reads if its twin dies in the repair. Without read-through those reads wait for the whole fill, and time out on a large shard. Rejected, from reading. |
| Repeat the heap, shard, epoch and cursor in each page | It needs a new kind of message, which a source of 0.7 cannot send. Rejected. |
| **Number the pulls, and keep each request** | Sources of 0.7 already repeat the ID. Chosen. |

`PageDecoder::open` takes the request, so no caller can skip the check. The decoder refuses a container or a cursor outside the request, and `PageMerger` a hash outside it. `PageMerger` asserts that the request named the copy that it merges into.
The hash is checked only to its cell: a source may restore a corrupt key while it walks, and that key can lie just outside the range.

A source that has withheld a page sends no more on that link. That protects pullers of 0.7. Closing the link would be quicker, but a coordinator takes a closed link for a sign of death, and the puller hangs up within 3 s anyway.

Programs check scans and agents' pages in the same way, and ask the other copy. Reading for that found two siblings:

- A snapshot's page ended at the hash of a corrupt object's key. Had the key been what changed, the next page would have skipped sound keys. It now ends just after the last sound key. `PairedReplies.AChangedKeyDoesNotMoveASnapshotsCursor` shows it.
- A fill's cursor into the source's list of held or replaced writes counts entries in that process. It now starts again in a new shard epoch. This one was not reproduced.

A digest named only its heap and shard, and goes to every coordinator. So `verify`, or the check before a server leaves, could take one from a walk that began before it asked. A digest now repeats a number from its request.
One from a server of 0.7 has none, and is taken as before. `Digests.OfAnEarlierWalkDoNotVerifyAShard` shows it for `verify`, and the other use has no test of its own. It was never seen on a real pool.

## What a read may pull

A fill can [take back a corrupt write](bugs/read-through-pulls-a-taken-back-corrupt-write-again.md), and a read then pulled it again.

| Option | Verdict |
|---|---|
| Pull nothing once the fill is done | Needed, but not enough: a read can pull the key between the taking back and the fill's end. |
| Remember each version that was taken back | It is more state, and would have to reach the disk. Rejected. |
| Hand a read's damage to the fill | The fill may be done, or on another worker. Rejected. |
| **Merge nothing corrupt for a read** | Chosen, with the first. The read is refused, unless the copy has that version or a newer one. |

## Skipped writes

The first design was a new status, which the owner would accept only for writes that it counted as saved. It needs none.
An owner sends only unsaved writes, and none is saved without this member's answer. So a member's watermark can be past a write only in a frame that a later attempt has overtaken, and the owner ignores the answers to those.
The server can therefore refuse every such write. It says `kBehind`, which programs of 0.7 know: they send again, and after 250 ms report the server, which is then replaced.
It does the same if it holds a later owner's writes, which would supersede this owner's.

A test gives a new member a watermark 1,000 writes ahead. In 0.7.0 it drops every write. Now it confirms none, and the leader replaces it.
An assertion in the owner would have been wrong, since a server of 0.7 can still bring such a watermark.

## The simulator

It had met the mispaired page once in 60,000 seeds, with one heap and one worker. `--disks --failing-stops` was tuned against 0.7.0's servers, with a counter on each read-through:

| Try | Seeds | Read-throughs on an idle link | Wrong answers |
|---|---:|---:|---:|
| Two more heaps, and a disk that hangs for up to 1.5 s near a stop | 40 | 27 | 0, also in 150 seeds |
| The second server is asked to stop only once its twin has left | 100 | 107 | 0 |
| Programs close cleanly and reopen as the disk hangs. Half of the seeds have few other faults. | 100 | 180 | 0 |
| Three more heaps on 3 or 4 servers, and most hangs last 250 to 550 ms | 160 | 541 | 3 |

With 0.7.0's servers and programs, 17 of seeds 1 to 1,000 then failed, first seed 14. With the fixes, none of 2,000 fresh seeds did: 1,000 from 4100000000, and 1,000 from 4110000000 with `--absences --clones`. All were built with Clang.

The first guess, that more faults would find it sooner, was wrong: a pool that is mostly down reads through nothing. A program reads through only if it need not level, and only until the leader calls the disk stalled.

## Costs

A section of writes costs three more comparisons. A pulled object costs a comparison of its container and hash. A scan of keys alone hashes each key. None was measured.
