# shellcheck shell=bash
# Promise: in step 1 of an upgrade the new `farheap` can export heaps, and older programs keep working.
# The operator backs up a heap of a 0.1 program with the new tool. That program can never open the heap again ("has format 2"),
# nor an import of the backup. Nothing is lost: a rebuilt program reads it.
# Cause: the export opens the heap, and every open raises the format (src/runtime/heap/catalog.cpp).
# It shows in every run. CONTROL=1 leaves out the export. It needs FIRST_SOURCE, a tree of 0.1.0 that is built in build/.
# seconds: 6
[[ -n ${FIRST_SOURCE:-} ]] || unclear "it needs FIRST_SOURCE"
read -ra libraries <<<"$(PKG_CONFIG_PATH=$FIRST_SOURCE/build pkg-config --libs farheap)"
g++ -std=c++20 "$CASE/old.cc" -I"$FIRST_SOURCE/include" -L"$FIRST_SOURCE/build" "${libraries[@]}" -o old || unclear "it does not compile"
pool
./old || unclear "the load failed"
if triggered; then farheap heap export h backup || unclear "the export failed"; fi
got=$(./old 2>&1) && holds "the program of 0.1 opened its heap"
bug "after an export: $(tail -n 1 <<<"$got")"
