// The values that pulls could not get from flash, and that are to be read from the files.
// Thread-safe: any worker may search for them.
//
// A pull's source may be dropped with its files once the fill is done. So no fill may go on without
// such a value until its search has ended.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <utility>
#include <vector>

#include "server/disk/salvage.hpp"

namespace farheap::server {

class WantedValues {
 public:
  struct Value {
    Log::CopyName copy;
    Salvage::Name name;
    std::uint64_t hash = 0;
    std::size_t bytes = 0;
    int failed_searches = 0;
    Instant not_before;
  };
  enum class Outcome : std::uint8_t { kSound, kNotInFiles, kFailed };

  /// Returns false if the search for it has been given up.
  bool add(const Value& value);
  bool any() const { return any_.load(std::memory_order_relaxed); }
  /// Some values of one copy. Each must be settled.
  std::vector<Value> claim(Instant now, std::size_t most_bytes);
  void settle(Value value, Outcome outcome, Instant now);

 private:
  using Key = std::pair<Log::CopyName, Salvage::Name>;

  std::mutex mutex_;
  std::map<Key, Value> waiting_;
  std::set<Key> claimed_;
  std::set<Key> given_up_;
  std::atomic<bool> any_{false};  // Waiting.
};

}  // namespace farheap::server
