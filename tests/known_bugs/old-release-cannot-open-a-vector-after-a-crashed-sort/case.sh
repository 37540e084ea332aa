# shellcheck shell=bash
# Promise: releases work together; 0.2 refuses only a heap that was imported or used a group or
# OrderedMap.
# A 0.3 program is killed in sort or rearrange of a Vector<std::string>, and the operator goes back
# to the 0.2 build. The heap is still format 2, so 0.2 opens it, but root() throws TypeMismatch at
# every start. Only a 0.3 program mends it.
# Cause: src/containers/undo_copy.cpp:179-183 saves a longer "u" record, and a stream of blocks,
# without raising the format. Shows every time. Needs OLD_PREFIX. Control: the program that is
# killed is the 0.2 build too.
# seconds: 30
# timing
[[ -n ${OLD_PREFIX:-} ]] || unclear "needs OLD_PREFIX"
g++ -std=c++20 -O1 "$CASE/prog.cpp" $(PKG_CONFIG_PATH=$OLD_PREFIX/lib/pkgconfig pkg-config --cflags --libs farheap) -o old-prog ||
  unclear "it does not compile with 0.2"
pool 256MiB 3
if triggered; then prog crash; else ./old-prog crash; fi
(($? == 137)) || unclear "it was not killed"
out=$(./old-prog read) || unclear "the reader failed: $out"
echo "0.3 then says: $(prog read)"
[[ $out == "1000 of"* || $out == *"upgrade the library"* ]] && holds "$out" || bug "0.2 says: $out"
