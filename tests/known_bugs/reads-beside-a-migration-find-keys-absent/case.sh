# shellcheck shell=bash
# Kind: wrong answer.
# Promise: a migrated container takes the root's name "in one step", the handles of a removed root throw
#, and a process reads its own latest write. No fault.
# A thread reads a small map through an old handle while another calls `migrate_root`, or `remove_root`. Before the
# handle starts to throw, `get` says that flushed keys are absent, though a migration keeps them all. Beside
# `remove_root`, `size()` and loops also gave a part of a HashMap, a loop a part of an OrderedMap of 20,000 entries,
# `ListMap::get` an empty list, and a DataFrame no rows.
# Cause: a small, wholly local container is erased entry by entry, and closed only afterwards
# (src/runtime/heap/space_clear.cpp:75, src/runtime/catalog/catalog_freeing.cpp:38, 68). A large one is closed first.
# Shows in many rounds. The control stops the reader first.
# A fix to try: Make the program's calls throw before the first entry goes, and check again after each read. Roots with
# owning fields are emptied even earlier, by `free_owned_or_leak`.
# seconds: 12
# timing
pool
out=$(prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
