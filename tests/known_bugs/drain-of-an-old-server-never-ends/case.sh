# shellcheck shell=bash disable=SC2154
# Promise: a running pool is upgraded node by node, with a drain of each server (docs/operations.md).
# Under this release's coordinator, the drain of a server of 0.2 or 0.1 that holds an idle heap never ends.
# Cause: such a server neither erases a released copy nor reports a rollback. So KeptCopies::hear_released takes it
# for a leaver that cannot reach the members, and keeps its copy on record.
# It needs OLD_PREFIX. The control has servers of this release.
# seconds: 15
[[ -n ${OLD_PREFIX:-} ]] || unclear "it needs OLD_PREFIX"
make_keys
start_etcd
start_coordinator
servers=$PREFIX
triggered && servers=$OLD_PREFIX
for port in 7501 7502 7503; do PATH=$servers/bin:$PATH start_server "$port"; done
wait_for 30 servers_up 3 || unclear "the pool did not start"
prog || unclear "the load failed"
leaver=$(farheap heap show h | grep -oE '127.0.0.1:750[1-3]' | head -n 1)
timeout 12 farheap server drain "$leaver" >drain.log 2>&1 && holds "the drain ended"
healthy >/dev/null || unclear "the pool is not healthy"
bug "after 12 s in a healthy pool: $(tail -n 1 drain.log)"
