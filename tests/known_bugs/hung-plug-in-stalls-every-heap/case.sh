# shellcheck shell=bash disable=SC2154
# Promise: a plug-in that crashes or hangs fails that one call (docs/agents.md), and P5 (a miss takes under 5 s).
# A plug-in hangs on one value in a hundred. A call keeps requests in flight on every server, so all three block for 10 s, and
# again for each request that is queued. A miss of another heap takes 10 to 20 s, and the call throws Unavailable after 30 s.
# Cause: src/server/plugins/start_apart.cpp:21 and 33 block the worker, which also serves reads, for 10 s at a time.
# It showed in every run. CONTROL=1 has the plug-in crash instead.
# seconds: 50
# timing
g++ -std=c++20 -shared -fPIC -I"$PREFIX/include" "$CASE/agent.cc" -o agent.so || unclear "the plug-in does not compile"
pool 256MiB 3 --plugin ./agent.so
prog bystander >longest &
bystander=$!
sleep 2
if triggered; then prog hang; else prog crash; fi &
wait "$bystander" || unclear "the bystander failed"
longest=$(<longest)
((longest <= 5000)) && holds "another heap's longest miss took $longest ms"
bug "a miss of another heap took $longest ms"
