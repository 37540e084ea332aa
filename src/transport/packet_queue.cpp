#include "transport/packet_queue.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/units.hpp"

namespace farheap::transport {
namespace {

constexpr std::size_t kMaxHeldBytes = 32 * kMiB;
constexpr std::size_t kMaxSpareBuffers = 64;

constexpr auto kLater = [](const PacketQueue::Entry& left, const PacketQueue::Entry& right) {
  return std::tie(left.due, left.order) > std::tie(right.due, right.order);
};

std::size_t cost_of(const PacketQueue::Entry& entry) { return sizeof entry + entry.buffer.size(); }

}  // namespace

std::span<char> PacketQueue::stage(std::size_t length) {
  if (staged_.buffer.empty() && !spare_buffers_.empty()) {
    staged_.buffer = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  if (staged_.buffer.size() < length) staged_.buffer.resize(length);
  staged_.length = length;
  return staged_.bytes();
}

bool PacketQueue::commit(Instant due, const ReturnPath& path) {
  if (held_bytes_ > kMaxHeldBytes) return false;
  staged_.due = due;
  staged_.order = next_order_++;
  staged_.path = path;
  held_bytes_ += cost_of(staged_);
  waiting_.push_back(std::exchange(staged_, {}));
  std::ranges::push_heap(waiting_, kLater);
  return true;
}

std::span<PacketQueue::Entry> PacketQueue::take_due(Instant now, std::size_t most) {
  for (Entry& entry : taken_) {
    if (spare_buffers_.size() < kMaxSpareBuffers) spare_buffers_.push_back(std::move(entry.buffer));
  }
  taken_.clear();
  while (taken_.size() < most && next_due() <= now) {
    std::ranges::pop_heap(waiting_, kLater);
    held_bytes_ -= cost_of(waiting_.back());
    taken_.push_back(std::move(waiting_.back()));
    waiting_.pop_back();
  }
  return taken_;
}

}  // namespace farheap::transport
