#include "server/disk/batch.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "base/crc32c.hpp"
#include "server/disk/disk.hpp"

namespace farheap::server {
namespace {

using disk_format::BatchHeader;
using disk_format::EntryHeader;
using protocol::store;

constexpr std::size_t kChunksKeptForReuse = 64;
constexpr std::size_t kChecksumBytes = sizeof(std::uint32_t);
constexpr std::array<char, kDiskBlockBytes> kPadding{};

}  // namespace

void Batch::begin(const EntryHeader& header) {
  if (header_.count++ == 0) header_.first = header.number;
  entry_ = claim(EntryHeader::kBytes);
  entry_chunk_ = chunks_used_ - 1;
  bytes_before_body_ = bytes_;
  coder_ = {};
  char* at = entry_ + kChecksumBytes + sizeof header.body_bytes;
  at = store(store(at, header.number), header.previous);
  store(store(store(at, header.copy.heap), header.copy.shard), header.kind);
}

void Batch::put(std::string_view bytes) {
  while (!bytes.empty()) {
    Chunk& chunk = *chunks_[chunks_used_ - 1];
    const std::size_t count =
        bytes.copy(chunk.bytes.data() + chunk.used, chunk.bytes.size() - chunk.used);
    chunk.used += count;
    bytes_ += count;
    bytes.remove_prefix(count);
    if (!bytes.empty()) next_chunk();
  }
}

void Batch::put(const disk_format::Merged& merged) {
  char* at = store(claim(sizeof merged.cause + sizeof merged.saved + sizeof merged.undo_bytes),
                   merged.cause);
  store(store(store(at, merged.saved.owner_epoch), merged.saved.number), merged.undo_bytes);
}

void Batch::put_head(protocol::ContainerId container, const Write& write, std::size_t value_bytes) {
  const std::size_t most_bytes = ObjectCoder::kMostHeadBytes + write.key.size();
  char* const start = claim(most_bytes);
  const std::size_t spare_bytes =
      start + most_bytes - coder_.put_head(start, container, write, value_bytes);
  chunks_[chunks_used_ - 1]->used -= spare_bytes;
  bytes_ -= spare_bytes;
}

void Batch::end() {
  store(entry_ + kChecksumBytes, static_cast<std::uint32_t>(bytes_ - bytes_before_body_));
  std::uint32_t checksum = salt_;
  for (std::size_t index = entry_chunk_; index < chunks_used_; ++index) {
    const Chunk& chunk = *chunks_[index];
    const char* from = index == entry_chunk_ ? entry_ + kChecksumBytes : chunk.bytes.data();
    checksum = crc32c({from, chunk.bytes.data() + chunk.used}, checksum);
  }
  store(entry_, checksum);
}

void Batch::seal() {
  header_.bytes = bytes_;
  const std::string rest = protocol::encode(header_).substr(kChecksumBytes);
  protocol::store_bytes(store(chunks_.front()->bytes.data(), crc32c(rest, salt_)), rest);
  put({kPadding.data(), -bytes_ % kDiskBlockBytes});
}

std::vector<std::string_view> Batch::parts() const {
  std::vector<std::string_view> parts;
  parts.reserve(chunks_used_);
  for (const auto& chunk : std::span(chunks_).first(chunks_used_)) {
    parts.emplace_back(chunk->bytes.data(), chunk->used);
  }
  return parts;
}

void Batch::clear() {
  chunks_.resize(std::min(chunks_.size(), kChunksKeptForReuse));
  header_ = {};
  chunks_used_ = bytes_ = 0;
  next_chunk();
  claim(BatchHeader::kBytes);
}

char* Batch::claim(std::size_t bytes) {
  if (chunks_[chunks_used_ - 1]->used + bytes > sizeof(Chunk::bytes)) next_chunk();
  Chunk& chunk = *chunks_[chunks_used_ - 1];
  bytes_ += bytes;
  return chunk.bytes.data() + std::exchange(chunk.used, chunk.used + bytes);
}

void Batch::next_chunk() {
  if (chunks_used_ == chunks_.size()) chunks_.push_back(std::make_unique_for_overwrite<Chunk>());
  chunks_[chunks_used_++]->used = 0;
}

}  // namespace farheap::server
