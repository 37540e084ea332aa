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
  return {new char[bytes], [](const char* held) { delete[] held; }};
}

/// A steady writer touches no fresh memory, and gets the pages that were used last.
class RunPages {
 public:
  static std::shared_ptr<char> take() {
    char* page = per_process<RunPages>().pop();
    return {page != nullptr ? page : new char[kRunPageBytes], [](char* used) {
              if (!per_process<RunPages>().push(used)) delete[] used;
            }};
  }

 private:
  char* pop() {
    const std::lock_guard lock(lock_);
    return count_ == 0 ? nullptr : spare_[--count_];
  }
  bool push(char* page) {
    const std::lock_guard lock(lock_);
    if (count_ == spare_.size()) return false;
    spare_[count_++] = page;
    return true;
  }

  SpinLock lock_;
  std::size_t count_ = 0;
  std::array<char*, kMostSparePages> spare_{};
};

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
  end_piece();
  const bool small = wanted_bytes <= kFirstRunPageBytes;
  page_ = small ? new_bytes(kFirstRunPageBytes) : RunPages::take();
  page_room_ = small ? kFirstRunPageBytes : kRunPageBytes;
  piece_start_ = cursor_ = page_.get();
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
