# shellcheck shell=bash
# Promise: a standby leads after 2 s, and a restarted leader at once.
# etcd's disk takes 1.2 s for each write, and etcd answers every request. A sitting leader works at
# that speed, but no coordinator can ever become leader: no heap opens, and no server is replaced,
# for as long as the disk is slow. A standby can also depose a slow leader, and then cannot lead
# either. That was seen once, with all of etcd's syncs slow.
# Cause: the first try of each request has 1 s (src/coordinator/etcd_client.cpp:167-180 resets the
# patience at each answer). It times out, but is applied. The retry finds its own claim, and so
# reads no entries, and Election::step_applied (src/coordinator/election.cpp:119) asks again with a
# new claim, which again has 1 s. Shows every time. Needs strace. Control: a write takes 0.7 s.
# seconds: 30
# timing
pool 256MiB 3
if triggered; then delay=1200ms; else delay=700ms; fi
strace -f -q -o /dev/null -P "$(realpath etcd/member/wal/*.wal)" -e trace=fdatasync \
  -e "inject=fdatasync:delay_enter=$delay" -p "$etcd_pid" &
sleep 1
wait_for 30 farheap tenant quota default 1GiB --timeout 20s || unclear "the sitting leader cannot write"
kill -KILL "${coordinator_at[7400]}"
wait "${coordinator_at[7400]}" 2>/dev/null
start_coordinator
start=$SECONDS
farheap heap list --timeout 40s >list.out 2>&1 && holds "a coordinator led after $((SECONDS - start)) s"
etcdctl put alive yes >/dev/null || unclear "etcd does not work"
bug "etcd takes writes, but after 40 s:$(tail -n 1 list.out)"
