# shellcheck shell=bash
# Kind: crash.
# Promise: CORE-25 and CORE-26. The budget covers "objects, their index and buffers", and a default one keeps the process
# within its cgroup's limit. No fault.
# Under a limit of 256 MiB, six threads change twelve values of 24 MiB in place, through pipelines.
# The program allocates nothing, and its visitor is noexcept. The kernel kills it, and its unflushed writes go with it.
# Cause (from reading):
# before each update, call_visitor (src/runtime/pipeline/visitor_call.hpp) copies the whole value into a std::string,
# in case the visitor throws. No budget counts that copy, and each thread has its own. A write guard's copy of the same
# value is taken from the budget (CoreSpace::try_copy_old_value).
# The control makes the same changes through write guards. The case needs a memory cgroup (v1).
# A fix to try: Take a large copy from the budget with Engine::try_lend, and return the visit to the ordinary call otherwise.
# timing
unset FARHEAP_BUDGET
pool 2GiB 3
sizes=(${MIB:-24} ${COUNT:-12} ${THREADS:-6})
FARHEAP_BUDGET=256MiB prog fill "${sizes[@]}" || unclear "the fill failed"
for try in 1 2 3 4 5 6; do
  capped $((${CAP_MIB:-256} << 20)) prog "$(triggered && echo pipeline || echo guard)" "${sizes[@]}" >out 2>&1
  case $? in
    0) ;;
    137) bug "in try $try, the kernel killed the program at its limit of ${CAP_MIB:-256} MiB" ;;
    *) unclear "the program failed: $(tail -n 1 out)" ;;
  esac
done 2>/dev/null
holds "$(tail -n 1 out)"
