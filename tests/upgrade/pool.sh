#!/usr/bin/env bash
# A pool on fixed ports of loopback, whose nodes can be replaced by those of another build.
# A BIN is the folder of one build's programs.

folder=$(mktemp -d)
declare -A pids
# A server that is only asked to stop would wait for another to take its shards.
trap 'kill -KILL "${pids[@]}" 2>/dev/null || true' EXIT
echo "Logs and histories are in $folder until it passes."

export FARHEAP_POOL=127.0.0.1:7400,127.0.0.1:7401
export FARHEAP_SECRET_FILE=$folder/secret FARHEAP_KEY_FILE=$folder/key

# Usage: run NAME COMMAND...
# Ends the process that had this name, if any, and starts another.
run() {
  local name=$1
  shift
  if [[ -v pids[$name] ]]; then kill "${pids[$name]}" && wait "${pids[$name]}"; fi
  "$@" >>"$folder/$name.log" 2>&1 &
  pids[$name]=$!
}

# Usage: crash NAME
crash() {
  kill -KILL "${pids[$1]}"
  wait "${pids[$1]}" || true
  unset "pids[$1]"
}

# A node that still ran would go on making files.
remove_pool() {
  kill -KILL "${pids[@]}" 2>/dev/null || true
  wait "${pids[@]}" 2>/dev/null || true
  pids=()
  rm -rf "$folder"
}

# Usage: coordinator BIN PORT
coordinator() {
  run "coordinator$2" "$1/farheap" coordinator --listen "127.0.0.1:$2" \
    --secret-file "$FARHEAP_SECRET_FILE" --etcd http://127.0.0.1:2379
}

# Usage: server BIN PORT [FLAG...]
server() {
  run "server$2" "$1/farheap" server --listen "127.0.0.1:$2" --failure-domain "$2" \
    --secret-file "$FARHEAP_SECRET_FILE" --coordinators "$FARHEAP_POOL" --capacity 2GiB "${@:3}"
}

# Usage: await_status BIN PATTERN
await_status() {
  for _ in {1..60}; do
    grep -q "$2" <("$1/farheap" status) && return
    sleep 1
  done
  echo "The status never matched $2:" && "$1/farheap" status
  return 1
}

# Usage: start_pool BIN
start_pool() {
  "$1/farheap" key new "$FARHEAP_SECRET_FILE"
  "$1/farheap" tenant key default "$FARHEAP_KEY_FILE" --secret-file "$FARHEAP_SECRET_FILE"
  run etcd etcd --data-dir "$folder/etcd"
  for port in 7400 7401; do coordinator "$1" $port; done
  for port in {7500..7503}; do server "$1" "$port"; done
  # Releases before 0.5 have no such command.
  [[ $("$1/farheap" --help) != *"  pool  "* ]] || "$1/farheap" pool init --timeout 60s
  for port in {7500..7503}; do await_status "$1" "^127.0.0.1:$port .* up  "; done
}

# Usage: upgrade_servers BIN PAUSE_SECONDS
upgrade_servers() {
  for port in {7500..7503}; do
    "$1/farheap" server drain "127.0.0.1:$port"
    server "$1" "$port"
    await_status "$1" "^127.0.0.1:$port .* up  "
    sleep "$2"
  done
}

# Usage: turn_disks_on BIN
turn_disks_on() {
  for port in {7500..7503}; do
    "$1/farheap" server --init --data-dir "$folder/disk$port"
    "$1/farheap" server drain "127.0.0.1:$port"
    server "$1" "$port" --data-dir "$folder/disk$port"
    await_status "$1" "^127.0.0.1:$port .* up  "
  done
  await_status "$1" "all wholly on disk"
}

# Usage: restart_from_disks BIN
restart_from_disks() {
  for name in coordinator{7400,7401} server{7500..7503} etcd; do crash "$name"; done
  run etcd etcd --data-dir "$folder/etcd"
  for port in 7400 7401; do coordinator "$1" $port; done
  for port in {7500..7503}; do server "$1" "$port" --data-dir "$folder/disk$port"; done
  await_status "$1" healthy
}

# Usage: store_heaps BIN EXPORTERS_BIN SEED
# Leaves the heap closed0 with every kind of container, and backup0 in a file alone.
store_heaps() {
  # An owner chooses among the containers by chance, so the stored heap gets one owner for each.
  mkdir "$folder/closed"
  local owner=0
  for container in $("$1/farheap-chaos" --help | grep -oP -- '--only.*{\K[^}]*' | tr , ' '); do
    timeout --preserve-status 4 "$1/farheap-chaos" client --folder "$folder/closed" --heap closed0 \
      --owner $((++owner)) --create true --only "$container" --seed "$3" --rate 3000
  done
  "$1/farheap-chaos" check "$folder/closed"
  "$1/farheap-chaos" work --heap backup --folder "$folder/backup" --seconds 5 --seed "$3" \
    --rate 3000 --clients 1
  "$2/farheap" heap export backup0 "$folder/export"
  "$2/farheap" heap remove backup0
}

# Usage: run NAME work BIN HEAP SECONDS SEED
work() {
  exec "$1/farheap-chaos" work --heap "$2" --folder "$folder/$2" --seconds "$3" --seed "$4" \
    --rate 3000 --clients 1
}

# For the processes named old and new, which must have outlasted the upgrade.
await_load() {
  kill -0 "${pids[old]}" "${pids[new]}"
  for name in old new; do
    wait "${pids[$name]}" || { tail "$folder/$name.log" && false; }
    tail -n 1 "$folder/$name.log"
    unset "pids[$name]"
  done
}

# Usage: read_all BIN FOLDER HEAP OWNER
read_all() { "$1/farheap-chaos" client --folder "$2" --heap "${3}0" --owner "$4" --audit-only true; }

# Usage: check_heap NEW_BIN PREVIOUS_BIN HEAP
# Both libraries read all of it, unless the previous one refuses it for its later format.
check_heap() {
  read_all "$1" "$folder/$3" "$3" 9997
  # A refusal is an error in a history, so the first try is kept out of the one that is judged.
  if [[ $(read_all "$2" "$folder" "$3" 1 2>&1) == *"upgrade the library"* ]]; then
    echo "The previous library refuses ${3}0."
  else
    read_all "$2" "$folder/$3" "$3" 9998
  fi
  read_all "$1" "$folder/$3" "$3" 9999
  "$1/farheap-chaos" check "$folder/$3"
  "$1/farheap" verify "${3}0"
}
