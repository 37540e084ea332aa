#include "runtime/catalog/key_stamps.hpp"

#include <optional>
#include <string>

#include "base/build_id.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/unpaid_records.hpp"
#include "runtime/interface/errors_unheard.hpp"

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

void KeyStamps::check_once(std::uint64_t container, FunctionRef<void(Build)> check) const {
  if (const std::lock_guard lock(mutex_); checked_.contains(container)) return;
  const std::string key = stamp_key(container);
  const std::optional<std::string> build = build_id();
  bool is_same = false;
  try_despite_loss([&] {
    const ReadPin stamp = settings_.read(key, Access::kOnce);
    is_same = stamp && stamp.bytes() == build;
  });
  const bool is_whole = try_despite_loss([&] { check(is_same ? Build::kSame : Build::kAnother); });
  if (!is_same) {
    // It is saved before any key of this build's. A full pool must still be read.
    try_despite_loss(
        [&] { put_first_unpaid(unwrap(settings_), key, is_whole ? build.value_or("") : ""); });
  }
  const std::lock_guard lock(mutex_);
  checked_.insert(container);
}

bool KeyStamps::may_have(std::uint64_t container) const {
  bool exists = true;
  try_despite_loss([&] { exists = static_cast<bool>(settings_.read(stamp_key(container))); });
  return exists;
}

void KeyStamps::erase_if_all_checked(std::uint64_t container) const {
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
