# A flipped bit in a tail or a shard's state went unnoticed

**Found by** a model's reading of the manual, which left these to the machine's RAM.

**How it showed.** It was not seen in a pool. By the code, one bit on one server is enough for each of these:

| Bit | Effect |
|---|---|
| A tail entry's key, container or version | The next owner does not level that key, so its value depends on the copy that is read. |
| A shard's watermark | The server acknowledges writes and ignores them. |
| A save notice | The next owner skips levelling. |
| A heap's record | The server hands it to an owner, or to a leader that rebuilds etcd. |

**Cause.** Only objects, indexes and tables had codes.

**Fix.** A tail entry has a parity byte for its header and one for its key, in the room of two flags. A shard's lock takes the parity of all that
it guards when it is released, and checks it when it is taken, so a new field is covered without any code. The record and the notice have a CRC.
A server that finds a mismatch ends, and is replaced. No message changes.

**Test.** `FlippedBitDeathTest.InATail*` and `FlippedRecordBitDeathTest.*`.

**Cost.** Two passes over about 500 bytes for each run of writes to a shard, and a parity for each push and pop. It was not timed. No memory.

**Tried and failed.** At first a key was also checked when its saved entry left the tail. Corrupt keys on two servers then ended both, and lost
everything where 0.4 lost nothing (`CorruptKeys.*` failed in 11 runs of 12). Only a tombstone's key is used after that, so no other is checked.

## Ending the server lost its last copies

**Found by** a model's reading of that fix, and shown by a test that flipped a watermark's bit on the only complete member.

**Fix.** Each parity became a CRC32C. What one bit adds to a CRC depends only on how many bits follow it, so `check_or_correct` finds the bit in one more pass, and puts it right in place.
Two flipped bits never pass for one, and still end the server. Parity had missed one such pair in eight.

A container's name, and the range, seed and format that place its keys, had ended the server too. They are read with no lock, so nobody may put them right in place. They now have Hamming codes, in the room that they had, and each read corrects its own copy.

**Test.** `FlippedBit.InATailIsCorrected`, `InAContainersNameIsCorrected`, `InWhatPlacesATablesKeysIsCorrected`, `FlippedRecordBit.*` and `Crc32cTest.CorrectsAnyOneFlippedBitAndTakesNoTwoForOne`. The same flips ended the server before, as the death tests that these replace showed.
Those for what has a CRC now flip two bits.

**Cost.** A tail's entry has 40 bytes where it had 32. Each push computes two short CRCs, each pop that reads an entry one, and each hold of a shard's lock two. A lookup tests the parity of about six more words. It was not timed.
