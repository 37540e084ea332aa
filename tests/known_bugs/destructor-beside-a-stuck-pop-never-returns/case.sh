# shellcheck shell=bash disable=SC2154  # pool.sh sets server_at.
# Kind: hang.
# Promise: process.md, of other threads' calls: "If one stays in a write for the timeout, `close()` throws `Unavailable`, and the
# destructor leaves the heap open until the exit."
# One thread stays in a Queue's pop, another keeps writing to a map, and main returns. The Heap's destructor does not return.
# With FAULT=outage, the servers are paused, and no thread keeps writing.
# Cause: journal/bugs/destructor-beside-a-stuck-pop-never-returns.md.
# The control has only the stuck pop.
# timing
# seconds: 20
pool
arguments=(quiet)
if triggered; then arguments=(busy); fi
if triggered && [[ ${FAULT:-} == outage ]]; then arguments=(outage "${server_at[@]}"); fi
timeout -s KILL 15 prog "${arguments[@]}" >out 2>errors
status=$?
grep -q destroying out || unclear "the program did not reach its end: $(tail -n 1 errors)"
((status == 137)) && bug "with a timeout of 2 s, the program had not ended after 15 s"
((status == 0 || status == 74)) && holds "the program ended with status $status"
unclear "status $status: $(tail -n 1 errors)"
