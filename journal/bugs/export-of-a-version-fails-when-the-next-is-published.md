# Export of a version fails when the next is published

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** An export or clone of a version fails if the next is published meanwhile.

**Promise.** PUB-5 (an old version goes once its readers have closed it), PUB-6 (NAME@N works in Heap::clone and every heap
command) and CLONE-5 (a copy goes on even through failures).
An export and a clone of the current version are running when the builder publishes the next. The pool removes the version
under them at once, and both fail with "has no heap named 'published<TAB>rates<TAB>00000000000000000001'".

**Cause.** remove_unread_versions (src/coordinator/heaps/versions.cpp) counts only leases, and a snapshot's reader has none,
though the leader knows of it (Heap::snapshots).
The control publishes under another name.

**Fix.** None yet.

**Test.** `tests/known_bugs/export-of-a-version-fails-when-the-next-is-published`, which is expected to fail.
