# shellcheck shell=bash disable=SC2154
# Promise: the pool survives the loss of any one server, and is upgraded while it runs (README.md, docs/operations.md).
# One server of five dies while the coordinator of a 0.1 pool is restarted as this release. The pool then says WAITING, repairs
# nothing and opens no heap, until an operator steps in. Pools of 0.2 and 0.3 hold.
# Cause: `vouched` (src/coordinator/catalog_check.cpp) distrusts records with no witnesses, and 0.1 wrote none.
# It shows in every run. CONTROL=1 leaves out the death.
# It needs FIRST_SOURCE, a tree of 0.1.0 that is built in build/.
# seconds: 14
[[ -n ${FIRST_SOURCE:-} ]] || unclear "it needs FIRST_SOURCE"
read -ra libraries <<<"$(PKG_CONFIG_PATH=$FIRST_SOURCE/build pkg-config --libs farheap)"
g++ -std=c++20 "$CASE/old.cc" -I"$FIRST_SOURCE/include" -L"$FIRST_SOURCE/build" "${libraries[@]}" -o old || unclear "it does not compile"
PATH=$FIRST_SOURCE/build/bin:$PATH pool 512MiB 5
./old || unclear "the load failed"
victim=$(farheap heap show h | grep -oE ':750[1-5]' | head -n 1 | tr -d :)
kill "${coordinator_at[7400]}"
wait "${coordinator_at[7400]}"
triggered && kill -9 "${server_at[$victim]}"
start_coordinator
wait_for 8 healthy && holds "the pool is healthy"
bug "after 8 s: $(farheap status | head -n 1)"
