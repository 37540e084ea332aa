# shellcheck shell=bash
# Kind: broken promise. It needs OLD_PREFIX to be an installed 0.4.0 (3dd9ab7e).
# Promise: in a pool of 0.4, an export "is refused if [the heap] is in use" (docs/operating/clones.md). Step 1 of
# docs/operating/upgrading.md offers such exports, of "heaps that are not in use".
# The program is paused for a few seconds, with its connections open. `heap upgrade` refuses its heap as open. But
# `heap export` takes the heap and exits with 0. The program wakes to Fenced, and its writes since the last flush are gone.
# Cause: HeapImage::own (src/runtime/api/heap_image.cpp:49-62) is a plain open, which takes a heap from any silent owner.
# It lacks the check of `owner_connected` that apps/farheap/upgrade_command.cpp:17 has.
# It shows in every run. The control pauses the program for as long, with no export.
# A fix to try: Add the `owner_connected` check of `heap upgrade`.
# timing
[[ $("${OLD_PREFIX:-}/bin/farheap" --version 2>&1) == *0.4.* ]] || unclear "set OLD_PREFIX to an installed 0.4.0"
PREFIX=$OLD_PREFIX builds owner || unclear "the program does not compile"
PATH=$OLD_PREFIX/bin:$PATH pool 100MiB
owner >owner.log &
pid=$!
wait_for 10 grep -q ready owner.log || unclear "the program did not start"
kill -STOP $pid
if triggered; then "$PREFIX/bin/farheap" heap export orders orders.farheap >export.log 2>&1 & fi
sleep 6
kill -CONT $pid
touch go
wait $pid
case $(tail -n 1 owner.log) in
  saved) holds "the program kept its heap, and saved its writes" ;;
  Fenced) bug "the program got Fenced and lost 1,000 writes; the export said: $(tail -n 1 export.log)" ;;
esac
unclear "the program said $(tail -n 1 owner.log)"
