# A cache refused keys of 1,023 and 1,024 bytes

**Found by** an independent, model-run test of the leads.

**How it showed.** `put` threw `InvalidArgument`, naming a size that the caller had not passed.

**Cause.** The two-byte prefix of an entry's key counted toward the pool's limit.

**Fix.** Such a key is stored as its length and a 256-bit digest. A cache never lists its keys, so it loses nothing.

**Test.** `CacheLimitsTest.KeysMayBeAsLongAsAnyOthers`.

**Cost.** Each call with such a key computes the digest, and the first store raises the heap to format 4.

**Tried and failed.** Nothing. Raising the pool's limit would have changed the protocol.
