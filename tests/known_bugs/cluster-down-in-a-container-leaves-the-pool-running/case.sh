# shellcheck shell=bash
# Promise: `cluster down` ends exactly those processes, and removes the folder.
# Run from another PID namespace, as in a container that shares the folder, it says "The pool has
# stopped" and exits 0. The pool runs on, with its keys and etcd's files deleted, and `cluster down`
# can no longer stop it.
# Cause: F_GETLK gives 0 for a holder outside the caller's namespace, which holder_of
# (apps/farheap/cluster_commands.cpp:26-30) also returns for "not locked". Shows every time.
# Control: the same namespace.
# seconds: 30
# timing
unset FARHEAP_FAULTS
variables=$(farheap cluster up) || unclear "the pool did not start"
eval "$variables"
cp "$FARHEAP_SECRET_FILE" kept.secret
if triggered; then where=(unshare --pid --fork); else where=(); fi
if ! said=$("${where[@]}" farheap cluster down 2>&1); then
  [[ -e $FARHEAP_SECRET_FILE ]] || bug "it failed, but deleted the folder: $said"
  holds "it refused: $said"
fi
farheap heap list --secret-file kept.secret --timeout 1s >/dev/null 2>&1 && bug "it said '$said', but the pool still answers"
holds "$said"
