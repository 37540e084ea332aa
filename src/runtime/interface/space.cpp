#include "runtime/interface/space.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <mutex>

#include "base/check.hpp"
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

void Space::freeze(std::string_view key) {
  const std::lock_guard lock(frozen_keys_lock_);
  frozen_keys_.emplace_back(key);
  Life open = Life::kOpen;
  life_.compare_exchange_strong(open, Life::kFrozen);
}

void Space::thaw(std::string_view key) {
  const std::lock_guard lock(frozen_keys_lock_);
  const auto found = std::ranges::find(frozen_keys_, key);
  FARHEAP_CHECK(found != frozen_keys_.end());
  frozen_keys_.erase(found);
  Life frozen = Life::kFrozen;
  if (frozen_keys_.empty()) life_.compare_exchange_strong(frozen, Life::kOpen);
}

bool Space::is_frozen_for_caller(std::string_view key) const {
  if (!has_frozen_keys() || lets_caller_tidy_up() || Caller::current().makes_own_changes()) {
    return false;
  }
  const std::lock_guard lock(frozen_keys_lock_);
  return std::ranges::any_of(frozen_keys_, [&](const std::string& frozen) {
    return key.empty() || frozen.empty() || frozen == key;
  });
}

void Space::check_writable_slowly(std::string_view key) const {
  check_open();
  if (!is_frozen_for_caller(key)) return;
  throw UsageError(fmt::format(
      "\"{}\" was not changed, since migrate_root is converting it, and it must be whole if that "
      "fails; only read the old root, as a loop does",
      name()));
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
