#include "runtime/catalog/key_stamps.hpp"

#include <string>

#include "farheap/errors.hpp"
#include "runtime/catalog/unpaid_records.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {
namespace {

std::string stamp_key(std::uint64_t container) {
  return std::string("keys").append(reinterpret_cast<const char*>(&container), sizeof container);
}

// False if it met a lost shard. The rest of the heap must still open.
bool try_despite_loss(FunctionRef<void()> work) try {
  const ErrorsUnheard by_the_caller;
  work();
  return true;
} catch (const DataLost&) {
  return false;
}

}  // namespace

void KeyStamps::check_once(std::uint64_t container, FunctionRef<void()> check) const {
  if (const std::lock_guard lock(mutex_); checked_.contains(container)) return;
  const std::string key = stamp_key(container);
  const std::string_view outcome = try_despite_loss(check) ? "1" : "";
  try_despite_loss([&] {
    if (unwrap(settings_).heap().is_published()) return;
    if (const ReadPin stamp = settings_.read(key, Access::kOnce); stamp && stamp.bytes() == outcome)
      return;
    // It is saved before any key of this build's. A full pool must still be read.
    put_first_unpaid(unwrap(settings_), key, outcome);
  });
  const std::lock_guard lock(mutex_);
  checked_.insert(container);
}

bool KeyStamps::may_have(std::uint64_t container) const {
  bool exists = true;
  try_despite_loss([&] { exists = static_cast<bool>(settings_.read(stamp_key(container))); });
  return exists;
}

void KeyStamps::erase_if_all_checked(std::uint64_t container) const {
  if (unwrap(settings_).heap().is_published()) return;
  try_despite_loss([&] {
    ReadPin stamp = settings_.read(stamp_key(container));
    if (!stamp || stamp.bytes().empty()) return;
    stamp.reset();
    erase(container);
  });
}

void KeyStamps::erase(std::uint64_t container) const {
  settings_.erase_last(stamp_key(container));
  const std::lock_guard lock(mutex_);
  checked_.erase(container);
}

}  // namespace farheap::runtime
