# shellcheck shell=bash
# Kind: crash or hang (the heap stays locked until an operator releases it).
# Promise: B3 and SIL-1. After a crash the heap opens at once on other machines, unless the owner "was behind a proxy or cut
# off", its servers "were down", or it "was paused while both of the servers that watch it restarted" (docs/promises.md).
# Two servers are drained, and the owner is killed just as the drains end. No server stops, nothing is cut off, and both
# servers see the owner's lifelines close. Yet every open from another machine throws HeapInUse. It may be the lock
# that journal/release-check-0.7-records.md met once beside two planned stops (74005).
# Cause: the owner keeps its two lifelines on servers that are leaving the heap, and dials others only after the record has
# dropped them (src/client/lifelines.cpp, Lifelines::advance). By then their word no longer counts: the leader asks only
# the servers on the record (src/coordinator/heaps/owner_watch.cpp, sightings_of_owner).
# The gap is a record's way to the owner and a handshake, so the owner is put 100 ms from the pool. With FAULT=pause there
# is no delay, and the owner is stopped during the drains, which makes the gap as long as the pause.
# The control kills the owner 2 s later.
# A fix to try: count only lifelines to members that are not leaving, and let a former holder report an owner's end.
# timing
pool 256MiB 4
FARHEAP_NAME=owner owner serve >said & program=$!
wait_for 20 grep -q flushed said || unclear "the owner did not start"
sleep 1
# A lifeline has an odd segment size.
mapfile -t watchers < <(ss -tniH state established '( dport >= :7501 and dport <= :7504 )' | paste - - | grep -E ' mss:(865|877) ' |
  awk '{print $3, $4}' | while read -r from to; do ss -tnpH "sport = :${from#*:}" | grep -q "pid=$program," && echo "$to"; done)
((${#watchers[@]} == 2)) || unclear "the owner has ${#watchers[@]} lifelines"
if [[ ${FAULT:-} == pause ]]; then kill -STOP $program; else rules "between=owner and=* delay=100ms"; fi
for server in "${watchers[@]}"; do farheap server drain "$server" --no-wait || unclear "no drain"; done
have_left() { ! farheap heap show h | grep -qE "${watchers[0]}|${watchers[1]}"; }
wait_for 60 have_left || unclear "the drains did not end"
triggered || { kill -CONT $program; sleep 2; }
{ kill -9 $program; wait $program; } 2>/dev/null
sleep 5
elsewhere() { unshare --uts bash -c 'hostname another-machine && exec "$@"' - "$@"; }
out=$(elsewhere owner open)
case $? in
  0) [[ $out == opened ]] && holds "the heap opened on another machine" || bug "$out" ;;
  1) bug "5 s after the crash, with all four servers up: $out" ;;
  *) unclear "$out" ;;
esac
