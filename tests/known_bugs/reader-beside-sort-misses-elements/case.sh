# shellcheck shell=bash
# Kind: wrong answer.
# Promises: "Every call is thread-safe", "so a lock that only protected the container can go" (docs/guides/porting.md),
# and "rearrange() happens whole or not at all" (docs/promises.md). No fault, and default settings.
# One thread calls `v.sort()`. Another scans the vector, wholly within that call. The scan has some elements twice and
# lacks others, with no error, so a total is wrong. docs/reference/containers.md:69 only warns of it.
# Cause: a sort holds up writers, but readers take the chunks as they are (src/containers/sequence_rearrange.cpp).
# Shows every time. The control puts a std::mutex around the sort and each scan.
# A fix to try: Make readers wait.
# seconds: 10
# timing
pool
out=$(prog "$(triggered && echo free || echo locked)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
