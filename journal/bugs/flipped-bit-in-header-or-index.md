# A flipped bit in an object's header or the index went unnoticed

**Found by** a model's reading of the code, after [the fix for keys](corrupt-key-reads-as-absent.md).

**How it showed.** Only in tests of the store. After one flipped bit in an index entry or a key's size, the key was absent.
After one in a version, the copy would ignore later writes. Others crashed the server.

**Cause.** Only keys and values had a checksum.

**Fix.** A header, a piece's size and link, a leaf's counts and a link of the index each carry a Hamming code in bits that
were spare, and every read corrects one flipped bit. An entry has room only for a parity bit, so its leaf keeps the exclusive
or of all entries, which shows the bit. Nothing takes more memory, but for one entry of each leaf.

**Test.** `FlippedBit.*` and `FlippedIndexBit.*` flip each such bit in turn.

**Cost.** A test of parity for each word that a lookup reads, and a store to the leaf's first line for each overwrite.
An owner can make 2^49 writes to a shard, not 2^53, and a server's capacity can be 4 TiB, not 8.

**Tried and failed.** Nothing. Detection alone would have had to end the server, which may hold last copies.
