# shellcheck shell=bash
# Kind: lost data.
# Promise: "A copy of an owning field frees nothing" (docs/reference/failures.md), and "Storing or exchanging it again
# throws" (docs/reference/owning-pointers.md, which admits that one check in 8,192 misses for a worn object). No fault.
# A job goes round a queue. After 5,000 rounds the program keeps a copy of it, and wrongly stores or exchanges that in each
# later round. Thousands of tries throw UsageError. Then one passes, and its end frees the payload of the job in hand.
# Cause: a worn object's tickets repeat, so the copy has the bytes of the held field (src/containers/fresh_serials.hpp:33).
# Shows every time. The control takes its copy in the tenth round, before the object is worn.
# A fix to try: More bits, or a field with a real copy constructor.
pool
trigger=$(triggered && echo 1 || echo 0) seen=
for form in STORE EXCHANGE; do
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
holds "the job kept its payload for 40,000 rounds"
