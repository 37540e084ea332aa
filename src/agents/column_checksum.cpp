// Any inline function of another header would be compiled for AVX2 here, and then shared.
#include "agents/column_checksum.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace farheap::agents {

std::uint32_t wide_column_checksum(const char* bytes, std::size_t size) {
  return static_cast<std::uint32_t>(XXH3_64bits(bytes, size));
}

}  // namespace farheap::agents
