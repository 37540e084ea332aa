#include "server/replica/key_log.hpp"

#include <new>
#include <utility>

#include "base/check.hpp"

namespace farheap::server {
namespace {

// Chunks come in few sizes, since each size keeps a page partly filled.
constexpr std::uint32_t kSmallChunkBytes = 512;
constexpr std::uint32_t kUsualChunkBytes = 4096;
constexpr std::uint32_t kChunkForCopiesBytes = 16384;
constexpr std::size_t kLongLogBytes = 4 * kPageBytes;

}  // namespace

KeyLog::Header KeyLog::read_header(char* at) {
  Header header;
  std::memcpy(&header.checksum, at + offsetof(Header, checksum), sizeof header.checksum);
  FARHEAP_CHECK(check_or_correct({at, offsetof(Header, checksum)}, header.checksum));
  std::memcpy(&header, at, offsetof(Header, checksum));
  return header;
}

void KeyLog::check_key(char* at) {
  Header header = read_header(at);
  const std::size_t key_bytes = header.size_and_flags % kHasCopy;
  FARHEAP_CHECK(check_or_correct({at + sizeof header, key_bytes}, header.key_checksum));
}

KeyLog::Stored KeyLog::read(char* at) {
  const Header header = read_header(at);
  const std::size_t key_bytes = header.size_and_flags % kHasCopy;
  Stored stored{{.version = {header.owner_epoch, header.number},
                 .container = header.container,
                 .erased = (header.size_and_flags & kErased) != 0,
                 .key = {at + sizeof header, key_bytes},
                 .replaced = std::bit_cast<Object*>(header.replaced),
                 .is_copy = (header.size_and_flags & kHasCopy) != 0},
                at + sizeof header + key_bytes};
  if (!stored.entry.is_copy) return stored;
  char* const copy = aligned(stored.end);
  stored.entry.replaced = reinterpret_cast<Object*>(copy);
  stored.end = copy + sizeof(Object) + key_bytes + header.replaced;
  stored.footprint = static_cast<std::int64_t>(protocol::footprint(key_bytes, header.replaced));
  return stored;
}

KeyLog::Summary KeyLog::summary_of(Chunk& chunk) const {
  if (&chunk == last_) return {pushed_, last_is_dropped_at_};
  FARHEAP_CHECK(check_or_correct({reinterpret_cast<char*>(&chunk.summary), sizeof(Summary)},
                                 chunk.summary_checksum));
  return chunk.summary;
}

void KeyLog::pop(const Stored& front) {
  start_ = front.end;
  ++popped_.entries;
  popped_.bytes += front.entry.bytes();
  popped_.footprint += front.footprint;
  if (popped_.entries == summary_of(*first_).pushed.entries) leave_first_chunk();
}

bool KeyLog::pop_plain(protocol::Version through) {
  while (!empty()) {
    if (const Summary summary = summary_of(*first_); summary.dropped_at <= through) {
      popped_ = summary.pushed;
      leave_first_chunk();
      continue;
    }
    const Stored front = read(start_);
    const Entry& entry = front.entry;
    if (entry.version > through) return false;
    if (entry.erased || (entry.replaced != nullptr && !entry.is_copy)) return true;
    // Only an entry says where the next one starts.
    prefetch_bytes(start_ + (4 * kAheadBytes), front.end - start_);
    pop(front);
  }
  return false;
}

void KeyLog::add_chunk(std::size_t entry_bytes) {
  const bool small = last_ == nullptr && sizeof(Chunk) + entry_bytes <= kSmallChunkBytes;
  free_if_empty();
  std::uint32_t size = small ? kSmallChunkBytes : kUsualChunkBytes;
  if (footprint_of_copies() >= kChunkForCopiesBytes / 2) size = kChunkForCopiesBytes;
  if (bytes() >= kLongLogBytes) size = kPageBytes;
  auto* chunk = new (memory_.allocate(size)) Chunk{.bytes = size};
  if (last_ == nullptr) {
    first_ = chunk;
    start_ = chunk->entries();
  } else {
    last_->next = chunk;
    last_->summary = summary_of(*last_);
    last_->summary_checksum = crc32c({reinterpret_cast<char*>(&last_->summary), sizeof(Summary)});
  }
  last_ = chunk;
  last_is_dropped_at_ = {};
  end_ = chunk->entries();
  limit_ = reinterpret_cast<char*>(chunk) + size;
}

void KeyLog::leave_first_chunk() {
  if (first_ != last_) {
    prefetch_for_read(first_->next);
    free_first_chunk();
    start_ = first_->entries();
  } else if (first_->bytes <= kChunkForCopiesBytes) {
    start_ = end_ = first_->entries();
    last_is_dropped_at_ = {};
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
  popped_ = pushed_;
}

}  // namespace farheap::server
