# A clear of wide owners outgrows the cap and kills

**Found by** an independent, model-run test of the client library.

**How it showed.** `HashMap::clear` of 64 values that each owned 20,000 objects was killed at a limit of 96 MiB, or failed to free them.

**Cause.** The frees of 64 values were listed together, however many they were. The clears of sequences and lists, and `remove_root`, did the same.

**Fix.** All three use one `DropBatch`, which also ends once it has 1,024 frees.

**Test.** `WideOwnersTest`.

**Cost.** None known.

**Tried and failed.** Nothing.
