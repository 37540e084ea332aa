# Group with empty key mixes up entries

**Found by** an independent, model-run test of the client library.

**How it showed.** A group puts an empty value under the empty key, and then a large value under another, for which it
waits for credit. Meanwhile another thread puts a longer value under the empty key. The group then gives one key the
other's room.

**Cause**, with lines as in 0.3.0: gather_headroom (src/runtime/groups/commit.cpp:83) matches a headroom to its member
by the address of the key, and an empty key with an empty value has the address of the next. The entry is lost, or the
process dies.

**Fix.** A headroom is matched to its member by container and key, and not by the key's address.

**Test.** `GroupBodyTest.AnEmptyKeyDoesNotTakeTheRoomOfTheNext`.

**Cost.** None.

**Tried and failed.** Nothing.
