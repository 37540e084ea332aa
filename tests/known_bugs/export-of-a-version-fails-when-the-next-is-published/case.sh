# shellcheck shell=bash
# Kind: other (a backup or clone fails with no fault, and its source is gone for good).
# Promise: PUB-5 (an old version goes once its readers have closed it), PUB-6 (NAME@N works in Heap::clone and every heap
# command) and CLONE-5 (a copy goes on even through failures).
# An export and a clone of the current version are running when the builder publishes the next. The pool removes the version
# under them at once, and both fail with "has no heap named 'published<TAB>rates<TAB>00000000000000000001'".
# Cause: remove_unread_versions (src/coordinator/heaps/versions.cpp) counts only leases, and a snapshot's reader has none,
# though the leader knows of it (Heap::snapshots).
# The control publishes under another name.
# timing
pool 512MiB 3
prog rates || unclear "the first version could not be built"
farheap heap export rates@1 backup --rate 3MiB >export.log 2>&1 &
exporter=$!
farheap heap clone rates@1 copy --rate 3MiB >clone.log 2>&1 &
cloner=$!
sleep 2
prog "$(triggered && echo rates || echo other)" || unclear "the second version could not be built"
wait $exporter
exported=$?
wait $cloner
cloned=$?
((exported + cloned == 0)) && holds "the export and the clone ended well"
grep -q "'rates@1' is removed" coordinator-7400.log || unclear "$(tail -n 1 export.log)"
bug "rates@1 was removed under its export (status $exported) and clone (status $cloned): $(tail -n 1 export.log)"
