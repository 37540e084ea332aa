# shellcheck shell=bash
# Promise: types.md: a migration's function "may store copies of the old root's owning fields", and
# promises.md: a crash that leaves an object with two owners means only that collect must free it.
# A program moves an owning value from one key to another, and crashes with only the new key saved.
# From then on, every migrate_root that carries the fields over throws UsageError.
# Cause: try_claim_for_copy (src/containers/value_change.cpp:179) accepts one copy of a unique field
# in a migration, and refuses the second even if the object is in doubt.
# It shows every time. The control closes the heap in place of the crash.
# seconds: 20
# timing
pool 256MiB 3
prog "$(triggered && echo crash || echo close)"
prog migrate >/dev/null && holds "the root was migrated"
error=$(prog migrate)
(($? == 3)) || unclear "the second migration gave another result"
bug "both migrations threw: $error"
