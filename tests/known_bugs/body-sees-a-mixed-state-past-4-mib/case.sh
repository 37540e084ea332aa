# shellcheck shell=bash
# Kind: wrong answer.
# Promise: docs/guides/groups.md said: "Even a body that will run again never sees a mix of states". It now admits exceptions.
# One thread makes transfers in groups. Another sums 2,000 accounts of 16 KB with map.get() in a body. Most runs of the
# body get a sum that never existed. They are run again, so the result is right, but an assert or an index meets the mix first.
# Cause: past 4 MiB of old values (src/runtime/interface/change_watch.cpp:36), a read tries to start the body again.
# try_read_through (src/runtime/groups/plain_reads.cpp:48-57) swallows that, so the read gives the newest value.
# The control has accounts of 1 KB, whose old values fit.
# timing
# seconds: 15
pool 256MiB 3
if triggered; then mode=large; else mode=small; fi
said=$(FARHEAP_BUDGET=64MiB prog $mode 2>&1)
case $? in 0) holds "$said" ;; 1) bug "$said" ;; *) unclear "$said" ;; esac
