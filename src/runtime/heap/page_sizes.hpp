// What a reader has seen of the sizes of one container's pages.
//
// A page holds at least one whole value, so it can be of any size, and only its arrival tells.
// Pages with values are therefore asked for one at a time, until several were small and for good
// once one was large. Meanwhile only *probes* go ahead: pages of keys, which skip what is empty.
// A server warns of a large value with a short page, and the count of small ones then starts again.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/units.hpp"
#include "client/heap_session.hpp"
#include "protocol/data_messages.hpp"

namespace farheap::runtime {

class PageSizes {
 public:
  explicit PageSizes(std::size_t budget_bytes)
      : most_small_bytes_(std::max<std::size_t>(budget_bytes / kBudgetBytesPerPageByte, kMiB)) {}

  static bool warns_of_large(const client::ScanPage& page) {
    constexpr std::size_t kMostFramingBytesPerObject = 32;
    const std::size_t bytes = page.objects.empty() ? 0 : page.storage->size();
    return page.next_hash &&
           bytes + ((page.objects.size() + 1) * kMostFramingBytesPerObject) < protocol::kPageBytes;
  }

  void note_warning() { seen_ = 0; }
  void note(const client::ScanPage& page) {
    if (!page.objects.empty()) note(page.storage->size());
  }
  void note(std::size_t page_bytes) {
    if (page_bytes != 0) ++seen_;
    largest_bytes_ = std::max(largest_bytes_, page_bytes);
  }
  std::size_t most_small_bytes() const { return most_small_bytes_; }
  bool may_read_ahead() const { return seen_ >= kPagesToJudgeBy && !has_large(); }
  bool has_large() const { return largest_bytes_ > most_small_bytes_; }
  /// What to set aside while a page arrives: it, and the frame that it is copied from.
  std::size_t arriving_bytes() const { return 2 * largest_bytes_; }

 private:
  static constexpr std::size_t kBudgetBytesPerPageByte = 64;
  static constexpr std::size_t kPagesToJudgeBy = 4;

  std::size_t most_small_bytes_;
  std::size_t seen_ = 0;
  std::size_t largest_bytes_ = 0;
};

}  // namespace farheap::runtime
