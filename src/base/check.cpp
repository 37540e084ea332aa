#include "base/check.hpp"

#include <cstdio>
#include <cstdlib>

#include "base/uncancellable.hpp"

namespace farheap {

void check_failed(const char* condition, const char* file, int line) noexcept {
  const Uncancellable uncancellable;
  std::fprintf(stderr, "farheap: internal error at %s:%d: %s does not hold\n", file, line,
               condition);
  std::abort();
}

}  // namespace farheap
