#include "agents/stored_value.hpp"

#include <algorithm>
#include <span>

#include "base/crc32c.hpp"
#include "protocol/checksum.hpp"

namespace farheap::agents {
namespace {

/// Calls `visit(stretch, part of it)` for each stretch that the range touches.
template <class Visit>
void for_each_overlap(std::span<const std::string_view> stretches, ByteRange range, Visit visit) {
  for (const std::string_view stretch : stretches) {
    if (range.bytes == 0) return;
    if (range.offset >= stretch.size()) {
      range.offset -= stretch.size();
      continue;
    }
    const std::size_t bytes = std::min(range.bytes, stretch.size() - range.offset);
    visit(stretch, ByteRange{range.offset, bytes});
    range = {0, range.bytes - bytes};
  }
}

}  // namespace

void StoredValue::reset(std::uint64_t hash, std::uint32_t checksum) {
  hash_ = hash;
  checksum_ = checksum;
  size_ = 0;
  stretches_.clear();
}

void StoredValue::extend(std::string_view stretch) {
  stretches_.push_back(stretch);
  size_ += stretch.size();
}

std::string_view StoredValue::unverified(ByteRange range) {
  std::string_view result;
  std::size_t at = range.offset;
  for_each_overlap(stretches_, range, [&](std::string_view stretch, ByteRange part) {
    if (part.bytes == range.bytes) {
      result = stretch.substr(part.offset, part.bytes);
      return;
    }
    if (image_.size() < size_) {
      std::string().swap(image_);  // Growing it would hold both at once.
      image_.resize(size_);
    }
    at += stretch.copy(&image_[at], part.bytes, part.offset);
    result = {&image_[range.offset], range.bytes};
  });
  return result;
}

std::string_view StoredValue::whole() {
  const std::string_view value = unverified({0, size_});
  if (protocol::object_checksum(hash_, value) != checksum_) throw CorruptValue();
  return value;
}

std::span<const std::string_view> StoredValue::stretches() const {
  std::uint32_t checksum = protocol::object_checksum(hash_, {});
  for (const std::string_view stretch : stretches_) checksum = crc32c(stretch, checksum);
  if (checksum != checksum_) throw CorruptValue();
  return stretches_;
}

void StoredValue::append_to(std::string& out, ByteRange range) const {
  for_each_overlap(stretches(), range, [&](std::string_view stretch, ByteRange part) {
    out += stretch.substr(part.offset, part.bytes);
  });
}

bool StoredValue::matches(std::string_view head, std::uint32_t middle_checksum,
                          std::string_view tail) const {
  const std::uint32_t before_tail = crc32c_join(protocol::object_checksum(hash_, head),
                                                middle_checksum, size_ - head.size() - tail.size());
  return crc32c(tail, before_tail) == checksum_;
}

void StoredValue::prefetch(ByteRange range, PrefetchQueue& queue) const {
  for_each_overlap(stretches_, range, [&](std::string_view stretch, ByteRange part) {
    queue.add(stretch.substr(part.offset, part.bytes));
  });
}

}  // namespace farheap::agents
