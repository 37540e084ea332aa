#include "server/disk/batch.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/crc32c.hpp"
#include "server/disk/disk.hpp"

namespace farheap::server {
namespace {

using disk_format::BatchHeader;
using disk_format::EntryHeader;
using protocol::store;

constexpr std::size_t kLeastBatchMemory = std::size_t{1} << 20;
constexpr std::size_t kMostKeptBatchMemory = std::size_t{16} << 20;
constexpr std::size_t kChecksumBytes = sizeof(std::uint32_t);
constexpr std::array<char, kDiskBlockBytes> kPadding{};

}  // namespace

void Batch::begin(const EntryHeader& header) {
  if (header_.count++ == 0) header_.first = header.number;
  entry_offset_ = bytes_;
  coder_ = {};
  char* at = room_for(EntryHeader::kBytes) + kChecksumBytes + sizeof header.body_bytes;
  at = store(store(at, header.number), header.previous);
  end_at(store(store(store(at, header.copy.heap), header.copy.shard), header.kind));
}

void Batch::put(std::string_view bytes) {
  end_at(protocol::store_bytes(room_for(bytes.size()), bytes));
}

void Batch::put(const disk_format::Merged& merged) {
  char* at = store(room_for(sizeof merged), merged.cause);
  end_at(store(store(store(at, merged.saved.owner_epoch), merged.saved.number), merged.undo_bytes));
}

void Batch::put_head(protocol::ContainerId container, const Write& write, std::size_t value_bytes) {
  char* at = room_for(ObjectCoder::kMostHeadBytes + write.key.size() + value_bytes);
  end_at(coder_.put_head(at, container, write, value_bytes));
}

void Batch::end() {
  char* const entry = memory_.data() + entry_offset_;
  const std::size_t bytes = bytes_ - entry_offset_;
  store(entry + kChecksumBytes, static_cast<std::uint32_t>(bytes - EntryHeader::kBytes));
  store(entry, crc32c({entry + kChecksumBytes, bytes - kChecksumBytes}, salt_));
}

void Batch::seal() {
  header_.bytes = bytes_;
  put({kPadding.data(), -bytes_ % kDiskBlockBytes});
  const std::string rest = protocol::encode(header_).substr(kChecksumBytes);
  protocol::store_bytes(store(memory_.data(), crc32c(rest, salt_)), rest);
}

void Batch::clear() {
  if (memory_.size() > kMostKeptBatchMemory) memory_ = {};
  header_ = {};
  bytes_ = BatchHeader::kBytes;
}

void Batch::grow(std::size_t bytes) {
  const Mapping old =
      std::exchange(memory_, Mapping(std::max(std::bit_ceil(bytes), kLeastBatchMemory)));
  std::copy_n(old.data(), std::min(bytes_, old.size()), memory_.data());
}

}  // namespace farheap::server
