#include "base/random_id.hpp"

#include <unistd.h>

#include "base/system_error.hpp"

namespace farheap {

void fill_random(std::span<std::byte> bytes) {
  if (getentropy(bytes.data(), bytes.size()) != 0) throw_errno("cannot get random bytes");
}

std::uint64_t random_id() {
  std::uint64_t id = 0;
  while (id == 0) fill_random(std::as_writable_bytes(std::span(&id, 1)));
  return id;
}

}  // namespace farheap
