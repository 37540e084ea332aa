# shellcheck shell=bash
# Kind: wrong answer.
# Within ten minutes of `key new`, a pool runs and is inited from a copy of the secret on another machine, and loses etcd and its note while its servers are
# silent. A leader on the original file, with new servers, spends the mark as a `pool init`, and flushed keys read as absent.
# Cause: a copy leaves no trace on the original, so every input is that of a new pool. In the control the leader reads the copy.
# seconds: 11
# timing
make_keys; mkdir copy; cp secret copy; start_etcd
elsewhere() { unshare --mount sh -c 'mount -t tmpfs none /dev/shm && exec "$@"' sh "$@"; }
lead() { farheap coordinator --listen 127.0.0.1:7400 --etcd http://127.0.0.1:2379 --secret-file "$1" 2>>coordinator.log & leader=$!; }
lead copy/secret; start_server 7501; start_server 7502
wait_for 30 servers_up 2 && elsewhere farheap pool init --secret-file copy/secret >/dev/null && prog write orders || unclear "no heap"
kill -STOP "${server_at[@]}"; kill -KILL "$etcd_pid" "$leader"; wait "$etcd_pid" "$leader" 2>/dev/null
rm -r etcd copy/farheap-*
start_etcd; lead "$(triggered && echo secret || echo copy/secret)"; start_server 7503; start_server 7504
wait_for 10 healthy
out=$(prog read orders)
[[ $out == good=0* ]] && bug "1,000 flushed keys read: $out"
holds "$out"
