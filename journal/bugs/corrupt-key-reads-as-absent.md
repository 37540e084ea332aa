# Corrupt key reads as absent

**Found by** an independent, model-run test of replication.

**How it showed.** One bit flips in a stored key on one server. get() then says "not found" for a flushed key, and a
loop leaves it out, with no error, although the other copy is sound.

**Cause**, with lines as in 0.3.0: src/server/store/table.hpp:123 passes over an entry whose tag fits and whose key does
not, so datagram_reads.cpp:96 answers "absent", which has no checksum. src/server/replica/walk.hpp:38 skips the object,
in scans and also in repairs, moves and digests.

**Fix.** None yet.

**Test.** `tests/known_bugs/corrupt-key-reads-as-absent`, which is expected to fail.
