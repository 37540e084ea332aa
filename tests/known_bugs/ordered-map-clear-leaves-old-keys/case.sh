# shellcheck shell=bash
# Promise: a process reads its own latest write; OrderedMap's calls are thread-safe, and only a
# crash leaves clear() part done.
# No fault is needed. OrderedMap::clear() returns and leaves entries that were there before it
# began, if another thread puts other keys.
# Cause: clear (src/containers/tree/tree.cpp:123) notes where a leaf ends in next_leaf(), lets the
# leaf go, and empties it later. If a put splits it in between, only the lower half is emptied, and
# the walk goes on past the upper half. It shows in every run, within seconds. CONTROL=1 stops the
# other threads before each clear().
# seconds: 30
# timing
pool 256MiB 3
read -r bad rounds left < <(prog "$(triggered && echo overlap || echo apart)") || unclear "the program failed"
((bad == 0)) && holds "no old key was left in $rounds clears"
bug "$bad of $rounds clears returned with old keys still in the map, $left in all"
