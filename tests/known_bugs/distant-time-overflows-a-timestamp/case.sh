# shellcheck shell=bash
# Kind: a limit of std::chrono (docs/limits.md). No fault.
# sys_days::max() is pushed to a Vector<Timestamp>, and reads back as a day in 1969.
# Cause: Timestamp is a standard type, and std::chrono's conversion overflows before the library is called. The control converts through a Cell.
# seconds: 2
pool
out=$(prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in
  0) holds "$out" ;;
  10) bug "$out" ;;
  *) unclear "the program failed: $out" ;;
esac
