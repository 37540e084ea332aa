# shellcheck shell=bash disable=SC2154
# Promise: a plug-in that spends 10 s on one object fails that one call, which throws InvalidArgument (docs/agents.md).
# A plug-in hangs on one value. Its server stops answering, and is replaced in each heap that is in use there. The call
# goes on to a second server, which does the same, and throws Unavailable ("two servers were lost") after 5 s.
# Cause: src/server/plugins/start_apart.cpp:21 and 33 block the worker for 10 s, but a server that an owner cannot reach is replaced after 2 s.
# So the limit's InvalidArgument never reaches the caller. It shows in every run. CONTROL=1 has the plug-in crash instead.
# seconds: 20
# timing
g++ -std=c++20 -shared -fPIC -I"$PREFIX/include" "$CASE/agent.cc" -o agent.so || unclear "the plug-in does not compile"
pool 256MiB 4 --plugin ./agent.so
if triggered; then got=$(prog hang); else got=$(prog crash); fi
[[ $got == InvalidArgument* ]] && holds "the call threw $got"
[[ $got == Unavailable* ]] || unclear "the call gave: $got"
bug "the call threw $got"
