# shellcheck shell=bash
# Kind: broken promise.
# Promise: a running export "keeps its key, so `retire` is refused until it has ended. With `--force`, it fails" (operating/rotating-keys.md).
# A heap in use is being exported to a pipe, and the tenant's key is rotated by the recipe. `retire`, with no --force, ends the backup.
# Cause: to see who returns, `retire` first cuts the old key's connections on every server (apps/farheap/rotation_commands.cpp:171-178),
# and a server drops a snapshot with its connection (src/server/replica/snapshot_readers.cpp:91).
# Shows every time. The control leaves out the `retire`.
# A fix to try: Refuse before cutting if a user is a snapshot's reader.
# seconds: 25
# timing
pool 256MiB 3
serve orders 40000 >serve.out &
wait_for 30 test -e orders.ready || unclear "no heap"
(set -o pipefail; farheap heap export orders - --rate 2MB 2>export.log | cat >backup) &
export_pid=$!
sleep 2
farheap tenant rotate default && farheap key reload && farheap tenant key default new.key && mv new.key key || unclear "the rotation failed"
if triggered; then farheap tenant retire default >retire.out 2>&1; echo "retire: $?"; cat retire.out; fi
wait "$export_pid" && holds "the export ended well"
touch stop; sleep 1; cat serve.out
bug "retire, with no --force, ended the export: $(tail -n 1 export.log)"
