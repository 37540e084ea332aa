#include "server/disk/entry_reader.hpp"

#include <algorithm>
#include <cstring>

#include "base/crc32c.hpp"

namespace farheap::server {
namespace {

constexpr std::size_t kWindowBytes = std::size_t{4} << 20;

std::uint64_t in_whole_blocks(std::uint64_t bytes) { return bytes + (-bytes % kDiskBlockBytes); }

/// For bytes that start with the checksum of the rest.
bool matches_checksum(std::string_view bytes, std::uint32_t salt) {
  return crc32c(bytes.substr(sizeof salt), salt) == protocol::load<std::uint32_t>(&bytes.front());
}

}  // namespace

EntryReader::EntryReader(Disk& disk, std::uint32_t salt, File file)
    : disk_(disk), salt_(salt), file_(std::move(file)), end_(file_.first) {}

std::span<const disk_format::Entry> EntryReader::next() {
  Window& window = windows_[turn_++ % 2];
  ahead_.valid() ? ahead_.get() : fill(window);
  if (read_to_ < file_.bytes) {
    ahead_ = std::async(std::launch::async, [this, &other = windows_[turn_ % 2]] { fill(other); });
  }
  return window.entries;
}

void EntryReader::fill(Window& window) {
  window.entries.clear();
  while (window.entries.empty() && read_to_ < file_.bytes) {
    read_into(window);
    parse(window);
  }
}

void EntryReader::read_into(Window& window) {
  const std::size_t kept = unparsed_.size();
  const std::size_t more = std::min(std::max(kWindowBytes, needed_bytes_ - kept),
                                    in_whole_blocks(file_.bytes) - read_to_);
  std::vector<Block> outgrown;
  if (const std::size_t blocks = (kept + more) / kDiskBlockBytes; blocks > window.blocks.size()) {
    outgrown = std::exchange(window.blocks, std::vector<Block>(blocks + (blocks / 4)));
  }
  char* const start = reinterpret_cast<char*>(window.blocks.data());
  if (kept != 0) std::memmove(start, unparsed_.data(), kept);
  disk_.read(file_.name, read_to_, {start + kept, more});
  read_to_ += more;
  unparsed_ = {start, kept + more};
}

void EntryReader::parse(Window& window) {
  for (; !unparsed_.empty(); unparsed_.remove_prefix(std::exchange(needed_bytes_, 0))) {
    const std::string_view head = unparsed_.substr(0, disk_format::BatchHeader::kBytes);
    const auto header = protocol::decode<disk_format::BatchHeader>(head);
    needed_bytes_ = kDiskBlockBytes;
    if (!header || header->magic != disk_format::kBatchMagic || !matches_checksum(head, salt_) ||
        header->bytes < head.size() || header->first < end_ || header->first >= file_.until) {
      continue;
    }
    needed_bytes_ = in_whole_blocks(header->bytes);
    if (needed_bytes_ > unparsed_.size()) return;
    const bool is_last = needed_bytes_ == unparsed_.size() && read_to_ >= file_.bytes;
    parse_batch(*header, is_last && file_.until == UINT64_MAX, window);
  }
}

void EntryReader::parse_batch(const disk_format::BatchHeader& header, bool may_be_torn,
                              Window& window) {
  const std::size_t before = window.entries.size();
  disk_format::Position next = header.first;
  std::string_view rest =
      unparsed_.substr(0, header.bytes).substr(disk_format::BatchHeader::kBytes);
  while (!rest.empty()) {
    protocol::WireReader reader(rest);
    disk_format::Entry entry;
    if (reader.get(entry) && entry.number >= next && entry.number < header.first + header.count &&
        reader.get_bytes(entry.body_bytes, entry.body) &&
        matches_checksum(rest.substr(0, rest.size() - reader.rest().size()), salt_)) {
      window.entries.push_back(entry);
      next = entry.number + 1;
      rest = reader.rest();
    } else {
      rest.remove_prefix(1);
    }
  }
  if (may_be_torn && window.entries.size() - before != header.count) {
    window.entries.resize(before);
  } else {
    end_ = header.first + header.count;
  }
  end_ = std::max(end_, header.first);
}

}  // namespace farheap::server
