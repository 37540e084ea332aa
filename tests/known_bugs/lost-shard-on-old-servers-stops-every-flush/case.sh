# shellcheck shell=bash
# Kind: crash or hang.
# Promises: with a shard lost, a flush "saves the rest and throws once", and releases with one protocol version work together.
# A new program uses servers of 0.5.0. (upgrading.md has programs go last, and says that a newer one "may need" the new pool, but nothing
# refuses it.) Some shards are lost. The program crashes with a write that has reached only one of a lost shard's two new members. Each
# later owner's flush then throws `Unavailable`, with all remaining servers sound, until a program of 0.5.0 has opened the heap once.
# A program of 0.5.0 does not have it.
# Cause: 4194f3d8. A server of 0.5.0 gives 0 for the first owner in view, so every unsaved write is out of view. For one that is not on
# the first member, leave_out_writes_out_of_view (src/client/leveller.cpp:150) waits for a complete member, which a lost shard never gets.
# In the control the servers are new.
# A fix to try: Level as 0.5.0 did when no server has said what it has in view, or start a lost shard's stream without that write.
# timing
. "$CASE/common.sh"
[[ -n ${PREFIX_0_5:-} ]] || unclear "set PREFIX_0_5 to an installed 0.5.0"
servers=$(triggered && echo "$PREFIX_0_5" || echo "$PREFIX")
[[ -x $servers/bin/farheap ]] || unclear "it needs OLD_PREFIX (0.5.0)"
serve() { PATH=$servers/bin:$PATH start_server "$1" 128MiB; }
make_keys; start_etcd; start_coordinator
for port in 7501 7502 7503; do serve $port; done
ready 3
fill 3000
end "${server_at[7501]}" "${server_at[7502]}"
serve 7504; sleep 4
for port in 7503 7504; do
  rm -f writing; scribble & writer=$!
  wait_for 20 test -s writing || unclear "the writer did not start"
  nft add table ip f && nft add chain ip f o '{ type filter hook output priority 0; }' &&
    nft add rule ip f o tcp dport $port drop || unclear "it needs nft"
  sleep 0.3; end $writer
  ss -K -tn state fin-wait-1 "dport = :$port" >/dev/null  # Its machine's unsent packets go too.
  nft delete table ip f; sleep 4
  for owner in 1 2; do out=$(probe h 3000 write); [[ $out == *ERR* ]] || continue 2; done
  bug "two owners in a row cannot flush: $out"
done
holds "$out"
