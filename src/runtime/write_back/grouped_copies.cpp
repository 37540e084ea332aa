#include "runtime/write_back/grouped_copies.hpp"

#include <algorithm>
#include <new>
#include <utility>

#include "protocol/checksum.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kFirstGroupedSlots = 32;
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

// A shard's objects agree in some bits of their hashes, so the slot depends on all of them.
std::size_t first_slot(std::uint64_t hash, std::size_t slots) {
  constexpr std::uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  return (hash * kGoldenRatio >> 32) & (slots - 1);
}

}  // namespace

std::size_t GroupedCopies::find(std::uint64_t hash, const protocol::WriteRecord& record) const {
  for (std::size_t slot = first_slot(hash, slots_.size());;
       slot = (slot + 1) & (slots_.size() - 1)) {
    if (slots_[slot] == kNone) return slot;
    const Header& header = header_at(slots_[slot]);
    if (header.hash == hash && header.container == record.container &&
        key_of(header) == record.key) {
      return slot;
    }
  }
}

std::size_t GroupedCopies::put(std::uint64_t hash, const protocol::WriteRecord& record,
                               std::uint64_t charged_bytes) {
  const std::size_t counted = counted_bytes();
  if (objects_ >= slots_.size() / 2) grow_slots();
  std::uint32_t& word = slots_[find(hash, record)];
  if (word == kNone) {
    word = add(hash, record, record.value.size());
    ++objects_;
  } else if (const Header& old = header_at(word); old.room_bytes < record.value.size()) {
    // The extra room keeps the abandoned copies of a growing value in proportion to its size.
    charged_bytes += old.charged_bytes;
    word = add(hash, record, record.value.size() + (record.value.size() / 4));
  }
  auto& header = *reinterpret_cast<Header*>(&words_[word]);
  header.charged_bytes += static_cast<std::uint32_t>(charged_bytes);
  header.value_bytes = static_cast<std::uint32_t>(record.value.size());
  header.erased = record.erased;
  record.value.copy(reinterpret_cast<char*>(&header + 1) + header.key_bytes, record.value.size());
  return counted_bytes() - counted;
}

std::uint32_t GroupedCopies::add(std::uint64_t hash, const protocol::WriteRecord& record,
                                 std::size_t room_bytes) {
  const std::size_t word = bytes_used_ / kWordBytes;
  const std::size_t words =
      (sizeof(Header) + record.key.size() + room_bytes + kWordBytes - 1) / kWordBytes;
  bytes_used_ += words * kWordBytes;
  if (word + words > words_.size()) words_.resize(counted_bytes() / kWordBytes);
  auto* header =
      new (&words_[word]) Header{.hash = hash,
                                 .container = record.container,
                                 .charged_bytes = 0,
                                 .room_bytes = static_cast<std::uint32_t>(room_bytes),
                                 .value_bytes = 0,
                                 .key_bytes = static_cast<std::uint16_t>(record.key.size()),
                                 .erased = false};
  record.key.copy(reinterpret_cast<char*>(header + 1), record.key.size());
  return static_cast<std::uint32_t>(word);
}

void GroupedCopies::grow_slots() {
  const std::size_t size = std::max(kFirstGroupedSlots, 4 * slots_.size());
  for (const std::uint32_t word : std::exchange(slots_, std::vector(size, kNone))) {
    if (word == kNone) continue;
    std::size_t slot = first_slot(header_at(word).hash, size);
    while (slots_[slot] != kNone) slot = (slot + 1) & (size - 1);
    slots_[slot] = word;
  }
}

std::vector<client::RecordRun> GroupedCopies::to_runs(protocol::ShardIndex shard) const {
  std::vector<client::RecordRun> runs;
  client::RunWriter writer;
  prefetch_bytes(reinterpret_cast<const char*>(words_.data()), bytes_used_, false);
  for (const std::uint32_t word : slots_) {
    if (word == kNone) continue;
    const Header& header = header_at(word);
    const std::string_view key = key_of(header);
    const std::string_view value(key.data() + key.size(), header.value_bytes);
    const protocol::WriteRecord record{
        .container = header.container,
        .checksum = header.erased ? 0 : protocol::object_checksum(header.hash, value),
        .erased = header.erased,
        .key = key,
        .value = value};
    if (!writer.has_room_for(record)) runs.push_back(writer.finish(shard));
    writer.add(record, header.charged_bytes);
  }
  if (!writer.is_empty()) runs.push_back(writer.finish(shard));
  return runs;
}

}  // namespace farheap::runtime
