# GCC 13 did not compile the library, nor GCC 14 the headers

**Found by:** A model-run build with conda-forge's compilers.

**How it showed:** `#include <farheap/farheap.hpp>` failed with "parameter packs not expanded", and `leaf_walk.cpp` failed on an
assignment. Under `-fno-rtti`, the headers gave only errors about `typeid`.

**Cause:** CI had only GCC 12 and Clang 19. Later GCCs reject one use of `kBuiltFromFields` with its default argument, and a braced
list that is assigned to an `optional`.

**Fix:** Both types are spelled out. `storable.hpp` starts with an `#error` if there is no RTTI, which names the stored types.

**Test:** CI's `newest_gcc` stage, and a check of the first error in `tests/install/run`.

**Cost:** 17 CPU minutes in CI.

**Tried and failed:** conda-forge's GCC brings glibc 2.34, which lacks `epoll_pwait2` and `MADV_DONTNEED_LOCKED`, so the stage points it at
Debian's. Debian 12's Abseil uses `uintptr_t` without `<cstdint>`, which GCC 16 no longer supplies by chance, so the stage passes `-include cstdint`.
