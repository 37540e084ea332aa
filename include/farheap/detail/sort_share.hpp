// How much of the local budget one sort may borrow, beside the others that the process is running.
#pragma once

#include <cstddef>

namespace farheap::detail {

/// The first two get an eighth, and later ones less, so that all of them reserve at most half.
class SortShare {
 public:
  explicit SortShare(std::size_t budget_bytes);
  SortShare(const SortShare&) = delete;
  SortShare& operator=(const SortShare&) = delete;
  ~SortShare();

  std::size_t bytes() const { return bytes_; }

 private:
  std::size_t bytes_;
};

}  // namespace farheap::detail
