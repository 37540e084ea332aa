#include "client/record_run.hpp"

#include <algorithm>
#include <array>
#include <mutex>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/fork.hpp"
#include "base/mapping.hpp"
#include "base/spin_lock.hpp"
#include "base/units.hpp"
#include "client/page_pool.hpp"

namespace farheap::client {
namespace {

constexpr std::size_t kRunPageBytes = 8 * kKiB;
/// A writer starts with this, so that a heap with few writes holds little.
constexpr std::size_t kFirstRunPageBytes = 512;
/// A larger record gets a buffer to itself.
constexpr std::size_t kMostPagedRecordBytes = 256 * kKiB;
constexpr std::size_t kMostSpareBytes = 8 * kMiB;
/// To keep a record in one piece, a writer leaves at most this share of a page empty.
constexpr std::size_t kPageBytesPerSkippedByte = 8;

std::shared_ptr<char> new_bytes(std::size_t bytes) {
  // `malloc` would keep a freed one for each thread that had ever made such a copy.
  if (bytes >= kMiB) {
    const auto memory = std::make_shared<Mapping>(bytes);
    return {memory, memory->data()};
  }
  return {new char[bytes], [](const char* held) { delete[] held; }};
}

/// A steady writer touches no fresh memory, and gets the blocks that were used last. A thread that
/// finds another here uses `malloc`, since that one may have lost its core.
template <std::size_t kBytes>
class SpareBlocks {
 public:
  void* take() {
    if (const std::unique_lock lock(lock_, std::try_to_lock); lock && count_ != 0) {
      return spare_[--count_];
    }
    return operator new(kBytes);
  }
  void give_back(void* block) {
    if (const std::unique_lock lock(lock_, std::try_to_lock); lock && count_ != spare_.size()) {
      spare_[count_++] = block;
      return;
    }
    operator delete(block);
  }

 private:
  SpinLock lock_;
  std::size_t count_ = 0;
  std::array<void*, kMostSpareBytes / kBytes> spare_{};
};

/// Only a large outbox has these, and its bursts are worth giving back. A small one does better in
/// what `malloc` has free. See journal/denser-cache.md.
struct LargePages : PagePool {
  static constexpr std::size_t kBytes = RunWriter::kLargePageBytes + 48;
  LargePages() : PagePool(kBytes) {}
};

/// A page and the count of its owners lie in one block.
template <class T>
struct PageAllocator {
  using value_type = T;

  PageAllocator() = default;
  template <class Other>
  PageAllocator(const PageAllocator<Other>& /*other*/) {}  // NOLINT(*-explicit-*)
  bool operator==(const PageAllocator&) const = default;

  static auto& source() {
    static_assert(sizeof(T) <= LargePages::kBytes);
    constexpr bool kIsLarge = sizeof(T) >= RunWriter::kLargePageBytes;
    return per_process<std::conditional_t<kIsLarge, LargePages, SpareBlocks<sizeof(T)>>>();
  }
  T* allocate(std::size_t /*one*/) { return static_cast<T*>(source().take()); }
  void deallocate(T* block, std::size_t /*one*/) { source().give_back(block); }
};

template <std::size_t kBytes>
std::shared_ptr<char> new_page() {
  using Page = std::array<char, kBytes>;
  auto page = std::allocate_shared_for_overwrite<Page>(PageAllocator<Page>());
  char* const bytes = page->data();
  return {std::move(page), bytes};
}

}  // namespace

bool release_idle_pages(Instant now) { return per_process<LargePages>().release_idle_chunk(now); }

void RunWriter::add(const protocol::WriteRecord& record, std::uint64_t charged_bytes) {
  if (char* const place = try_reserve(record.encoded_bytes(), charged_bytes)) {
    return record.encode(place);
  }
  add_across_pages(record);
  count(record.encoded_bytes(), charged_bytes);
}

bool RunWriter::try_skip_to_next_page(std::size_t record_bytes) {
  const std::size_t page_bytes = std::max<std::size_t>(page_bytes_, kRunPageBytes);
  if (record_bytes > page_bytes || page_room_ > page_bytes / kPageBytesPerSkippedByte) return false;
  turn_page(page_ ? kRunPageBytes : record_bytes);
  return record_bytes <= page_room_;
}

void RunWriter::add_across_pages(const protocol::WriteRecord& record) {
  const std::size_t bytes = record.encoded_bytes();
  if (bytes > kMostPagedRecordBytes) {
    end_piece();
    // Not from `malloc`, which would keep it for each thread that has ever made one.
    auto own = std::make_shared<Mapping>(bytes);
    own->populate(0, bytes);
    record.encode(own->data());
    pieces_.push_back({{own->data(), bytes}, std::move(own)});
    return;
  }
  if (!page_) turn_page(bytes);
  std::array<char, protocol::WriteRecord::kHeaderBytes> header;  // NOLINT(*-member-init)
  record.encode_header(header.data());
  append({header.data(), header.size()});
  append(record.key);
  append(record.value);
}

void RunWriter::append(std::string_view bytes) {
  while (!bytes.empty()) {
    if (page_room_ == 0) turn_page(kRunPageBytes);
    const std::size_t count = bytes.copy(cursor_, page_room_);
    bytes.remove_prefix(count);
    advance(count);
  }
}

void RunWriter::end_piece() {
  if (piece_start_ != cursor_) pieces_.push_back({std::string_view(piece_start_, cursor_), page_});
  piece_start_ = cursor_;
}

void RunWriter::turn_page(std::size_t wanted_bytes) {
  if (piece_start_ != cursor_) {
    pieces_.push_back({std::string_view(piece_start_, cursor_), std::move(page_)});
  }
  if (wanted_bytes <= kFirstRunPageBytes) {
    page_ = new_bytes(kFirstRunPageBytes);
    page_bytes_ = kFirstRunPageBytes;
  } else if (pages_ == Pages::kLargeOnceBusy && page_bytes_ >= kRunPageBytes) {
    page_ = new_page<kLargePageBytes>();
    page_bytes_ = kLargePageBytes;
  } else {
    page_ = new_page<kRunPageBytes>();
    page_bytes_ = kRunPageBytes;
  }
  page_room_ = page_bytes_;
  piece_start_ = cursor_ = page_.get();
}

RecordRun RunWriter::finish(protocol::ShardIndex shard) {
  end_piece();
  return {shard, std::exchange(record_count_, 0), std::exchange(bytes_, 0),
          std::exchange(charged_bytes_, 0), std::exchange(pieces_, {})};
}

void RunWriter::release_page() {
  if (is_empty()) use(std::exchange(*this, {}).pages_);
}

}  // namespace farheap::client
