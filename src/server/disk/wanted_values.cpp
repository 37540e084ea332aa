#include "server/disk/wanted_values.hpp"

namespace farheap::server {
namespace {

/// The rest are added when they are pulled again.
constexpr std::size_t kMostWaiting = 16'384;
constexpr int kMostFailures = 30;
constexpr Duration kPauseAfterFailure = std::chrono::seconds(1);

}  // namespace

bool WantedValues::add(const Value& value) {
  const Key key{value.copy, value.name};
  const std::scoped_lock lock(mutex_);
  if (given_up_.contains(key)) return false;
  if (!claimed_.contains(key) && waiting_.size() < kMostWaiting) waiting_.try_emplace(key, value);
  any_ = !waiting_.empty();
  return true;
}

std::vector<WantedValues::Value> WantedValues::claim(Instant now, std::size_t most_bytes) {
  const std::scoped_lock lock(mutex_);
  std::vector<Value> values;
  std::size_t bytes = 0;
  for (auto next = waiting_.begin(); next != waiting_.end() && bytes < most_bytes;) {
    const auto entry = next++;
    const Value& value = entry->second;
    if (!values.empty() && value.copy != values.front().copy) break;
    if (now < value.not_before) continue;
    bytes += value.bytes;
    values.push_back(value);
    claimed_.insert(entry->first);
    waiting_.erase(entry);
  }
  any_ = !waiting_.empty();
  return values;
}

void WantedValues::settle(Value value, Outcome outcome, Instant now) {
  const Key key{value.copy, value.name};
  const std::scoped_lock lock(mutex_);
  claimed_.erase(key);
  if (outcome == Outcome::kSound) return;
  if (outcome == Outcome::kNotInFiles || ++value.failed_searches >= kMostFailures) {
    given_up_.insert(key);
    return;
  }
  value.not_before = now + kPauseAfterFailure;
  waiting_.try_emplace(key, value);
  any_ = true;
}

}  // namespace farheap::server
