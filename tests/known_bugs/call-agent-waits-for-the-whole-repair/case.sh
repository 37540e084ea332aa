# shellcheck shell=bash
# Kind: broken promise.
# Promise: during failover, remote reads slow down for at most 5 s (docs/promises.md). docs/reference/agents.md admits this one.
# One of three servers is killed during a call_agent over a map. The call waits until every shard has two copies again,
# and throws Unavailable after 30 s, though every object is readable: the same call, made again, returns at once.
# A delay between the servers stands in for a repair of many gigabytes.
# Cause: src/client/shard_requests.cpp:170.
# Shows every time. The control kills the server before the call.
# A fix to try: Send it again, as a new call would be.
# seconds: 40
# timing
g++ -std=c++20 -shared -fPIC -I"$PREFIX/include" "$CASE/agent.cc" -o agent.so || unclear "the plug-in does not compile"
pool 512MiB 3 --plugin ./agent.so
out=$(prog "$(triggered && echo trigger || echo control)" "${server_at[7502]}" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
