#include "client/write_batch.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/fork.hpp"
#include "base/mapping.hpp"
#include "base/spin_lock.hpp"
#include "protocol/checksum.hpp"

namespace farheap::client {
namespace {

constexpr std::size_t kPooledBytes = WriteBatch::kUsualBytes + (std::size_t{32} << 10);
constexpr std::size_t kMaxPooledBuffers = 32;
/// A batch starts this small, so that many batches of a few records do not each hold a full buffer.
constexpr std::size_t kSmallBytes = 4096;
constexpr std::size_t kMostPrefetchedBytes = 6144;
/// Larger records are sent from where they lie.
constexpr std::size_t kLargestMeanToSort = 2048;

// NOLINTNEXTLINE(*-avoid-c-arrays): a vector would zero it first.
using Bytes = std::unique_ptr<char[]>;

class BufferPool {
 public:
  static BufferPool& instance() { return per_process<BufferPool>(); }

  Bytes take() {
    const std::lock_guard lock(mutex_);
    if (spare_.empty()) return Bytes(new char[kPooledBytes]);
    Bytes buffer = std::move(spare_.back());
    spare_.pop_back();
    return buffer;
  }

  void give(Bytes buffer) {
    const std::lock_guard lock(mutex_);
    if (spare_.size() < kMaxPooledBuffers) spare_.push_back(std::move(buffer));
  }

 private:
  std::mutex mutex_;
  std::vector<Bytes> spare_;
};

Bytes new_buffer(std::size_t bytes) {
  return bytes == kPooledBytes ? BufferPool::instance().take() : Bytes(new char[bytes]);
}

}  // namespace

struct WriteBatch::Storage {
  struct Link {
    std::size_t offset = 0;
    std::uint32_t charged_bytes = 0;
    std::uint32_t bytes = 0;
    protocol::ShardIndex shard = 0;
    std::uint32_t next = 0;  // The same shard's next record.
  };

  Storage() = default;
  Storage(const Storage&) = delete;
  Storage& operator=(const Storage&) = delete;
  ~Storage() { replace(nullptr, 0); }

  void grow(std::size_t needed) {
    std::size_t bytes = std::max(needed + needed / 16, 2 * capacity);
    if (needed <= kPooledBytes) bytes = needed <= kSmallBytes ? kSmallBytes : kPooledBytes;
    Bytes larger = new_buffer(bytes);
    prepare_to_fill(larger.get(), needed);
    protocol::store_bytes(larger.get(), {data.get(), size});
    replace(std::move(larger), bytes);
    if (bytes == kPooledBytes) links.reserve(1024);
  }

  void replace(Bytes other, std::size_t other_capacity) {
    if (capacity == kPooledBytes) BufferPool::instance().give(std::move(data));
    data = std::move(other);
    capacity = other_capacity;
  }

  // Left to the sender, because the threads that fill a batch would pass these lines back and
  // forth.
  void make_chains() {
    for (; chained < links.size(); ++chained) {
      Link& link = links[chained];
      Part& part = parts[link.shard];
      const auto index = static_cast<std::uint32_t>(chained);
      (part.record_count++ == 0 ? part.first : links[part.last].next) = index;
      part.last = index;
      part.encoded_bytes += link.bytes;
      part.charged_bytes += link.charged_bytes;
    }
  }

  // Lays each shard's records end to end, so that both copies are sent a run in one piece.
  void sort_by_shard() {
    std::vector<std::size_t> ends;
    ends.reserve(parts.size());
    std::size_t start = 0;
    for (const Part& part : parts) ends.push_back(std::exchange(start, start + part.encoded_bytes));
    Bytes sorted = new_buffer(capacity);
    for (Link& link : links) {
      prefetch_bytes(data.get() + link.offset + kMostPrefetchedBytes / 2, link.bytes, false);
      protocol::store_bytes(sorted.get() + ends[link.shard],
                            {data.get() + link.offset, link.bytes});
      link.offset = std::exchange(ends[link.shard], ends[link.shard] + link.bytes);
    }
    replace(std::move(sorted), capacity);
  }

  Bytes data;
  std::size_t size = 0;
  std::size_t capacity = 0;
  std::vector<Link> links;
  std::size_t chained = 0;
  bool is_sorted = false;
  std::vector<Part> parts;
};

WriteBatch::WriteBatch(protocol::HeapId heap, std::uint32_t shard_count)
    : heap_(heap), shard_count_(shard_count) {}
WriteBatch::WriteBatch(WriteBatch&& other) noexcept = default;
WriteBatch& WriteBatch::operator=(WriteBatch&& other) noexcept = default;
WriteBatch::~WriteBatch() = default;

void WriteBatch::put(protocol::ShardIndex shard, protocol::ContainerId container,
                     std::string_view key, std::string_view value, std::uint64_t charged_bytes) {
  put(shard, container, key, value, protocol::object_checksum(heap_, container, key, value),
      charged_bytes);
}

void WriteBatch::put(protocol::ShardIndex shard, protocol::ContainerId container,
                     std::string_view key, std::string_view value, std::uint32_t checksum,
                     std::uint64_t charged_bytes) {
  add(shard, {.container = container, .checksum = checksum, .key = key, .value = value},
      charged_bytes);
}

void WriteBatch::erase(protocol::ShardIndex shard, protocol::ContainerId container,
                       std::string_view key) {
  add(shard, {.container = container, .erased = true, .key = key}, 0);
}

void WriteBatch::add(protocol::ShardIndex shard, const protocol::WriteRecord& record,
                     std::uint64_t charged_bytes) {
  if (!storage_) storage_ = std::make_unique<Storage>();
  Storage& storage = *storage_;
  const std::size_t bytes = record.encoded_bytes();
  if (storage.size + bytes > storage.capacity) storage.grow(storage.size + bytes);
  record.encode(storage.data.get() + storage.size);

  storage.links.push_back({storage.size, static_cast<std::uint32_t>(charged_bytes),
                           static_cast<std::uint32_t>(bytes), shard});
  storage.size += bytes;
}

void WriteBatch::expect(std::size_t records, std::size_t bytes) const {
  if (!storage_) return;
  const Storage& storage = *storage_;
  prefetch_bytes(storage.data.get() + storage.size,
                 std::min({bytes, storage.capacity - storage.size, kMostPrefetchedBytes}), true);
  prefetch_bytes(reinterpret_cast<const char*>(storage.links.data() + storage.links.size()),
                 records * sizeof(Storage::Link), true);
}

std::size_t WriteBatch::bytes() const { return storage_ ? storage_->size : 0; }

const std::vector<WriteBatch::Part>& WriteBatch::parts() const {
  static const std::vector<Part> kNone;
  if (!storage_) return kNone;
  if (storage_->chained != storage_->links.size()) {
    storage_->parts.resize(shard_count_);
    storage_->make_chains();
    storage_->is_sorted = storage_->size < storage_->links.size() * kLargestMeanToSort;
    if (storage_->is_sorted) storage_->sort_by_shard();
  }
  return storage_->parts;
}

std::optional<std::string_view> WriteBatch::in_one_piece(std::uint32_t index,
                                                         std::size_t bytes) const {
  if (!storage_->is_sorted) return std::nullopt;
  return std::string_view(storage_->data.get() + storage_->links[index].offset, bytes);
}

std::string_view WriteBatch::next_record(std::uint32_t& index) const {
  const Storage::Link& link = storage_->links[index];
  index = link.next;
  return {storage_->data.get() + link.offset, link.bytes};
}

}  // namespace farheap::client
