# shellcheck shell=bash
# Kind: crash or hang.
# Promise: docs/reference/library.md: the budget covers buffers.
# A map of small values has one of 32 MiB in each of its last eight pages. A loop or a clone is killed at a limit of 96 MiB.
# Cause: after four small pages a clone asks for eight at once, and a loop for four, and no request can bound its reply.
# Both drop a large page that comes early, but each link to a server first takes in its whole frame.
# The control has one large value.
# timing
# seconds: 8
pool 512MiB 4
if triggered; then large=8; else large=1; fi
FARHEAP_BUDGET=256MiB prog build $large || unclear "the map was not built"
export FARHEAP_BUDGET=32MiB
for mode in loop clone; do
  out=$(capped $((96 << 20)) prog $mode)
  status=$?
  ((status == 137)) && bug "a $mode that met large values after small ones was killed at a limit of 96 MiB"
  ((status == 0)) || unclear "status $status: $out"
done
holds "both ended"
