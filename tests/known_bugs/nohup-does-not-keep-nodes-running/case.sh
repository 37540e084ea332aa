# shellcheck shell=bash
# Kind: broken promise.
# cli.md does say that nodes stop on SIGHUP, but not that they do so under nohup, whose one purpose is to prevent that.
# A coordinator is started with `nohup farheap coordinator ... &`, and its terminal hangs up. It stops. Servers use the same code.
# Cause: StopSignal (apps/farheap/stop_signal.hpp:19-24) blocks SIGHUP and reads it from a signalfd. A blocked signal is queued
# even if the process inherited it as ignored. Shows every time. The control sends no SIGHUP.
# A fix to try: Leave an ignored SIGHUP ignored.
# seconds: 1
# timing
make_keys; start_etcd
nohup farheap coordinator --etcd http://127.0.0.1:2379 --secret-file secret >coordinator.log 2>&1 &
node=$!
start_server 7501; start_server 7502
wait_for 30 servers_up 2 || unclear "the pool did not start"
if triggered; then kill -HUP $node; fi
wait_for 3 ended $node && bug "the coordinator stopped on a SIGHUP that nohup had set to be ignored"
holds "the coordinator still runs"
