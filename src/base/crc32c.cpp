#include "base/crc32c.hpp"

#include <isa-l/crc.h>

#include <climits>

#include "base/check.hpp"

namespace farheap {

namespace {

// ISA-L's AVX-512 code returns with the upper halves of the vector registers in use. Until they are
// cleared, the thread's ordinary SSE instructions can run less than half as fast.
void clear_upper_registers() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx")) __asm__ volatile("vzeroupper");
#endif
}

}  // namespace

[[gnu::noinline]] std::uint32_t crc32c(std::string_view bytes, std::uint32_t previous) noexcept {
  FARHEAP_CHECK(bytes.size() <= INT_MAX);
  // ISA-L only reads the buffer, and leaves both inversions to its caller.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  const std::uint32_t crc = ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
  clear_upper_registers();
  return crc;
}

}  // namespace farheap
