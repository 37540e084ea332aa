#include "client/page_pool.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <new>
#include <utility>

#include "base/bits.hpp"
#include "base/spin_lock.hpp"

namespace farheap::client {
namespace {

constexpr std::uint64_t kAllFree = UINT64_MAX;
// Each page follows a header with its number.
constexpr std::size_t kHeaderBytes = alignof(std::max_align_t);
constexpr std::size_t kFromNew = SIZE_MAX;

void* page_after_header(void* header, std::size_t number) {
  std::memcpy(header, &number, sizeof number);
  return static_cast<char*>(header) + kHeaderBytes;
}

}  // namespace

PagePool::PagePool(std::size_t page_bytes)
    : stride_bytes_((kHeaderBytes + page_bytes + kCacheLineBytes - 1) & ~(kCacheLineBytes - 1)) {}

void* PagePool::take() {
  const std::size_t count = std::min(chunk_count_.load(), kMostChunks);
  for (std::size_t chunk = 0; chunk < count; ++chunk) {
    for (std::uint64_t bits = free_[chunk]; bits != 0;) {
      if (free_[chunk].compare_exchange_weak(bits, bits & (bits - 1))) {
        return hand_out(chunk, static_cast<std::size_t>(std::countr_zero(bits)));
      }
    }
  }
  return count < kMostChunks ? add_chunk()
                             : page_after_header(operator new(stride_bytes_), kFromNew);
}

void* PagePool::add_chunk() {
  Mapping memory(kPagesInChunk * stride_bytes_, Mapping::Pages::kSmall);
  memory.keep_on_fork();  // As with `malloc`, a child can read what it inherits.
  const std::size_t chunk = chunk_count_++;
  if (chunk >= kMostChunks) return take();
  chunks_[chunk].memory = std::move(memory);
  free_[chunk] = kAllFree - 1;
  return hand_out(chunk, 0);
}

void* PagePool::hand_out(std::size_t chunk, std::size_t index) {
  if (!chunks_[chunk].was_used) chunks_[chunk].was_used = true;
  return page_after_header(chunks_[chunk].memory.data() + (index * stride_bytes_),
                           (chunk * kPagesInChunk) + index);
}

void PagePool::give_back(void* page) {
  char* const header = static_cast<char*>(page) - kHeaderBytes;
  std::size_t number = 0;
  std::memcpy(&number, header, sizeof number);
  if (number == kFromNew) return operator delete(header);
  const std::size_t chunk = number / kPagesInChunk;
  const std::size_t index = number % kPagesInChunk;
  if (const char* begin = chunks_[chunk].memory.data();
      begin != nullptr && header == begin + (index * stride_bytes_)) {
    free_[chunk] |= only_bit(index);
  }
}

bool PagePool::release_idle_chunk(Instant now) {
  for (std::size_t number = std::min(chunk_count_.load(), kMostChunks); number-- != 0;) {
    Chunk& chunk = chunks_[number];
    if (chunk.was_used.exchange(false)) chunk.used_at = now;
    std::uint64_t all = kAllFree;
    if (chunk.used_at.load() > now - kLongestIdleTime ||
        !free_[number].compare_exchange_strong(all, 0)) {
      continue;
    }
    chunk.memory.release(0, chunk.memory.size());
    chunk.used_at = Instant::max();
    free_[number] = kAllFree;
    return true;
  }
  return false;
}

}  // namespace farheap::client
