# shellcheck shell=bash
# Promise: an imported heap is the same heap; size() is exact; clear drops all.
# A program crashes, runs again, and closes cleanly before its Cache has been recounted. The heap is
# exported and imported. In the copy, thousands of entries are never counted and others twice.
# clear() leaves the former readable, so stale values are served, and nothing ever evicts them.
# Erasing them takes the totals below zero, and a put then never returns.
# Cause: the summary keeps the recount's place as a key hash (src/containers/second_chance.cpp:86
# and :92-95; src/containers/cache_recount.cpp:33-36). Hashes are seeded with the heap's ID
# (src/protocol/object.hpp:24), which an import changes. Shows every time. Control: the heap is not
# restored.
# seconds: 30
# timing
pool 512MiB 3
{ prog crash; } 2>/dev/null
prog store || unclear "the second run failed"
if triggered; then
  { farheap heap export h backup && farheap heap remove h && farheap heap import backup; } >/dev/null ||
    unclear "the restore failed"
fi
cleared=$(prog clear) || wrong=1
reused=$(timeout 15 prog reuse) || { wrong=1 reused+=", and a put did not return in 15 s"; }
[[ -z ${wrong:-} ]] || bug "$cleared; $reused"
holds "$cleared; $reused"
