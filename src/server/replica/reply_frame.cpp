#include "server/replica/reply_frame.hpp"

#include <utility>

#include "server/store/arena.hpp"

namespace farheap::server {

ReplyFrame& ReplyFrame::operator=(ReplyFrame&& other) noexcept {
  release_pages();
  bytes_ = std::move(other.bytes_);
  charges_ = std::move(other.charges_);
  pool_ = other.pool_;
  pages_ = std::exchange(other.pages_, {});
  borrowed_bytes_ = std::exchange(other.borrowed_bytes_, 0);
  return *this;
}

void ReplyFrame::append_value(PagePool& pool, const Object& object) {
  Piece* piece = object.pieces();
  if (piece == nullptr) object.visit_value([&](std::string_view all) { bytes_.append(all); });
  for (Piece* next = nullptr; piece != nullptr; piece = next) {
    next = piece->next.load();
    if (next != nullptr) prefetch_bytes(next, piece->is_whole_page() ? 1 : kMaxSharedSlotBytes);
    if (piece->is_whole_page() && Arena::try_share(pool, piece)) {
      pool_ = &pool;
      pages_.push_back({bytes_.size(), piece});
      borrowed_bytes_ += piece->size.load();
    } else {
      bytes_.append(piece->bytes());
    }
  }
}

std::vector<std::string_view> ReplyFrame::parts() const {
  std::vector<std::string_view> parts;
  std::size_t done = 0;
  const auto add_own_up_to = [&](std::size_t end) {
    if (done < end) parts.push_back(std::string_view(bytes_).substr(done, end - done));
    done = end;
  };
  for (const auto& [offset, piece] : pages_) {
    add_own_up_to(offset);
    parts.push_back(piece->bytes());
  }
  add_own_up_to(bytes_.size());
  return parts;
}

std::string ReplyFrame::joined() && {
  if (pages_.empty()) return std::move(bytes_);
  std::string whole;
  whole.reserve(size());
  for (const std::string_view part : parts()) whole.append(part);
  return whole;
}

void ReplyFrame::release_pages() {
  for (const Shared& page : pages_) {
    Slot* const slot = page.piece;
    Arena::free(*pool_, {&slot, 1});
  }
}

}  // namespace farheap::server
