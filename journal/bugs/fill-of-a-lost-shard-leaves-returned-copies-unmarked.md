# A fill that ended in a lost shard left the returned copies unmarked

**Found by** one of 4,000 seeds of `farheap-sim --forgets --absences`. It was not shown on real processes.

**How it showed.** One member gave a crashed owner's unsaved write, and the other did not, in a settled shard.

**Cause.** A returned server becomes a source once it is up, but ends the shard's loss only once it has reported. A fill that ended in between made a member complete, so the shard no longer counted as uneven.
No copy was marked as returned, and one rejoined with writes that nobody had levelled.

**Fix.** A fill that completes a member of a lost shard marks the ousted copies itself.

**Test.** `LostShard.StaysUnevenIfAFillEndsBeforeItIsFoundAgain`.

**Cost.** None known.

**Tried and failed.** Nothing.
