#include "server/replica/key_log.hpp"

#include <new>
#include <utility>

namespace farheap::server {
namespace {

// Chunks come in few sizes, since each size keeps a page partly filled.
constexpr std::size_t kSmallChunkBytes = 512;
constexpr std::size_t kUsualChunkBytes = 4096;
constexpr std::size_t kLongLogBytes = 4 * kPageBytes;

}  // namespace

void KeyLog::add_chunk(std::size_t entry_bytes) {
  const bool small = last_ == nullptr && sizeof(Chunk) + entry_bytes <= kSmallChunkBytes;
  free_if_empty();
  const std::size_t bytes = small                    ? kSmallChunkBytes
                            : bytes_ < kLongLogBytes ? kUsualChunkBytes
                                                     : kPageBytes;
  auto* chunk = new (memory_.allocate(bytes)) Chunk{nullptr, nullptr, pushed_, bytes};
  if (last_ == nullptr) {
    first_ = chunk;
    start_ = chunk->entries();
  } else {
    last_->next = chunk;
    last_->end = end_;
  }
  last_ = chunk;
  end_ = chunk->entries();
  limit_ = reinterpret_cast<char*>(chunk) + bytes;
}

void KeyLog::leave_first_chunk() {
  if (first_ != last_) {
    free_first_chunk();
    start_ = first_->entries();
  } else if (first_->bytes <= kUsualChunkBytes) {
    start_ = end_ = first_->entries();
  } else {
    clear();
  }
}

void KeyLog::free_first_chunk() {
  Chunk* chunk = std::exchange(first_, first_->next);
  memory_.deallocate(chunk, chunk->bytes);
}

void KeyLog::clear() {
  while (first_ != nullptr) free_first_chunk();
  last_ = nullptr;
  start_ = end_ = limit_ = nullptr;
  bytes_ = 0;
  popped_ = pushed_;
}

}  // namespace farheap::server
