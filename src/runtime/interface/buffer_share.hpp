// The part of a budget for one kind of buffer, however many callers have one.
// Its first few megabytes are not charged. It never waits. Thread-safe, but each loan is not.
#pragma once

#include <atomic>
#include <cstddef>
#include <utility>

#include "base/fork.hpp"
#include "base/spin_lock.hpp"
#include "base/units.hpp"

namespace farheap::runtime {

class Budget;

class alignas(kCacheLineBytes) BufferShare {
 public:
  static constexpr std::size_t kUnchargedBytes = 4 * kMiB;

  class Loan {
   public:
    Loan() = default;
    explicit Loan(BufferShare& share) : share_(&share) {}
    Loan(Loan&& other) noexcept { *this = std::move(other); }
    Loan& operator=(Loan&& other) noexcept {
      shrink_to(0);
      share_ = other.share_;
      bytes_ = std::exchange(other.bytes_, 0);
      return *this;
    }
    ~Loan() { shrink_to(0); }

    /// Always false for a loan with no share.
    bool try_grow_to(std::size_t bytes);
    void shrink_to(std::size_t bytes);

   private:
    BufferShare* share_ = nullptr;
    std::size_t bytes_ = 0;
    ProcessMark process_;
  };

  BufferShare(Budget& budget, std::size_t budget_bytes_per_byte)
      : budget_(budget), budget_bytes_per_byte_(budget_bytes_per_byte) {}

  bool is_half_used() const { return lent_bytes_ > most_bytes() / 2; }

 private:
  std::size_t most_bytes() const;
  void charge(std::size_t lent_before, std::size_t lent_now);

  Budget& budget_;
  const std::size_t budget_bytes_per_byte_;
  std::atomic<std::size_t> lent_bytes_{0};
};

}  // namespace farheap::runtime
