# shellcheck shell=bash
# Kind: broken promise.
# types.md: root() throws TypeMismatch if a type's name or layout "has changed", and "only what both programs see is compared".
# One source file with an __int128 field is built with -std=gnu++20, CMake's default, and with -std=c++20, as in install.md.
# Neither build opens the other's root, though the type and its bytes are the same.
# Cause: include/farheap/detail/shape.hpp:185 asks std::is_arithmetic, which libstdc++ makes true for __int128 only in a GNU mode.
# In the other it is described as an opaque type. Shows every time. In the control both builds use gnu++20.
# A fix to try: Treat `__int128` as a number, and accept both stored forms.
# seconds: 9
builds prog -std=gnu++20 || holds "it does not compile: $(grep -m1 error prog.errors)"
mv bin/prog bin/first
builds prog "$(triggered && echo -std=c++20 || echo -std=gnu++20)" || holds "it does not compile: $(grep -m1 error prog.errors)"
pool 128MiB 2
first write || unclear "the first build could not write"
out=$(prog read)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
