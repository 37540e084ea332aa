# A sound disk was taken for an old one

**Found by** the simulator with `--disks --absences`, in two seeds of 4,000.

**How it showed.** A server stopped while a heap was closed or idle, and the heap was written to before its disk was compared. The copy never passed, so the shard was copied whole.
If the other disk had died, `heap accept-loss` called the sound copy old and emptied it, which lost the shard.

**Cause.** There were three.

- Idle record epochs lengthen an ousted span, and could carry it past the shard's epoch. Later writes then seemed to lie within the span.
- A substitute's first watermark was dated before the end of the lengthened span, and so vouched for too little.
- A new owner's first watermark names no write, so a copy that left before it could never reach it.

**Fix.** A record with an owner starts a new shard epoch if a disk's span has passed the old one. A watermark that is sent again takes the later date.
The complete member notes its last write when the first watermark after the span comes.

If that member is gone too, only the substitute has heard the new owner. The shard then needs `accept-loss`, as the promises say, and loses nothing.

**Test.** `OpenedInAnAbsence.*`, `CatchUp.ADiskPassesThoughIdleEpochsHaveLengthenedItsSpan`.

## A substitute that was sent nothing

A member dated a watermark that it had pulled to the epoch before it joined. That is only an upper bound, but `CopyCheck::is_behind` takes it for proof. So a restarted substitute that no owner ever wrote to
seemed to lack writes of its span. If the complete disk had died, `accept-loss` emptied it, and the gap lost the shard. One seed of about 20,000 with disks showed it.

**Fix.** A source sends its own date with its offer of `PullNewer`, and the puller takes that. What a read pulls gets no date, since it adds nothing to the span.
The upper bound remains for a source of 0.4, and for a watermark that has passed into the source's tail.

The same reading showed a date that was too early. A page could bring the watermark for a write of the puller's own epoch before the owner did, and an old twin without that write then passed.

**Tried and failed.** These were ruled out on reading.

- Passing such a disk: it looks just like one from before its first write.
- Dating a page only if it raises the watermark: an owner's watermark may have raised it first, under too early a date.
- Taking the earliest date among the answers: the source may be the disk that died.

**Test.** `CatchUp.AcceptingALossKeepsASubstituteThatWasSentNothing`, `SubstitutesCheck.*`, `CopyCheck.AWatermarkThatAPageBringsFirstStillShowsAnOldDisk`.

## A lengthened span looked like a forgotten fill

A server joined a shard twice, and idle epochs then lengthened its earlier span into the later one. Its disk remembered only the later start, so the record seemed to credit it with a fill that it had forgotten.
Any write of the earlier span then made it old, and `accept-loss` lost the shard. One seed showed it.

**Fix.** The doubt about a span ends where the server's next span starts. A span that is listed later but starts earlier did come from a fill, and must still be remembered.

**Test.** `CopyCheck.ASpanThatIdleEpochsLengthenedIsNoForgottenFill`, `CopyCheck.AFillAfterALentSpanMustBeRemembered`.

## A member that was made complete unawares

Idle epochs can join a member's spans, and the leader then makes it complete with no fill. If it lost power before it saw them joined, its disk looked like one from before a fill, and never passed.
`accept-loss` called it old and emptied it. In the seed that showed it, the other copies sufficed. Without them the shard would have been lost.

**Fix.** The record does not tell the two cases apart. So `complete_from_own_spans` waits until the server has reported a record in which its spans are joined.

**Test.** `CatchUp.ADiskPassesThoughItNeverHeardThatItsSpansWereJoined`. The seed, `2103495 --disks --clones --absences`, passes on the commit before the fix too, and so proves nothing.

## Four more ways to be made complete unawares

Reading found that `oust`, `Repairer::note_idle`, the release of a copy and `finish_fill` could each move a span's start to where its disk had never heard of.

**Fix.** One rule: a disk's last span starts on record no earlier than the disk has put it. The simulator checks that at every record.

| Path | Now |
|---|---|
| Admitted with its spans joined | It is a member from its last span's start, and is completed in the usual way. |
| Released with its spans joined | Each span keeps its start. |
| Its source's spans were joined after its fill | It reports how far the fill took it (`span_note.hpp`). The rest becomes an ousted span of its own. |
| It joined before anything was saved | The first owner's first watermark tells the disk so, with the first write. |

A lent span and the membership that it came from have the same start, which defeated the fix for lengthened spans above. A doubt now ends at the first later start.

**Ruled out on reading.** Crediting a fill with less would lose a shard whose source then died. Making `note_idle` wait would leave a lost shard with no complete member, and so uneven.
The check cannot tell by itself: such a disk is the same as an old picture of one in the middle of a fill.

**Test.** `UnawareDisk.*`, `CopyCheck.ADiskPassesThoughItsSourcesSpansWereJoinedAfterItsFill`, `CopyCheck.ADiskFromBeforeTheEndOfItsFillIsOld`, `CopyCheck.ALentSpan*`.

## A bound was taken for a date

A watermark from a source of 0.4, or for a write in the source's tail, has only an upper bound for its date. Inside a sound disk's span, the bound lost the shard. Beyond an old disk's span, it hid the old disk.
`note_page` also replaced a known date by a bound, and dated the last owner's watermark by the next owner's levelling.

**Fix.** The extent says whether its date is exact. If not, `accept-loss` asks who has the write. The holders that are left cover every epoch, so one of their spans has each saved write.
If no other span has it, the disk is old. A copy keeps the newest write of its earlier spans, so that what it has pulled since does not count.

Simply passing a disk when the date is unknown would have given old values where the shard was rightly lost before.

**Test.** `SubstitutesCheck.*`. With every page's date removed, `CatchUp.AcceptingALossKeepsASubstituteThatWasSentNothing` fails under the old rule and passes under this one.

**Limit.** A running holder of 0.4 answers no comparison. If only its span could have the write, the disk stays unchecked and keeps its data, as it does beside a twin of 0.4.
