# shellcheck shell=bash
# Kind: broken promise.
# Promise: storing a copy of an owning field elsewhere "throws UsageError" (docs/reference/owning-pointers.md), and "a
# container frees what the values that it drops own" (docs/reference/failures.md). No fault. The first page admits this
# exception: "A write guard cannot refuse a copy".
# `running.find_for_write(id)->payload = job.payload`, on a job from get(), gives no error. If the source was erased first,
# the field is stored as null. If both are erased after a flush, the object is never freed.
# Cause: a guard looks at its fields only as it ends, when it cannot throw (src/containers/value_change.cpp:245, 412).
# Shows every time. The control stores the same copy with put(), which throws.
# A fix to try: No write guards for such types, or an error at the next flush.
# seconds: 11
pool
trigger=$(triggered && echo 1 || echo 0) seen=
for form in MOVED TWO_OWNERS; do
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
holds "the copy is refused, or its object lasts as long as its owners"
