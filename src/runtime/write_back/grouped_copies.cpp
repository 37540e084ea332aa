#include "runtime/write_back/grouped_copies.hpp"

#include <algorithm>
#include <bit>
#include <new>
#include <utility>

#include "protocol/checksum.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kFirstGroupedSlots = 16;
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

// A shard's objects agree in some bits of their hashes, so the tag depends on all of them.
std::uint32_t tag_of(std::uint64_t hash) {
  constexpr std::uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  return static_cast<std::uint32_t>(hash * kGoldenRatio >> 32);
}

}  // namespace

void GroupedCopies::Hint::follow(const GroupedCopies& table) {
  slots_.store(reinterpret_cast<std::uintptr_t>(table.slots_.data()), std::memory_order_relaxed);
  slot_mask_.store(static_cast<std::uint32_t>(table.slots_.size() - 1), std::memory_order_relaxed);
  end_.store(reinterpret_cast<std::uintptr_t>(table.words_.data()) + table.bytes_used_,
             std::memory_order_relaxed);
}

void GroupedCopies::Hint::prefetch(std::uint64_t hash) const {
  const std::size_t slot = tag_of(hash) & slot_mask_.load(std::memory_order_relaxed);
  prefetch_for_read(reinterpret_cast<const char*>(slots_.load(std::memory_order_relaxed) +
                                                  (slot * sizeof(Slot))));
  const std::uintptr_t end = end_.load(std::memory_order_relaxed);
  for (const std::uintptr_t line : {end, end + kCacheLineBytes}) {
    prefetch_for_read(reinterpret_cast<const char*>(line));
  }
}

GroupedCopies::GroupedCopies(Ticket ticket, Size expected)
    : ticket_(ticket),
      slots_(std::bit_ceil(std::max<std::size_t>(kFirstGroupedSlots, 3 * expected.objects))) {
  words_.reserve(((expected.bytes + (expected.bytes / 4)) + kCountingStepBytes) / kWordBytes);
}

std::size_t GroupedCopies::find(std::uint64_t hash, const protocol::WriteRecord& record) const {
  const std::uint32_t tag = tag_of(hash);
  for (std::size_t probe = tag;; ++probe) {
    const std::size_t at = probe & (slots_.size() - 1);
    if (slots_[at].word == kNone) return at;
    if (slots_[at].tag != tag) continue;
    const Header& header = header_at(slots_[at].word);
    if (header.container == record.container && key_of(header) == record.key) return at;
  }
}

std::size_t GroupedCopies::put(std::uint64_t hash, const protocol::WriteRecord& record,
                               std::uint64_t charged_bytes) {
  const std::size_t counted = counted_bytes();
  if (objects_ >= slots_.size() / 2) grow_slots();
  auto& [word, tag] = slots_[find(hash, record)];
  if (word == kNone) {
    tag = tag_of(hash);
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
  const std::size_t size = 2 * slots_.size();
  for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(size))) {
    if (slot.word == kNone) continue;
    std::size_t at = slot.tag & (size - 1);
    while (slots_[at].word != kNone) at = (at + 1) & (size - 1);
    slots_[at] = slot;
  }
}

std::vector<client::RecordRun> GroupedCopies::to_runs(protocol::ShardIndex shard) const {
  std::vector<client::RecordRun> runs;
  client::RunWriter writer;
  prefetch_bytes(reinterpret_cast<const char*>(words_.data()), bytes_used_, false);
  for (const Slot& slot : slots_) {
    if (slot.word == kNone) continue;
    const Header& header = header_at(slot.word);
    const std::string_view key = key_of(header);
    const std::string_view value(key.data() + key.size(), header.value_bytes);
    const protocol::WriteRecord record{
        .container = header.container,
        .checksum = header.erased ? 0 : protocol::object_checksum(header.hash, value),
        .erased = header.erased,
        .key = key,
        .value = value};
    if (!writer.has_room_for(record.encoded_bytes())) runs.push_back(writer.finish(shard));
    writer.add(record, header.charged_bytes);
  }
  if (!writer.is_empty()) runs.push_back(writer.finish(shard));
  return runs;
}

}  // namespace farheap::runtime
