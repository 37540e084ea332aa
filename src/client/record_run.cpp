#include "client/record_run.hpp"

#include <algorithm>
#include <array>
#include <mutex>
#include <utility>
#include <vector>

#include "base/fork.hpp"
#include "base/mapping.hpp"
#include "base/units.hpp"

namespace farheap::client {
namespace {

constexpr std::size_t kRunPageBytes = 8 * kKiB;
/// A writer starts with this, so that a heap with few writes holds little.
constexpr std::size_t kFirstRunPageBytes = 512;
/// A larger record gets a buffer to itself.
constexpr std::size_t kMostPagedRecordBytes = 256 * kKiB;
constexpr std::size_t kMostSparePages = 8 * kMiB / kRunPageBytes;

std::shared_ptr<char> new_bytes(std::size_t bytes) {
  // `malloc` would keep a freed one for each thread that had ever made such a copy.
  if (bytes >= kMiB) {
    const auto memory = std::make_shared<Mapping>(bytes);
    return {memory, memory->data()};
  }
  return {new char[bytes], [](const char* held) { delete[] held; }};
}

/// A steady writer touches no fresh memory, and gets the blocks that were used last. They are all
/// of one size. A thread that finds another here uses `malloc`, since that one may have lost its
/// core.
class SpareBlocks {
 public:
  void* take(std::size_t bytes) {
    if (const std::unique_lock lock(lock_, std::try_to_lock); lock && count_ != 0) {
      return spare_[--count_];
    }
    return operator new(bytes);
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
  std::array<void*, kMostSparePages> spare_{};
};

/// A page and the count of its owners lie in one spare block.
template <class T>
struct PageAllocator {
  using value_type = T;

  PageAllocator() = default;
  template <class Other>
  PageAllocator(const PageAllocator<Other>& /*other*/) {}  // NOLINT(*-explicit-*)
  bool operator==(const PageAllocator&) const = default;

  T* allocate(std::size_t /*one*/) {
    return static_cast<T*>(per_process<SpareBlocks>().take(sizeof(T)));
  }
  void deallocate(T* block, std::size_t /*one*/) { per_process<SpareBlocks>().give_back(block); }
};

std::shared_ptr<char> new_page() {
  using Page = std::array<char, kRunPageBytes>;
  auto page = std::allocate_shared_for_overwrite<Page>(PageAllocator<Page>());
  char* const bytes = page->data();
  return {std::move(page), bytes};
}

}  // namespace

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
  const bool small = wanted_bytes <= kFirstRunPageBytes;
  page_ = small ? new_bytes(kFirstRunPageBytes) : new_page();
  page_room_ = small ? kFirstRunPageBytes : kRunPageBytes;
  piece_start_ = cursor_ = page_.get();
  prefetch_bytes(cursor_, small ? 0 : kKiB, true);
}

RecordRun RunWriter::finish(protocol::ShardIndex shard) {
  end_piece();
  return {shard, std::exchange(record_count_, 0), std::exchange(bytes_, 0),
          std::exchange(charged_bytes_, 0), std::exchange(pieces_, {})};
}

void RunWriter::release_page() {
  if (is_empty()) *this = {};
}

}  // namespace farheap::client
