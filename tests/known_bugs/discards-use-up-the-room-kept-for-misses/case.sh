# shellcheck shell=bash
# Kind: broken promise.
# Promise: "Misses work even when saving has stalled and dirty objects fill the budget, because a part of it is kept
# for them" (docs/reference/failures.md), and under one failure a miss takes under 5 s (P5).
# One server of two dies, and the program's discards fill its budget of 32 MiB. Misses on saved values of 30 KB then
# throw Unavailable, or take 250 ms for every few, so that one get_many takes 20 s in place of 20 ms.
# Likely cause: each discard is a tiny dirty entry, so the index fills before the log stops the writer. An insert that finds
# no slot then grows it past the budget (IndexFitter::advance), and nothing can be evicted to make up for it.
# Shows in over half of the programs, so four run. The control fills the budget with puts of 1 KB.
# A fix to try: make that insert wait for room.
# timing
# seconds: 45
pool 1GiB 2
triggered && role=discard || role=put
for copy in 1 2 3 4; do
  prog $role "h$copy" >"out$copy" 2>&1 &
  programs[copy]=$!
  wait_for 30 test -e "h$copy.loaded" || unclear "no load: $(<"out$copy")"
done
{ kill -9 "${server_at[7501]}" && wait "${server_at[7501]}"; } 2>/dev/null
touch go
for copy in 1 2 3 4; do
  wait "${programs[copy]}"
  case $? in 0) ;; 10) bug "$(<"out$copy")" ;; *) unclear "the program failed: $(<"out$copy")" ;; esac
done
holds "$(<out1)"
