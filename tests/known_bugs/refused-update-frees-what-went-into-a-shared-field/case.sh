# shellcheck shell=bash
# Kind: lost data.
# Promise: owning-pointers.md: "If an update throws, each field or UniquePtr that was moved into its value gets its object back ... so the call can be repeated."
# The update moves a UniquePtr, or a SharedPtr, into a SharedField, and throws PoolFull. The flushed object is freed, and the repeat stores null.
# Cause: MovedFrom::give_back skips a kUniquePtr source for a shared claim (src/containers/moved_from.cpp:55), and SharedPtr's move
# (include/farheap/shared_ptr.hpp:35) notes no source at all. emplace_back, try_emplace and make use the same code.
# Fix to try: a MoveSource for SharedPtr, with a callback that rebuilds its Holder; a UniquePtr takes the object back if its count is still 1.
# Control: a UniquePtr is moved into a UniqueField.
# seconds: 15
pool 128MiB
out="" bad=0
for form in $(triggered && echo unique-ptr shared-ptr || echo control); do
  out+=$(prog "$form" 2>&1)
  case $? in 0) ;; 10) bad=1 ;; *) unclear "$out" ;; esac
done
((bad)) && bug "$out"
holds "$out"
