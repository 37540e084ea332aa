# shellcheck shell=bash disable=SC2154
# Promise: trouble on one server does not fail an agent call (agents.md), and InvalidArgument means a wrong call.
# One server of two has no spare descriptor when its first plug-in call comes. The call throws InvalidArgument, though
# the other copy could have run it.
# Cause: a failure to start the process (src/server/plugins/start_apart.cpp:27) is answered as a bad
# request, not as `Interrupted`. It shows in every run. CONTROL=1 leaves the limit alone.
# seconds: 8
# timing
g++ -std=c++20 -O1 -shared -fPIC -I"$PREFIX/include" "$CASE/agent.cc" -o agent.so || unclear "no plug-in"
pool 128MiB 2 --plugin "$PWD/agent.so"
prog >out 2>&1 &
program=$!
wait_for 30 test -e loaded || unclear "no load: $(<out)"
if triggered; then prlimit --pid "${server_at[7501]}" --nofile=3: || unclear "no limit can be set"; fi
touch go
wait $program
[[ $(<out) == 100 ]] && holds "the plug-in counted 100 keys"
bug "the call failed: $(<out)"
