# shellcheck shell=bash
# Kind: wrong answer. It needs OLD_PREFIX to be an installed 0.6.0.
# Promise: "Release 0.7 runs beside 0.6" (UPG-1). A reader gets Fenced only for "a version that was removed" (PUB-3, PUB-5), and
# "failover and repair work as for any heap" (PUBP-1). The manual says to publish only once every node is new, as is done here.
# Later one server of 0.6 joins, as from an old machine image, or after one machine is rolled back. The pool takes it, gives it
# copies of the version, and says healthy. Each reader that greets it is thrown Fenced: "has been removed; open the current
# version instead". The version is current, and every shard has a copy on a server of 0.7.
# Cause: only check_publication (src/coordinator/heaps/versions.cpp) looks at servers' releases; placement does not. The old
# server answers a greeting with no token with kFenced (inferred), and SessionContext::fence (src/client/session_context.cpp)
# takes one server's word for the removal.
# In the control the new server is of 0.7.
# timing
[[ $("${OLD_PREFIX:-}/bin/farheap" --version 2>&1) == *0.6.* ]] || unclear "set OLD_PREFIX to an installed 0.6.0"
pool 256MiB 2
kv write draft 20000 v1 rates || unclear "no version"
if triggered; then PATH=$OLD_PREFIX/bin:$PATH start_server 7503 256MiB; else start_server 7503 256MiB; fi
has_copies() { farheap heap show rates@1 | grep -q 7503; }
wait_for 20 has_copies
sleep 3
wait_for 30 healthy || unclear "the pool is not healthy"
read=$(kv published rates 20000)
[[ $read == "version 1: v1=20000 " ]] && holds "a reader: $read"
[[ $read == *"has been removed"* ]] && farheap heap show rates@1 >/dev/null && bug "rates@1 is listed and healthy, but a reader gets $read"
unclear "a reader: $read"
