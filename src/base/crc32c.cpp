#include "base/crc32c.hpp"

#include <isa-l/crc.h>

#include <climits>

#include "base/check.hpp"

namespace farheap {

std::uint32_t crc32c(std::string_view bytes, std::uint32_t previous) noexcept {
  FARHEAP_CHECK(bytes.size() <= INT_MAX);
  // ISA-L only reads the buffer, and leaves both inversions to its caller.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

}  // namespace farheap
