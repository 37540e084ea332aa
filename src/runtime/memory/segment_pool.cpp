#include "runtime/memory/segment_pool.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"

namespace farheap::runtime {

SegmentPool::SegmentPool(Block addresses, std::size_t segment_bytes, std::size_t page_bytes)
    : addresses_(addresses),
      segment_bytes_(segment_bytes),
      page_bytes_(page_bytes),
      in_pieces_(addresses.bytes / page_bytes, page_bytes == segment_bytes) {
  in_pieces_.front() = true;
}

Block SegmentPool::page_of(const char* segment) const {
  return {addresses_.begin + (page_number(segment) * page_bytes_), page_bytes_};
}

// Failing that it is the oldest of those, since the others may be warm for someone else.
void SegmentPool::bring_forward(FunctionRef<bool(const char*)> is_wanted) {
  constexpr std::ptrdiff_t kMostSearched = 32;
  if (spare_.empty()) return;
  const auto last = spare_.rbegin() + (std::min(std::ssize(spare_), kMostSearched) - 1);
  const auto found = std::find_if(spare_.rbegin(), last, is_wanted);
  std::rotate(spare_.rbegin(), found, std::next(found));
}

char* SegmentPool::take_spare() {
  std::vector<char*>& from = spare_.empty() ? held_back_ : spare_;
  if (from.empty()) return nullptr;
  char* const segment = from.back();
  from.pop_back();
  return segment;
}

void SegmentPool::add_spare(char* segment) {
  const auto offset = static_cast<std::size_t>(segment - addresses_.begin);
  FARHEAP_CHECK(offset < used_bytes_ && offset % segment_bytes_ == 0);
  (closing_.contains(segment) ? held_back_ : spare_).push_back(segment);
}

std::size_t SegmentPool::next_uncommitted_bytes() const {
  if (!uncommitted_.empty()) return uncommitted_.back().bytes;
  if (used_bytes_ == addresses_.bytes) return 0;
  return in_pieces_[used_bytes_ / page_bytes_] ? segment_bytes_ : page_bytes_;
}

Block SegmentPool::take_uncommitted() {
  const std::size_t bytes = next_uncommitted_bytes();
  if (uncommitted_.empty()) {
    return {addresses_.begin + std::exchange(used_bytes_, used_bytes_ + bytes), bytes};
  }
  const Block block = uncommitted_.back();
  uncommitted_.pop_back();
  return block;
}

void SegmentPool::add_uncommitted(Block block) { uncommitted_.push_back(block); }

std::optional<Block> SegmentPool::take_to_release() {
  if (held_back_.size() * segment_bytes_ == page_bytes_) {
    held_back_.clear();
    return std::exchange(closing_, {});
  }
  const auto piece = std::find_if(spare_.rbegin(), spare_.rend(), [this](const char* segment) {
    return in_pieces_[page_number(segment)];
  });
  if (piece != spare_.rend()) {
    const Block block{*piece, segment_bytes_};
    spare_.erase(std::next(piece).base());
    return block;
  }
  if (closing_.bytes != 0 || spare_.empty()) return std::nullopt;
  closing_ = page_of(spare_.back());
  for (char* segment : std::exchange(spare_, {})) add_spare(segment);
  return take_to_release();
}

Block SegmentPool::break_off() {
  stop_closing();
  char* const segment = take_spare();
  in_pieces_[page_number(segment)] = true;
  return {segment, segment_bytes_};
}

void SegmentPool::stop_closing() {
  closing_ = {};
  spare_.insert(spare_.end(), held_back_.begin(), held_back_.end());
  held_back_.clear();
}

}  // namespace farheap::runtime
