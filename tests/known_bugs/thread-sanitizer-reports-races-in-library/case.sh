# shellcheck shell=bash
# Promise: the installed library links into a program.
# A program with one thread is built with -fsanitize=thread, puts one key and closes its heap. Races are reported.
# Cause: the library is not instrumented, so the sanitizer sees its memcpy and new, but not its atomics.
# The control is built with no sanitizer.
# timing: the sanitizer remembers only the last few accesses.
# seconds: 12
read -ra flags <<<"$(PKG_CONFIG_PATH=$PREFIX/lib/pkgconfig pkg-config --cflags --libs farheap)"
if triggered; then flags+=(-fsanitize=thread); fi
g++ -std=c++20 -O1 -g1 "$CASE/prog.cpp" "${flags[@]}" -o checked || unclear "it does not compile"
pool 64MiB 3
timeout 60 ./checked 2>report; status=$?
((status == 0)) && holds "no race was reported"
grep -q 'WARNING: ThreadSanitizer' report &&
  bug "$(grep -c 'WARNING: ThreadSanitizer' report) races were reported in a program with one thread, and the status is $status"
unclear "status $status: $(tail -n 1 report)"
