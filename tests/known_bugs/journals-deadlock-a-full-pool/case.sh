# shellcheck shell=bash
# Promise: a group's journal comes out of the repair headroom, "so overwrites and frees work in a full pool"
# (docs/groups.md, Limits). No node fails.
# In a full pool of two, eight programs overwrite values with ones of the same size, in groups. Every flush throws
# Unavailable, and those heaps save nothing more, not even frees. `status` says healthy, with idle servers 102% full.
# Restarting the programs does not help: seven of the eight heaps then cannot be opened, as levelling is refused too.
# One program is enough on servers of 32 MiB, and 16 on three servers of 256 MiB of which one has died.
# Cause: a journal spends no credit (src/runtime/write_back/group_journal.cpp), and nothing limits the journals of
# all heaps to the headroom, which here is a 16th of a server (src/coordinator/space.cpp). Each heap stores a part of
# its journal, the servers refuse the rest (src/server/replica/shard_copy.cpp), and no part is ever given up.
# It shows every time. CONTROL=1 makes the same overwrites outside groups.
# seconds: 30
# timing
pool 128MiB 2
export FARHEAP_BUDGET=512MiB
programs=()
for name in h{1..8}; do
  prog "$name" >>out &
  programs+=($!)
  wait_for 20 test -e "stored-$name" || unclear "a program did not store its values"
done
prog fill || unclear "the pool was not filled"
touch go
failed=0
for program in "${programs[@]}"; do wait "$program" || ((++failed)); done
((failed == 0)) && holds "every overwrite was saved"
bug "$failed of 8 programs threw: $(tail -n 1 out)"
