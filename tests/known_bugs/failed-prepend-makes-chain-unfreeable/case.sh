# shellcheck shell=bash
# Promise: an update that throws changes nothing; erasing frees what a value owns.
# An update puts a new node in front of an owned chain, and then throws, as it would with PoolFull.
# The value is as it was, but erasing it now frees nothing: all 1,000 nodes stay until the heap is
# closed for Heap::collect. There is no crash.
# Cause: OpenClaims::finish (src/containers/open_claims.cpp:80) takes back only a release of the
# moved object itself. This one is inside the discarded new node, so line 94 puts it in doubt for
# good. It shows in every run. The control's update does not throw.
# seconds: 30
# timing
pool 256MiB 3
out=$(prog "$(triggered && echo throw || echo return)" 2>&1) || unclear "$out"
((out == 0)) && holds "the erase freed every node"
bug "$out nodes are left after the erase and a flush"
