# shellcheck shell=bash
# Kind: lost data.
# Promise: UniqueField stands in for a stored unique_ptr, and the compiler catches all but two mistakes (docs/guides/porting.md). No fault.
# `Job job = std::move(q.front()); q.pop_front();` is how a standard queue of unique_ptrs is emptied. If a port misses
# this line, it compiles with no warning, and the pop frees the payload that `job` was meant to have.
# Cause: the move makes only a copy (include/farheap/detail/element_ref.hpp:144), and an Owned may be discarded in silence (owned.hpp:25).
# Shows every time. A warning of an unused result counts as a fix. The control takes the job from the pop.
# A fix to try: A field with a real move, or refuse that read.
# seconds: 10
pool
trigger=$(triggered && echo 1 || echo 0) seen=
for form in QUEUE LIST; do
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
holds "the moved jobs kept their payloads, or the compiler objects"
