# A flipped bit in a container's record made keys read as absent

**Found by** an independent, model-run test of the core, which flipped random bits in a server's memory and saw it once.

**How it showed.** Keys read as absent. Which bit did it is not known. Tests of the store show the same for a table's range and a container's name, and a wrong count.

**Cause.** Objects and index entries had codes, but the record that leads to them had none.

**Fix.** A table's counts and the pointer to it carry an error-correcting code. Its range, seed and base, and the container's name, have a parity
bit, which is checked before any key is taken for absent. A server that finds it wrong ends, and is replaced.

**Test.** `FlippedBitDeathTest.*` and `FlippedBit.InATablesCountIsCorrected`.

**Cost.** Three tests of parity for each lookup of a table, and a code for each change of a count. Tails and the records of heaps and shards still have no code.

**Tried and failed.** Nothing.
