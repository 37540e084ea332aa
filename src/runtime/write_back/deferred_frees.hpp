// Freed objects whose erasures are held with no entry, at a few bits each. The pool still has them,
// so whoever takes an object from the pool must ask `contains`.
//
// An object is added before its entry leaves the index, and removed once its erasure is saved. Any
// thread may ask, or cancel. Only the barrier's task makes the other calls.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"
#include "runtime/interface/plain_free.hpp"
#include "runtime/write_back/object_list.hpp"

namespace farheap::runtime {

class DeferredFrees {
 public:
  enum class Age : std::uint8_t { kYoung, kSetAside };

  explicit DeferredFrees(Arena& arena) : charged_(arena) {}
  DeferredFrees(const DeferredFrees&) = delete;
  DeferredFrees& operator=(const DeferredFrees&) = delete;
  ~DeferredFrees() { charged_.add(-bytes()); }

  /// True from an `add` until its age is cleared.
  bool any() const { return ages_ != 0; }
  bool any(Age age) const { return (ages_ & bit_of(age)) != 0; }
  bool any_with_owned() const { return ages_with_owned_ != 0; }
  bool contains(std::string_view key) const { return any() && is_listed(key); }
  /// For an object that has been written again.
  void cancel(std::string_view key);
  /// What they take from the budget.
  std::int64_t bytes() const { return charged_.total(); }

  void add(Age age, std::uint64_t number, PlainFree kind);
  /// `visit` may wait.
  void for_each(Age age, FunctionRef<void(std::uint64_t number, PlainFree kind)> visit) const;
  void clear(Age age);
  /// There must be none of that age.
  void set_young_aside();

 private:
  static constexpr std::uint64_t kRunLength = 64;
  /// For each kind of free, a bit for each number of a run.
  using Run = std::array<std::uint64_t, 3>;
  using Runs = absl::flat_hash_map<std::uint64_t, Run>;
  struct alignas(kCacheLineBytes) Lane {
    SpinLock lock;
    std::array<Runs, 2> by_age;
  };

  static unsigned bit_of(Age age) { return 1U << static_cast<unsigned>(age); }
  static std::int64_t bytes_of(const Runs& runs) {
    return static_cast<std::int64_t>(runs.capacity() * (sizeof(Runs::value_type) + 1));
  }
  Lane& lane_of(std::uint64_t number) const { return lanes_[number / kRunLength % lanes_.size()]; }
  bool is_listed(std::string_view key) const;

  alignas(kCacheLineBytes) std::atomic<unsigned> ages_{0};
  unsigned ages_with_owned_ = 0;
  ListedBytes charged_;
  mutable std::array<Lane, 7> lanes_;
};

}  // namespace farheap::runtime
