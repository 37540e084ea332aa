#include "runtime/interface/space.hpp"

#include <fmt/core.h>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {

WritePause& Space::write_pause() const { return heap().write_pause(); }

bool Space::admits_writer_at_gate(const Caller& writer, std::uint32_t new_pins) const {
  return write_pause().try_admit(writer.is_mid_change(new_pins));
}

void Space::throw_closed() const {
  heap().check_owned();
  throw UsageError(fmt::format("\"{}\" is used after it was removed or its heap \"{}\" was closed",
                               name(), heap().name()));
}

void check_sizes(std::string_view key, std::size_t value_bytes) {
  if (key.size() > kMaxKeyBytes) {
    throw InvalidArgument(
        fmt::format("a key of {} bytes is over the limit of {}", key.size(), kMaxKeyBytes));
  }
  if (value_bytes > kMaxObjectBytes) {
    throw InvalidArgument(fmt::format("an object of {} bytes is over the limit of {}; split it up",
                                      value_bytes, format_bytes(kMaxObjectBytes)));
  }
}

}  // namespace farheap::runtime
