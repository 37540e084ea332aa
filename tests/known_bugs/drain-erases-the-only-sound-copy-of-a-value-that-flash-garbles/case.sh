# shellcheck shell=bash disable=SC2154  # pool.sh sets server_at.
# Kind: loss.
# Promise: a disk has what was acknowledged (DISK-1), and a drain loses nothing.
# Twelve pages of one server's flash give wrong bytes, with no error, and another server dies. The repair copies those values as
# corrupt, and the pool says healthy. They are still sound in the first server's data_dir, and a restart would load them. The
# operator drains that server, and the values are gone for good.
# Cause (by reading): a pull asks for a search of data_dir only for a value that is marked as unread. Lane::load_stub
# (src/server/store/lane_flash.cpp) marks only RecordReader::Status::kFailed so, and not kDamaged. No search is logged.
# In the control the pages recover and the server is restarted before the drain. It needs root and FUSE.
# A fix to try: In PullJob::step (src/server/replica/walk_jobs.cpp), call search_files_for for every spilled value that does not
# load, and not only if its checksum is kUnreadChecksum.
# timing
# slow
# limit: 300
serve() { start_server "$1" 256MiB --memory 32MiB --flash-file "flash$1" --data-dir "d$1"; }
add() { drive "flash$1" && farheap server --init --data-dir "d$1" >/dev/null 2>&1 || unclear "cannot make a drive"; serve "$1"; }
is_whole() { healthy && farheap status | grep -q "none needed"; }
make_keys; start_etcd; start_coordinator
for port in 7501 7502 7503 7504; do add $port; done
wait_for 30 farheap pool init && wait_for 30 servers_up 4 || unclear "the pool did not start"
keys put h 100000 1000 || unclear "the load failed"
sleep 1
twin=$(farheap heap show h | awk '$NF == "127.0.0.1:7501" { sub(/.*:/, "", $(NF - 1)); print $(NF - 1); exit }')

for mib in {1..23..2}; do echo "reads flip $((mib << 20)) $(((mib << 20) + 4095))"; done >flash7501.faults
{ kill -9 "${server_at[$twin]}"; wait "${server_at[$twin]}"; } 2>/dev/null
sleep 1; farheap server forget "127.0.0.1:$twin"
sleep 1; wait_for 60 is_whole || unclear "the repair did not end"
keys check h 100000 1000
(($? == 13)) || holds "no value is missing after the repair"

if ! triggered; then
  { kill "${server_at[7501]}"; wait "${server_at[7501]}"; } 2>/dev/null
  : >flash7501.faults
  serve 7501
  sleep 2; wait_for 60 servers_up 3 && wait_for 60 is_whole || unclear "the pool did not recover from the restart"
fi
if [[ ${HOW:-} == add ]]; then
  for port in 7505 7506 7507; do add $port; done
  sleep 60
else
  timeout 120 farheap server drain 127.0.0.1:7501 | tail -n 1 | grep "holds nothing" || holds "the drain waits"
fi
: >flash7501.faults
sleep 8
farheap verify h
out=$(keys check h 100000 1000)
case $? in
  0) holds "$out" ;;
  10 | 13) bug "$out, though every page can be read again" ;;
  *) unclear "$out" ;;
esac
