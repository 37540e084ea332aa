#include "runtime/heap/page_stream.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace farheap::runtime {
namespace {

constexpr int kEvidenceToFetch = 24;
constexpr int kMostEvidence = 128;
constexpr int kDoubtOfLeap = 4;
constexpr int kDoubtOfMiss = 2;
// A stream that has lasted may only have come to the end of its maker's run of IDs.
constexpr int kDoubtOfMove = 24;
constexpr int kStraysToMove = 3;
// The IDs of a band are as far apart as there are bands, on average.
constexpr std::int64_t kMeanGapsInLongestStep = 4;
// Some bands go on into the next page before the rest, with about a 16th of its IDs.
constexpr std::uint64_t kShareOfPageToEnter = 8;
constexpr std::uint64_t kUsesPerBlockAhead = PageStream::kBlockIds / 2;

}  // namespace

ItemRange PageStream::visit(const NearOrder& order, std::uint64_t id, bool missed) {
  const std::uint64_t page_ids = order.page_ids();
  const std::uint64_t page = id / page_ids;
  if (!is_beside(page)) {
    const bool is_again = std::exchange(stray_pages_[page % stray_pages_.size()], page) == page;
    if (!is_again || ++strays_ < kStraysToMove) return {};
    doubt(kDoubtOfMove);
    move_to(page);
    fetched_ids_ = 0;
    return {};
  }
  strays_ = 0;
  if (page != page_ && ++uses_beside_page_ >= page_ids / kShareOfPageToEnter) {
    fetched_ids_ -= page == next_page() ? std::min(fetched_ids_, page_ids) : fetched_ids_;
    move_to(page);
  }
  weigh_step(order, id);
  // What it fetches is being evicted unused.
  if (missed && page == page_ && fetched_ids_ > page_ids) doubt(kDoubtOfMiss);
  credit_ids_ = std::min(credit_ids_ + 2, 2 * page_ids);
  // The next page can wait, so no one access pays for much of it.
  if (++uses_since_block_ < kUsesPerBlockAhead && fetched_ids_ >= page_ids) return {};
  if (std::abs(evidence_) < kEvidenceToFetch || credit_ids_ < kBlockIds ||
      fetched_ids_ >= 2 * page_ids) {
    return {};
  }
  const std::uint64_t first =
      ((fetched_ids_ < page_ids ? page_ : next_page()) * page_ids) + (fetched_ids_ % page_ids);
  // The next run may be another thread's.
  if (first / MakingOrder::kRunIds != page_ * page_ids / MakingOrder::kRunIds) return {};
  credit_ids_ -= kBlockIds;
  uses_since_block_ = 0;
  fetched_ids_ += kBlockIds;
  return {first, first + kBlockIds};
}

void PageStream::weigh_step(const NearOrder& order, std::uint64_t id) {
  const std::uint32_t band = order.band_of(id);
  const std::uint64_t before = std::exchange(last_id_in_band_[band], id);
  // So it goes in the two other orders of making, which have streams of their own.
  const bool is_in_a_row = id == last_id_ + 1 || id + 1 == last_id_ || band == last_band_;
  last_id_ = id;
  last_band_ = band;
  if (is_in_a_row || before / order.page_ids() != id / order.page_ids()) return;
  const auto step = static_cast<std::int64_t>(id - before);
  if (std::abs(step) > kMeanGapsInLongestStep * order.bands()) return doubt(kDoubtOfLeap);
  evidence_ = std::clamp(evidence_ + (step > 0 ? 1 : -1), -kMostEvidence, kMostEvidence);
}

void PageStream::doubt(int amount) { evidence_ -= std::clamp(evidence_, -amount, amount); }

void PageStream::move_to(std::uint64_t page) {
  page_ = page;
  uses_beside_page_ = 0;
  strays_ = 0;
}

}  // namespace farheap::runtime
