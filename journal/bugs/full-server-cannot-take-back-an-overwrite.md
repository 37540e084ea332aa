# A full server could not take back an overwrite

**Found by** a model's reading of the code, after [a related fix](paused-copy-that-cannot-roll-back-is-lost.md).

**How it showed.** A full server took an overwrite that the other member never got, and paused. The owner crashed, the next one
opened the heap, and the other member died before the repair ended. That key threw `DataLost`.

**Cause.** The server had no room for both values, so it kept a stand-in for the old one. Nothing told the next owner that this key
now rested on one server.

**Fix.** What an erasure replaces is always kept. An overwrite that would leave a stand-in is first held (`protocol/seen_note.hpp`), and
applied only once every member has the key in its tail. A complete member offers a held key under the held write's version, so the next
owner, of any release, saves it on the new member before the copy is set aside.

**Test.** `LargeUnsavedWrite.IsNotAppliedByAFullServerUntilTheOtherHasSeenIt`, `ThatAFullServerHasAppliedCostsNothingIfTheSurvivorDies` and
`ThatErasesIsTakenBackEvenByAFullServer`. The simulator also passed 3,000 seeds, and 100 with `--full-pool`, on a build whose servers
had only 150 B for old values.

**Cost.** On a server with no room for old values, overwrites are sent twice and take one more round trip. A server with under 68 MiB for
them looks each key up twice. A program or server of 0.3 behaves as before: it cannot send or heed the note.

**Tried and failed.** Refusing the overwrite until there is room for both. On full servers with no fault, no large value could
be overwritten again: all three programs of `ServerBound.AFullServerOverwritesAndReadsLargeObjectsForSeveralPrograms` timed out
with their writes unsaved.

## Programs of 0.3 and earlier

Such a program never says what the other members have seen, so its overwrites were not held. It is now [refused](../old-releases.md), and a server holds the
overwrites of any owner (`Bound.AFullServerCanTakeBackTheOverwriteOfAnOwnerThatSendsNoNotes`).
