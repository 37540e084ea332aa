// Keys of one client that only one thread touches, so it knows what each of them must hold.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "harness/random.hpp"
#include "job/content.hpp"
#include "job/value_sizes.hpp"
#include "scenarios/hot_server/client.hpp"

namespace farheap::bench {

class KeyRange {
 public:
  using Keys = absl::InlinedVector<std::uint64_t, 32>;

  /// `number` differs for each range of the run.
  KeyRange(HotClient& client, std::uint64_t number, std::size_t count)
      : client_(&client), first_(number << 32), versions_(count) {}

  HotClient& client() const { return *client_; }
  std::size_t size() const { return versions_.size(); }

  /// The keys take turns, so that those in flight differ. Their hashes scatter them.
  Keys next(std::size_t count) {
    Keys keys(count);
    for (std::uint64_t& key : keys) {
      key = first_ + cursor_;
      if (++cursor_ == size()) cursor_ = 0;
    }
    return keys;
  }

  /// Returns how many answers were wrong or missing.
  std::uint64_t read(const Keys& keys) const {
    std::uint64_t right = 0;
    client_->read(keys, [&](std::uint64_t key, std::string_view value) {
      const bool matches = value.size() == bytes_of(key) && content_matches(value, seed_of(key));
      right += matches || !client_->has_values() ? 1 : 0;
    });
    return keys.size() - right;
  }

  void write(const Keys& keys) {
    std::string value;
    client_->write(keys, [&](std::uint64_t key) -> std::string_view {
      ++versions_[key - first_];
      value.resize(bytes_of(key));
      fill_content(value, seed_of(key));
      return value;
    });
  }

  /// Calls `visit(keys)` until every key has had its turn.
  template <class Visit>
  void for_all(Visit visit) {
    constexpr std::size_t kStep = 2048;
    for (std::size_t done = 0; done < size(); done += kStep)
      visit(next(std::min(kStep, size() - done)));
  }

 private:
  static std::size_t bytes_of(std::uint64_t key) {
    static const ValueSizes kSizes(256, 0.7);
    return kSizes.of(scatter(key));
  }
  std::uint64_t seed_of(std::uint64_t key) const { return scatter(key) + versions_[key - first_]; }

  HotClient* client_;
  std::uint64_t first_;
  std::size_t cursor_ = 0;
  std::vector<std::uint32_t> versions_;
};

}  // namespace farheap::bench
