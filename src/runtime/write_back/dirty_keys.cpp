#include "runtime/write_back/dirty_keys.hpp"

#include <cstdint>
#include <mutex>
#include <utility>

#include "base/units.hpp"
#include "protocol/wire.hpp"

namespace farheap::runtime {
namespace {

using DirtyKeyLength = std::uint16_t;

constexpr std::size_t kMostDirtyKeyBytes = 128 * kKiB;
// All containers together keep within this share of a budget.
constexpr std::size_t kBudgetBytesPerDirtyKeyByte = 128;

std::atomic<std::size_t> dirty_key_bytes_in_process{0};

}  // namespace

void DirtyKeys::record(std::string_view key) {
  const std::lock_guard lock(lock_);
  if (!is_complete_) return;
  const auto length = static_cast<DirtyKeyLength>(key.size());
  keys_.append(reinterpret_cast<const char*>(&length), sizeof length).append(key);
  if (keys_.capacity() == charged_bytes_) return;
  charge_locked(keys_.capacity());
  if (keys_.capacity() > kMostDirtyKeyBytes ||
      dirty_key_bytes_in_process * kBudgetBytesPerDirtyKeyByte > arena_.limit_bytes()) {
    is_complete_ = false;
    clear_locked();
  }
}

std::optional<std::string> DirtyKeys::take() {
  const std::lock_guard lock(lock_);
  if (!is_complete_.exchange(true)) return std::nullopt;
  return clear_locked();
}

std::string_view DirtyKeys::next(std::string_view& keys) {
  const std::string_view key =
      keys.substr(sizeof(DirtyKeyLength), protocol::load<DirtyKeyLength>(keys.data()));
  keys.remove_prefix(sizeof(DirtyKeyLength) + key.size());
  return key;
}

void DirtyKeys::give_up() {
  const std::lock_guard lock(lock_);
  is_complete_ = false;
  clear_locked();
}

std::string DirtyKeys::clear_locked() {
  charge_locked(0);
  std::string keys;
  keys.swap(keys_);
  return keys;
}

void DirtyKeys::charge_locked(std::size_t bytes) {
  const std::size_t more = bytes - std::exchange(charged_bytes_, bytes);
  if (more == 0) return;
  dirty_key_bytes_in_process += more;
  arena_.charge(static_cast<std::int64_t>(more));
}

}  // namespace farheap::runtime
