# shellcheck shell=bash
# Kind: crash or hang (every program of a tenant is shut out).
# Promise: ROT-1, a key works until it is retired. ROT-6, `key status` shows each node's step. cli.md allows pools that share a
# secret, and operations.md says: "To move a server to another pool, drain it, empty its `data_dir` and run `--init`."
# Two pools share a secret, and the other one rotates a tenant's key. One of its servers is emptied and moved here, and still has
# that pool's secret file. Every node here then retires that tenant's key, and goes on refusing it after the server has ended.
# The status is healthy, `key status` calls every node current at step 0, `key reload` passes, and a restarted coordinator is
# told the foreign step again. `tenant key` with this pool's file writes the refused key.
# Cause: Keyring::hear (src/transport/keyring.cpp:120) takes any step with a higher number, whatever file it descends from, and
# PoolKeys::following replaces all the tenants' generations with it. New since 0.5.0.
# Fix to try: a coordinator takes no step from a server that came with no roll of this pool, and refuses such a server if it is
# ahead. `key status` and `key reload` should report the step in force, not only the file's.
# Control: the other pool has rotated nothing.
# seconds: 20
# timing
pool 64MiB 2
kv put orders one || unclear "no first write"
mkdir other; cp secret other/secret
other() { FARHEAP_POOL=127.0.0.1:7410 FARHEAP_SECRET_FILE=other/secret "$@"; }
other_server() { farheap server --listen "127.0.0.1:$1" --coordinators "$2" --secret-file other/secret --capacity 64MiB \
  --failure-domain "$1" --data-dir "other/$1" 2>>"other/$1.log" & }
farheap coordinator --listen 127.0.0.1:7410 --etcd http://127.0.0.1:2379 --etcd-prefix /other/ --secret-file other/secret 2>other/log &
for port in 7511 7512; do mkdir "other/$port"; farheap server --init --data-dir "other/$port"; other_server "$port" 127.0.0.1:7410; done
stray=$!
sleep 2; other farheap pool init && other kv put staging one || unclear "no other pool"
if triggered; then
  for step in rotate retire; do other farheap tenant $step default && other farheap key reload || unclear "no rotation"; done
fi
kv put orders two || unclear "the rotation alone has stopped this pool"
kill -9 $stray; wait $stray 2>/dev/null
rm other/7512/*; farheap server --init --data-dir other/7512
other_server 7512 "$FARHEAP_POOL"; stray=$!
wait_for 10 servers_up 3
sleep 1; kill -9 $stray; sleep 2
first=$(kv get orders)
[[ $first == two=1000 ]] && holds "the heap reads $first"
farheap key status; farheap key reload; farheap status | head -1
kill "${coordinator_at[7400]}"; wait "${coordinator_at[7400]}"; start_coordinator; wait_for 20 healthy
echo "after a restart of the coordinator: $(kv get orders)"
bug "a key that this pool never rotated: $first"
