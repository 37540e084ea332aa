// Accounts for the claims of a value with owning fields while a cache stores it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "farheap/detail/cache_core.hpp"
#include "farheap/detail/owning_writes.hpp"

namespace farheap::detail {

template <class V>
class OwningReplacement final : public CacheCore::Replacement {
 public:
  explicit OwningReplacement(const ObjectSpace& holder) : holder_(holder), store_(holder) {}

  /// Returns the bytes to store.
  std::string prepare(typename Stored<V>::In value) {
    V stored = copy_of<V>(value_.emplace(copy_of<V>(value)));
    leave_claims(stored);
    whole_store_.emplace(holder_);
    std::string scratch;
    return std::string(Stored<V>::bytes(stored, scratch));
  }
  void begin(std::optional<std::string_view> old_value) override {
    store_.begin();
    claims_.emplace();
    if (old_value) claims_->replaces(*old_value);
    V stored = copy_of<V>(*value_);
    claims_->adopt(stored);
  }
  void commit() override { claims_->commit(); }

 private:
  const ObjectSpace& holder_;
  /// So that nothing is freed between two attempts, or under the cache's locks. The entries that
  /// are dropped for room may include the one whose objects the value keeps.
  std::optional<ValueChange> whole_store_;
  std::optional<V> value_;
  std::optional<OwningChange<V>> claims_;
  OwningStore store_;
};

}  // namespace farheap::detail
