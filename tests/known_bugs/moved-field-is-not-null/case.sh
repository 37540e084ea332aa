# shellcheck shell=bash
# Kind: wrong answer.
# Promise: UniqueField stands in for a stored unique_ptr, and the compiler catches all but two mistakes (docs/guides/porting.md). No fault.
# `auto job = std::move(slot.waiting);` in an update empties the slot with a unique_ptr. Here the slot keeps its job, so that
# is taken again each time. `slot.running = std::move(slot.waiting);` under a write guard leaves the job in both fields.
# Cause: a field is trivially copyable, so its move is a copy (include/farheap/unique_ptr.hpp:63).
# Shows every time. The control moves with exchange(nullptr).
# A fix to try: A field with a real move.
# seconds: 12
pool
trigger=$(triggered && echo 1 || echo 0) seen=
for form in UPDATE GUARD; do
  if ! builds prog -D$form -DTRIGGER="$trigger"; then
    builds prog -D$form -DTRIGGER=0 || unclear "the control does not compile: $(grep -m 1 error prog.errors)"
    continue
  fi
  out=$(timeout 60 prog "${form,,}" 2>&1)
  code=$?
  case $code in
    0) ;;
    10) seen+="${seen:+; }$out" ;;
    *) unclear "$form ended with status $code: $out" ;;
  esac
done
[[ -z $seen ]] || bug "$seen"
holds "a moved field is null, or the move is refused"
