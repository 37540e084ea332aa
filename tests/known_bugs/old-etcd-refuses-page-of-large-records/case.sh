# shellcheck shell=bash
# Kind: crash or hang.
# deploying.md: "Run etcd 3.4". cli.md lets `shards` be raised, and upgrading.md has the coordinators restart.
# A pool on etcd 3.4.16 has 260 heaps of 256 shards. It works until its leader restarts. Then no coordinator ever leads again,
# so no heap opens and no server is replaced.
# Cause: a new leader reads 256 records at a time, whatever their size (src/coordinator/actions.hpp:35, etcd_client.cpp:62).
# That etcd's JSON gateway refuses an answer of over 4 MiB, and the same request is repeated for ever.
# Shows every time. OLD_ETCD must name a folder with that etcd. The control uses the one on PATH, such as Debian's 3.4.23.
# A fix to try: Halve the page on a refusal.
# timing
[[ -x ${OLD_ETCD:-}/etcd ]] || OLD_ETCD=${OLD_ETCD:-none}/bin
[[ -x $OLD_ETCD/etcd ]] || unclear "set OLD_ETCD to a folder with etcd 3.4.16"
if triggered; then PATH=$OLD_ETCD:$PATH; fi
make_keys; start_etcd; start_coordinator 7400 --shards 256
for port in 7501 7502 7503; do start_server $port; done
wait_for 30 servers_up 3 || unclear "the pool did not start"
prog 260 || unclear "the heaps were not made"
kill "${coordinator_at[7400]}"; wait "${coordinator_at[7400]}"
start_coordinator 7400 --shards 256
wait_for 30 servers_up 3 && prog 1 && holds "the restarted coordinator leads, and a heap opens"
grep -q 'larger than max' coordinator-7400.log && bug "nobody leads after 30 s: $(grep -o -m1 'received message larger than max ([^)]*)' coordinator-7400.log | head -n 1)"
unclear "nobody leads: $(tail -n 1 coordinator-7400.log)"
