# A spilled key with flipped bits could take another key

**Found by** a model-run review of the design.

**How it showed.** Only in a test, with bits that a search had found. A scan of keys gave one that was never written, and the real one read as absent.

**Cause,** from reading. A stub has no checksum in memory, so a guess at its key was accepted if it lay in the right cell. With 8,000 guesses at a key of 1,000 B, one does so about once in 2,000 such keys.

**Fix.** A guess must pass the checksum in the stub's record. A walk waits for that read.

**Test.** `Flash.AStubWithTwoFlippedBitsInItsKeyTakesNoOtherKey`.

**Cost.** One read of flash for each corrupt key.
