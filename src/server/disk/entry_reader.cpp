#include "server/disk/entry_reader.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/crc32c.hpp"

namespace farheap::server {
namespace {

std::uint64_t in_whole_blocks(std::uint64_t bytes) { return bytes + (-bytes % kDiskBlockBytes); }

/// For bytes that start with the checksum of the rest.
bool matches_checksum(std::string_view bytes, std::uint32_t salt) {
  return crc32c(bytes.substr(sizeof salt), salt) == protocol::load<std::uint32_t>(&bytes.front());
}

}  // namespace

EntryReader::EntryReader(Disk& disk, std::uint32_t salt, std::vector<File> files,
                         std::size_t window_bytes, std::launch ahead)
    : disk_(disk),
      salt_(salt),
      files_(std::move(files)),
      window_bytes_(window_bytes),
      launch_(ahead),
      file_(files_.begin()),
      end_(files_.at(0).first) {}

std::span<const disk_format::Entry> EntryReader::next() {
  Window& window = windows_[turn_++ % 2];
  ahead_.valid() ? ahead_.get() : fill(window);
  if (!has_read_all()) {
    ahead_ = std::async(launch_, [this, &other = windows_[turn_ % 2]] { fill(other); });
  }
  return window.entries;
}

void EntryReader::fill(Window& window) {
  window.entries.clear();
  while (window.entries.empty() && !has_read_all()) {
    if (read_to_ >= file_->bytes) {
      end_ = (++file_)->first;
      read_to_ = needed_bytes_ = 0;
      unparsed_ = {};
    }
    read_into(window);
    parse(window);
  }
}

void EntryReader::read_into(Window& window) {
  const std::size_t kept = unparsed_.size();
  const std::size_t more = std::min(std::max(window_bytes_, needed_bytes_ - kept),
                                    in_whole_blocks(file_->bytes) - read_to_);
  Mapping outgrown;
  if (const std::size_t bytes = kept + more; bytes > window.memory.size()) {
    outgrown = std::exchange(window.memory, Mapping(bytes + (bytes / 4)));
  }
  char* const start = window.memory.data();
  if (kept != 0) std::memmove(start, unparsed_.data(), kept);
  disk_.read(file_->name, read_to_, {start + kept, more});
  read_to_ += more;
  unparsed_ = {start, kept + more};
}

void EntryReader::parse(Window& window) {
  // A batch from there on was torn, and the next file has taken its numbers.
  const disk_format::Position until = is_in_last_file() ? UINT64_MAX : std::next(file_)->first;
  for (; !unparsed_.empty(); unparsed_.remove_prefix(std::exchange(needed_bytes_, 0))) {
    const std::string_view head = unparsed_.substr(0, disk_format::BatchHeader::kBytes);
    const auto header = protocol::decode<disk_format::BatchHeader>(head);
    needed_bytes_ = kDiskBlockBytes;
    if (!header || header->magic != disk_format::kBatchMagic || !matches_checksum(head, salt_) ||
        header->bytes < head.size() || header->first < end_ || header->first >= until) {
      continue;
    }
    end_ = header->first;
    needed_bytes_ = in_whole_blocks(header->bytes);
    if (needed_bytes_ > unparsed_.size()) return;
    const bool is_last = needed_bytes_ == unparsed_.size() && has_read_all();
    parse_batch(*header, is_last && header->first > file_->synced, window);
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
}

}  // namespace farheap::server
