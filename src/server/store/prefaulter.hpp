// Keeps a few touched pages spare for one thread that writes, so that no write stops for a fault
// while it holds a lock, or while reads wait.
#pragma once

#include <utility>

#include "server/store/page_pool.hpp"

namespace farheap::server {

class Prefaulter {
 public:
  explicit Prefaulter(PagePool& pool) : pool_(pool) {}

  /// Touches some memory if the spare pages are running out, and returns whether it did. A gentle
  /// step is one small page, and any other a huge one.
  bool step(bool gently) {
    if (page_ == nullptr) {
      if (pool_.spare_bytes() >= kLowBytes || pool_.taken_bytes() < kLowBytes) return false;
      if (!gently) return pool_.add_huge_page();
      page_ = pool_.take_untouched();
      if (page_ == nullptr) return false;
    }
    touch(pool_.bytes_of(*page_) + touched_bytes_);
    touched_bytes_ = (touched_bytes_ + kTouchBytes) % kPageBytes;
    if (touched_bytes_ == 0) pool_.give_back(*std::exchange(page_, nullptr));
    return true;
  }

 private:
  /// More than one run of writes usually takes. A store that holds less than this gets no spares.
  static constexpr std::size_t kLowBytes = 8 * kPageBytes;

  PagePool& pool_;
  Page* page_ = nullptr;
  std::size_t touched_bytes_ = 0;
};

}  // namespace farheap::server
