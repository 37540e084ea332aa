# shellcheck shell=bash
# Promise: releases work together; 0.2 refuses only a heap that was imported or used a group or
# OrderedMap.
# After a crash, a 0.3 program stores into a large Cache and closes cleanly before it has recounted
# it. The operator goes back to the 0.2 build. The heap is still format 2, so 0.2 opens it, but put
# and size throw TypeMismatch at every start.
# Cause: src/containers/second_chance.cpp:92-95 appends the recount's progress to the summary "s"
# without raising the format. Shows every time. Needs OLD_PREFIX. Control: the 0.2 build makes that
# run too.
# seconds: 30
# timing
[[ -n ${OLD_PREFIX:-} ]] || unclear "needs OLD_PREFIX"
g++ -std=c++20 -O1 "$CASE/prog.cpp" $(PKG_CONFIG_PATH=$OLD_PREFIX/lib/pkgconfig pkg-config --cflags --libs farheap) -o old-prog ||
  unclear "it does not compile with 0.2"
pool 256MiB 3
prog crash
if triggered; then prog put; else ./old-prog put; fi
./old-prog check
out=$(./old-prog check) || unclear "the reader failed: $out"
[[ $out == size* || $out == *"upgrade the library"* ]] && holds "$out" || bug "0.2 says: $out"
