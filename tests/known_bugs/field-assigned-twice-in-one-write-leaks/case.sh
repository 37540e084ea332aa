# shellcheck shell=bash
# Kind: broken promise.
# Promise: "Owning pointers free it for you", and a field "that the open write made" owns its object (docs/reference/owning-pointers.md). No fault.
# `page.body = make_unique(...)` twice in one update, or under one write guard, leaves the first new object allocated for good.
# One such assignment frees the old object, as with a unique_ptr, so nothing warns of the second.
# Cause: `=` on a field copies bytes (include/farheap/unique_ptr.hpp:63), and a write settles only the fields of its
# old and its final value (detail/owning_writes.hpp:72-90 and 254-259).
# Shows every time. The control calls reset() in place of `=`.
# A fix to try: At the end of a write, drop what it made and did not store.
# seconds: 15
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
holds "each replaced object was freed"
