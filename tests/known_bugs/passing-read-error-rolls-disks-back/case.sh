# shellcheck shell=bash
# Kind: lost data.
# Promise: after a power cut "nothing saved is lost", and a process never reads an older copy (promises.md, P2).
# After a power cut, reads of the newest log segment give EIO on both servers of a shard, for that one start.
# Both take it for the log's end, vouch for each other, and serve old values as healthy. Flushed keys are absent.
# The start also deletes the unread segment, so a restart with sound disks does not bring the data back.
# Cause: FileDisk::read turns EIO into zeros, with no word in the log (src/server/disk/file_disk.cpp:146). With nothing
# after them they are no gap (entry_reader.cpp:74-77), and a segment that seems empty is removed (loader.cpp:24, 228).
# Shows every time. The control has no read error. It needs root, FUSE and loop devices.
# A fix to try: Report the error. Unreadable is not torn: refuse to start, or mark the copies missing. Never delete a file that could not be read.
# timing
trap 'cut_power; umount -l d750? drive750?' EXIT
serve() { for port in 7501 7502; do start_server $port 64MiB --data-dir d$port/data; done; }
cut_power() { kill -9 "${server_at[@]}"; wait "${server_at[@]}"; } 2>/dev/null
for port in 7501 7502; do
  truncate -s 256M image$port && mkfs.ext4 -q -b 4096 image$port && mkdir d$port && drive image$port drive$port &&
    mount -o loop drive$port d$port && farheap server --init --data-dir d$port/data || unclear "cannot make a disk"
done
make_keys; start_etcd; start_coordinator; serve
wait_for 30 servers_up 2 || unclear "the pool did not start"
keys put h 1000 first || unclear "the first load failed"
cut_power; serve  # Each start begins a segment, as does every 4 MiB of log.
keys put h 2000 second && keys check h 2000 second || unclear "the second load failed"

cut_power
if triggered; then
  for port in 7501 7502; do
    segments=(d$port/data/log-*)
    filefrag -e "${segments[-1]}" | awk -F '[:. ]+' '/^ +[0-9]+:/ { print $5, $6, 5 }' >image$port.bad  # 5 is EIO.
  done
fi
serve; sleep 1; wait_for 15 healthy
rm -f image*.bad
cut_power; serve; sleep 1; wait_for 15 healthy
out=$(keys check h 2000 second)
case $? in
  0 | 11) holds "$out" ;;
  10) bug "with sound disks again: $out; $(farheap status | head -n 1)" ;;
  *) unclear "the program failed: $out" ;;
esac
