# shellcheck shell=bash
# Kind: broken promise.
# Promises: a pool upgrades node by node, and a server that joins gets shards.
# In a pool of 0.5.0 a server with a disk is drained and switched off, and the others are later replaced. After the upgrade it is refused
# as another pool's. The message advises, "if it is this pool's", to "restart the coordinators with an empty etcd and `state_dir`": it tells
# the operator to wipe a sound pool's records for a server that holds nothing. 0.5.0 takes it in.
# Cause: 8219bbb8. Membership::admit_newcomer (src/coordinator/membership.cpp:62) looks only at the roll.
# In the control the other servers stay.
# A fix to try: If its heartbeat lists no heap, advise only an empty `data_dir`, or take it in without its roll.
# timing
. "$CASE/common.sh"
[[ -n ${PREFIX_0_5:-} ]] || unclear "set PREFIX_0_5 to an installed 0.5.0"
old() { PATH=$PREFIX_0_5/bin:$PATH "$@"; }
retire() { farheap server drain "127.0.0.1:$1" &>/dev/null; kill "${server_at[$1]}"; wait "${server_at[$1]}"; }
make_keys; start_etcd; old start_coordinator
for port in 7501 7502 7503; do old disk_server $port; done
ready 3; fill 100; retire 7501
old disk_server 7504; old disk_server 7505; ready 4
if triggered; then retire 7502; retire 7503; fi
sleep 2; fill 100
end "${coordinator_at[7400]}"; start_coordinator; disk_server 7501; sleep 4
out=$(farheap status | grep '^Refused') && bug "$out"
holds "it has joined"
