// The stores of values with owning fields that are under way, in each of a heap's containers.
//
// A removal frees what the values own, and then erases whatever is left as plain bytes. So it first
// refuses new stores, and waits for the others. Thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "protocol/object.hpp"

namespace farheap::runtime {

class OwningStores {
 public:
  bool try_begin(protocol::ContainerId container) {
    const std::lock_guard lock(mutex_);
    Stores& stores = containers_[container];
    if (!stores.are_refused) ++stores.count;
    return !stores.are_refused;
  }
  void end(protocol::ContainerId container) {
    change(container, [](Stores& stores) { --stores.count; });
  }
  void set_refused(protocol::ContainerId container, bool are_refused) {
    change(container, [&](Stores& stores) { stores.are_refused = are_refused; });
  }
  bool are_refused(protocol::ContainerId container) const {
    const std::lock_guard lock(mutex_);
    const auto found = containers_.find(container);
    return found != containers_.end() && found->second.are_refused;
  }
  bool has_any(protocol::ContainerId container) const {
    const std::lock_guard lock(mutex_);
    const auto found = containers_.find(container);
    return found != containers_.end() && found->second.count != 0;
  }

 private:
  struct Stores {
    std::uint64_t count = 0;
    bool are_refused = false;
  };

  template <class Edit>
  void change(protocol::ContainerId container, Edit edit) {
    const std::lock_guard lock(mutex_);
    Stores& stores = containers_[container];
    edit(stores);
    if (stores.count == 0 && !stores.are_refused) containers_.erase(container);
  }

  mutable std::mutex mutex_;
  std::map<protocol::ContainerId, Stores> containers_;
};

}  // namespace farheap::runtime
