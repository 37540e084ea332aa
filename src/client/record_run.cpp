#include "client/record_run.hpp"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "base/fork.hpp"
#include "base/mapping.hpp"
#include "base/units.hpp"
#include "client/page_pool.hpp"

namespace farheap::client {
namespace {

constexpr std::size_t kRunPageBytes = 8 * kKiB;
/// A writer starts with this, so that a heap with few writes holds little.
constexpr std::size_t kFirstRunPageBytes = 512;
/// A larger record gets a buffer to itself.
constexpr std::size_t kMostPagedRecordBytes = 256 * kKiB;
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

/// Room for the count of a page's owners.
constexpr std::size_t kOwnerCountBytes = 48;

template <std::size_t kBytes>
PagePool& pool_of() {
  struct Sized : PagePool {
    Sized() : PagePool(kOwnerCountBytes + kBytes) {}
  };
  return per_process<Sized>();
}

/// A page and the count of its owners lie in one of the pool's.
template <class T, std::size_t kBytes>
struct PageAllocator {
  using value_type = T;
  template <class Other>
  struct rebind {  // NOLINT(*-identifier-naming)
    using other = PageAllocator<Other, kBytes>;
  };

  PageAllocator() = default;
  template <class Other>
  PageAllocator(const PageAllocator<Other, kBytes>& other)  // NOLINT(*-explicit-*)
      : pool(other.pool) {}
  bool operator==(const PageAllocator&) const = default;

  T* allocate(std::size_t /*one*/) {
    static_assert(sizeof(T) <= kOwnerCountBytes + kBytes);
    return static_cast<T*>(pool->take());
  }
  void deallocate(T* block, std::size_t /*one*/) { pool->give_back(block); }

  PagePool* pool = &pool_of<kBytes>();
};

template <std::size_t kBytes>
std::shared_ptr<char> new_page() {
  using Page = std::array<char, kBytes>;
  auto page = std::allocate_shared_for_overwrite<Page>(PageAllocator<Page, kBytes>());
  char* const bytes = page->data();
  return {std::move(page), bytes};
}

}  // namespace

bool release_idle_pages(Instant now) {
  return pool_of<RunWriter::kLargePageBytes>().release_idle_chunk(now) ||
         pool_of<kRunPageBytes>().release_idle_chunk(now);
}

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
