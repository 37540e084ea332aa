#include "server/replica/reader_places.hpp"

#include <algorithm>

#include "server/replica/ledger.hpp"

namespace farheap::server {
namespace {

constexpr std::size_t kReadersOfAFullServer = 16;

}  // namespace

ReaderPlaces::ReaderPlaces(std::uint64_t capacity_bytes)
    : most_(std::max<std::size_t>(capacity_bytes / 2 / kConnectionBytes,
                                  2 * kReadersOfAFullServer)) {}

void ReaderPlaces::limit_descriptors(std::size_t descriptors) {
  const std::lock_guard hold(mutex_);
  most_ = std::min(most_, descriptors / 2);
}

std::shared_ptr<void> ReaderPlaces::take(protocol::HeapId heap, bool is_memory_short) {
  std::unique_lock hold(mutex_);
  const auto found = by_heap_.find(heap);
  const std::size_t of_heap = found != by_heap_.end() ? found->second : 0;
  if (taken_ >= most_ || of_heap >= most_ / 2 ||
      (is_memory_short && of_heap >= kReadersOfAFullServer))
    return nullptr;
  ++by_heap_[heap];
  ++taken_;
  hold.unlock();
  return {this, [this, heap](void*) {
            const std::lock_guard leaving(mutex_);
            --taken_;
            if (--by_heap_.at(heap) == 0) by_heap_.erase(heap);
          }};
}

std::size_t ReaderPlaces::taken() const {
  const std::lock_guard hold(mutex_);
  return taken_;
}

}  // namespace farheap::server
