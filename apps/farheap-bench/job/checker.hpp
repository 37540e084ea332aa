// Knows what every key's value must be, from two bytes a key.
//
// A key, and its value's size, follow from its rank. The content follows from the key and the
// count of writes to it. That count is read and advanced only under the store's own guard on the
// value, so it is exact at that moment: a stale, torn, misplaced or missing value is wrong, and so
// is a guard that fails to exclude. Only a value stale by a multiple of 65,536 writes could pass.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/branch_free.hpp"
#include "base/spin_lock.hpp"
#include "harness/random.hpp"
#include "job/content.hpp"
#include "job/value_sizes.hpp"

namespace farheap::bench {

class Checker {
 public:
  using Version = std::uint16_t;
  static constexpr std::uint64_t kMeanValueBytes = 256;
  static constexpr double kSizeSigma = 0.7;

  /// `versions` has one element for each key, and is zero before the load.
  explicit Checker(std::span<Version> versions, std::uint64_t mean_value_bytes = kMeanValueBytes,
                   double size_sigma = kSizeSigma)
      : versions_(versions),
        mean_value_bytes_(mean_value_bytes),
        sizes_(static_cast<double>(mean_value_bytes), size_sigma) {}

  std::uint64_t keys() const { return versions_.size(); }
  std::uint64_t mean_value_bytes() const { return mean_value_bytes_; }
  static std::uint64_t key_of(std::uint64_t rank) { return scatter(rank + 1); }
  static std::uint64_t rank_of(std::uint64_t key) { return gather(key) - 1; }
  std::uint32_t size_of(std::uint64_t key) const { return sizes_.of(key); }
  /// The value to load. It lives in `buffer`.
  std::string_view first_value(std::uint64_t key, std::string& buffer) const;

  void prefetch(std::uint64_t rank, bool for_write = false) const {
    const Version* version = &versions_[slot_of(rank)];
    prefetch_for_write(choose<const void*>(for_write, version, &rank));
    prefetch_for_read(version);
  }
  /// Call these two while the store's guard is held. Any number of threads may.
  void read(std::uint64_t rank, std::uint64_t key, std::string_view value) {
    const Version version = version_of(rank).load(std::memory_order_relaxed);
    if (value.size() != size_of(key) || !content_matches(value, seed_of(key, version))) {
      explain(rank, version, value);
    }
  }
  void modify(std::uint64_t rank, std::uint64_t key, std::span<char> value) {
    const Version version = version_of(rank).load(std::memory_order_relaxed);
    const Version next = version + 1;
    version_of(rank).store(next, std::memory_order_relaxed);
    if (!advance_content(value, seed_of(key, version), seed_of(key, next)) ||
        value.size() != size_of(key)) {
      advance_content(value, seed_of(key, next), seed_of(key, version));
      explain(rank, version, {value.data(), value.size()});
      advance_content(value, seed_of(key, version), seed_of(key, next));
    }
  }
  Version version(std::uint64_t rank) const { return version_of(rank).load(); }
  /// After a crash, a key may have any of the `writes` that followed its `flushed` version. This
  /// goes on from the one that `value` has, and returns how many writes that is.
  std::uint64_t settle(std::uint64_t rank, std::string_view value, Version flushed,
                       std::uint64_t writes);
  void missing(std::uint64_t rank);
  /// Counts a wrong answer, and prints the first few.
  void complain(std::string_view what);

  std::uint64_t wrong() const { return wrong_.load(); }

 private:
  static constexpr std::uint64_t kComplaintsShown = 10;

  static std::uint64_t seed_of(std::uint64_t key, Version version) {
    return key + (version * 0xd6e8feb86659fd93);
  }
  // Neighbouring ranks go to different cache lines, or the hottest keys would all share one.
  std::uint64_t slot_of(std::uint64_t rank) const {
    constexpr std::uint64_t kLines = 4096;
    constexpr std::uint64_t kPerLine = 32;
    constexpr std::uint64_t kWithinBlock = (kLines * kPerLine) - 1;
    if ((rank | kWithinBlock) >= versions_.size()) return rank;
    return (rank & ~kWithinBlock) | (rank % kLines * kPerLine) | (rank / kLines % kPerLine);
  }
  std::atomic_ref<Version> version_of(std::uint64_t rank) const {
    return std::atomic_ref(versions_[slot_of(rank)]);
  }
  [[gnu::cold]] void explain(std::uint64_t rank, Version version, std::string_view value);

  std::span<Version> versions_;
  std::uint64_t mean_value_bytes_;
  ValueSizes sizes_;
  std::atomic<std::uint64_t> wrong_{0};
};

}  // namespace farheap::bench
