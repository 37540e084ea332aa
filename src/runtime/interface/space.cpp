#include "runtime/interface/space.hpp"

#include <fmt/core.h>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {

Space::Space(OpenHeap& heap, protocol::ContainerId id, std::uint64_t seed, bool temporary)
    : seed_(seed), temporary_(temporary), id_(id), heap_of_space_(heap), heap_gate_(heap.gate()) {}

bool Space::lets_caller_tidy_up() const {
  return heap_gate_.lets_caller_tidy_up() ||
         (running_caller != nullptr && running_caller == remover_);
}

void Space::throw_closed() const {
  heap().check_owned();
  if (heap_gate_.stage(HeapGate::Keeper::kHandover) == HeapGate::Stage::kSealed)
    heap_gate_.check_not_sealed();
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
