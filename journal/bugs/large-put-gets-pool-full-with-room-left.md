# A large put gets `PoolFull` with room left

**Found by** `BorrowedRoom.IsNotNeededByAPlainWriteThatEnlargesAJustGroupedObject`, which failed once under ThreadSanitizer in the last full run before 0.6.0.

**How it showed.** A put of 3 MB threw `PoolFull` in a pool with room for both of its copies. The leader counted 19.3 of 23.6 MB, where about 16.4 were in use. Nothing was lost.

**Cause.** Not traced. The excess is one copy of that value. It could be one server's credit for this put, which `Allowances::obstacle` should allow for, or its late count of the value that had just been overwritten.

**Fix.** None. The test is unchanged, so it can fail again.

**Test.** That one, rarely. It passed in 35 more runs under ThreadSanitizer, six at a time on four busy cores. No test forces it.
