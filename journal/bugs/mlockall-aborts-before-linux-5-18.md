# Mlockall aborts before linux 5 18

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A program with `mlockall` aborts on Linux 5.14 to 5.17, which install.md allows. A seccomp filter stands in for the kernel.

**Cause,** from reading. Mapping::release (src/base/mapping.cpp:103) checks that MADV_DONTNEED_LOCKED succeeds, and that came with Linux 5.18. No such kernel is run here: old-kernel.cpp is a seccomp filter that answers that one advice with EINVAL, as they do.

**Fix.** None yet. One to try: `munlock` the range first.

**Test.** `tests/known_bugs/mlockall-aborts-before-linux-5-18`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
