# A mend that was put off was forgotten

**Found by** the simulator with `--absences`, in one seed of 8,000.

**How it showed.** A saved key was corrupt on a repair's source, and sound on a silent ousted copy. The target finished, meaning to ask again. It never did, so the leader dropped the sound copy, and the key threw `DataLost`.

**Cause.** What a fill had put off passed only to the very next one, and only if that record made the member complete. In the seed, a late record took its source away first.
A member that was ousted and caught up forgot in the same way, and does not pull old objects again.

**Fix.** The server keeps that list for as long as it has the copy, or until it is mended, and tells the leader meanwhile.

**Test.** `CatchUp.AReturnedServerStillAsksForWhatItPulledCorrupt`.
