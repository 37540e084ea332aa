#include "farheap/guards.hpp"

#include <cstring>
#include <functional>

namespace farheap::detail {

void append_pinned(WritePin& pin, std::string_view bytes) {
  const std::string_view old = pin.view();
  // The value may move as it grows, and take `bytes` with it.
  const bool own = std::less_equal()(old.data(), bytes.data()) &&
                   std::less()(bytes.data(), old.data() + old.size());
  const std::ptrdiff_t own_offset = own ? bytes.data() - old.data() : 0;
  pin.resize(old.size() + bytes.size());
  if (bytes.empty()) return;
  char* const value = pin.bytes().data();
  std::memcpy(value + old.size(), own ? value + own_offset : bytes.data(), bytes.size());
}

}  // namespace farheap::detail
