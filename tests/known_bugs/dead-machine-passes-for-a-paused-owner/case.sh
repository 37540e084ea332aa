# shellcheck shell=bash
# Kind: broken promise.
# Promise: docs/promises.md, "If its machine is silent, it opens after a few seconds".
# A paused owner's socket fills as servers restart. Its machine then dies. A plain open throws HeapInUse ("which is paused")
# until the kernel's next probe of the closed window: about 30 s here, and up to 120 s after a longer pause.
# The control restarts no server, so the socket does not fill.
# Cause: Wire::host_answers (src/transport/wire.cpp:145) takes tcpi_probes == 0 for life, however old the last answer is.
# The owner's machine is a network namespace. From Linux 6.15 on, nodes keep the probes 2 s apart, and the case holds.
# timing
# seconds: 60
unshare --net sleep 1000 & machine=$!
sleep 0.3
there() { nsenter -t $machine -n "$@"; }
ip link add v0 type veth peer name v1 netns $machine || unclear "no veth"
ip addr add 10.9.0.1/24 dev v0; ip link set v0 up
there ip addr add 10.9.0.2/24 dev v1; there ip link set v1 up
eval "$(declare -f start_coordinator start_server | sed 's/--listen "127.0.0.1/--listen "10.9.0.1/')"
export FARHEAP_POOL=10.9.0.1:7400
pool 256MiB 4
nsenter -t $machine -n prog hold >owner.out 2>owner.err & owner=$!
wait_for 40 test -e ready || unclear "the owner did not start"
kill -STOP $owner
for port in 750{1..4} 750{1..4}; do
  if ! triggered || ss -tno 'sport = 7400 and dst 10.9.0.2' | grep -q persist; then break; fi
  kill "${server_at[$port]}"; wait "${server_at[$port]}"; start_server $port 256MiB; sleep 3
done
# The kernel's probes of the full socket get ever rarer. Wait for a gap of over 20 s.
rare() { ss -tno 'sport = 7400 and dst 10.9.0.2' | grep -E 'persist,([2-5][0-9]sec|[0-9]+min)'; }
if triggered; then
  wait_for 40 rare || ss -tno 'sport = 7400 and dst 10.9.0.2' | grep -q persist || unclear "the socket did not fill"
else
  sleep 25
fi
ss -tno 'sport = 7400 and dst 10.9.0.2'
there ip addr flush dev v1; kill -9 $owner; died=$SECONDS
until out=$(prog count); do last=$out; ((SECONDS - died < 70)) || break; sleep 1; done
((SECONDS - died > 12)) && bug "for $((SECONDS - died)) s after its owner's machine died: $last"
holds "opened after $((SECONDS - died)) s: $out"
