#include "runtime/memory/index.hpp"

#include <algorithm>
#include <bit>

#include "base/check.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kBudgetBytesPerPartition = std::size_t{1} << 20;
constexpr std::size_t kSmallestEntryBytes = Entry::bytes_for(0, 0);

// Loads of the fullest partition, in percent.
constexpr std::uint32_t kSparseLoad = 25;
constexpr std::uint32_t kFittedLoad = 62;
constexpr std::uint32_t kCrowdedLoad = 78;
constexpr std::uint32_t kFullLoad = 90;

std::size_t partitions_for(std::size_t budget_bytes) {
  return std::bit_floor(std::clamp<std::size_t>(budget_bytes / kBudgetBytesPerPartition, 16, 4096));
}

}  // namespace

Index::Index(std::span<char> memory, std::size_t budget_bytes)
    : base_(memory.data()),
      offset_mask_(memory.size() / Entry::kAlignment >> kLengthShift == 0
                       ? (std::uint64_t{1} << kLengthShift) - 1
                       : kFetchBit - 1),
      locks_(partitions_for(budget_bytes)),
      partition_mask_(locks_.size() - 1),
      tables_(locks_.size()),
      max_partition_slots_(
          static_cast<std::uint32_t>(2 * budget_bytes / kSmallestEntryBytes / locks_.size())),
      memory_(locks_.size() * max_partition_slots_ * sizeof(Slot),
              budget_bytes >= 32 * kHugePageBytes ? Mapping::Pages::kHuge : Mapping::Pages::kSmall,
              Mapping::Use::kAddresses),
      first_slot_(reinterpret_cast<Slot*>(memory_.data())) {
  for (std::size_t partition = 0; partition < partitions(); ++partition) {
    tables_[partition] = (partition * kMinPartitionSlots) << kTagBits | kMinPartitionSlots;
  }
  open_.extend_to(slots() * sizeof(Slot));
}

void Index::prepare(std::size_t first, std::size_t end) {
  open_.extend_to(end * sizeof(Slot));
  memory_.populate(first * sizeof(Slot), (end - first) * sizeof(Slot));
}

Index::Slot& Index::Locked::slot_of(const Entry& entry) const {
  Slot* slot = find([&](std::uint64_t content) {
    return !is_fetch(content) && index_.entry_of(content) == &entry;
  });
  FARHEAP_CHECK(slot != nullptr);
  return *slot;
}

bool Index::Locked::insert(std::uint64_t content) {
  const std::size_t partition = index_.partition_of(hash_);
  const Table table = index_.table(partition);
  std::atomic<std::uint32_t>& count = index_.locks_[partition].count;
  const std::uint32_t used = count.load(std::memory_order_relaxed);
  if (used * 100 >= table.size * kCrowdedLoad) {
    if (!index_.is_crowded()) index_.crowded_.store(true, std::memory_order_relaxed);
    if (used * 100 >= table.size * kFullLoad) return false;
  }
  place(table, content);
  count.store(used + 1, std::memory_order_relaxed);
  return true;
}

// Shifts later slots back into the hole, so that probes stay short with no tombstones.
void Index::Locked::erase(Slot& slot) {
  const std::size_t partition = index_.partition_of(hash_);
  const Table table = index_.table(partition);
  auto hole = static_cast<std::uint32_t>(&slot - table.slots);
  const auto distance = [&](std::uint32_t from, std::uint32_t to) {
    return to >= from ? to - from : to + table.size - from;
  };
  for (std::uint32_t at = hole;;) {
    if (++at == table.size) at = 0;
    const std::uint64_t content = table.slots[at].load(std::memory_order_relaxed);
    if (content == 0) break;
    if (distance(home(content >> kTagShift, table.size), at) < distance(hole, at)) continue;
    table.slots[hole].store(content, std::memory_order_release);
    hole = at;
  }
  table.slots[hole].store(0, std::memory_order_release);
  std::atomic<std::uint32_t>& count = index_.locks_[partition].count;
  count.store(count.load(std::memory_order_relaxed) - 1, std::memory_order_relaxed);
}

void Index::place(Table table, std::uint64_t content) {
  std::uint32_t at = home(content >> kTagShift, table.size);
  while (table.slots[at].load(std::memory_order_relaxed) != 0) {
    if (++at == table.size) at = 0;
  }
  table.slots[at].store(content, std::memory_order_release);
}

void Index::replace(std::uint64_t hash, const Entry& old_entry, const Entry& new_entry) {
  const Locked partition(*this, hash);
  partition.slot_of(old_entry).store(content_of(new_entry, hash), std::memory_order_release);
}

void Index::erase(std::uint64_t hash, const Entry& entry) {
  Locked partition(*this, hash);
  partition.erase(partition.slot_of(entry));
}

void Index::for_each(std::size_t partition, FunctionRef<void(Entry&)> visit) {
  const std::lock_guard lock(locks_[partition].lock);
  const Table table = this->table(partition);
  for (std::uint32_t at = 0; at < table.size; ++at) {
    const std::uint64_t content = table.slots[at].load(std::memory_order_relaxed);
    if (content != 0 && !is_fetch(content)) visit(*entry_of(content));
  }
}

std::uint32_t Index::fitted_partition_slots(std::uint32_t present_slots) {
  crowded_.store(false, std::memory_order_relaxed);
  std::uint32_t fullest = 0;
  for (const Partition& partition : locks_) fullest = std::max(fullest, partition.count.load());
  const std::uint32_t load = fullest * 100 / present_slots;
  if (load >= kSparseLoad && load < kCrowdedLoad) return present_slots;
  // A small table costs little memory and fills quickly, so it grows in longer steps.
  const bool small = present_slots < max_partition_slots_ / 32;
  const std::uint32_t fitted = fullest * 100 / (small ? kFittedLoad * 2 / 3 : kFittedLoad);
  return std::clamp(fitted, kMinPartitionSlots, max_partition_slots_);
}

std::size_t Index::move(std::size_t partition, std::size_t first_slot, std::uint32_t slots) {
  const std::lock_guard lock(locks_[partition].lock);
  const Table from = table(partition);
  const std::uint32_t needed = (locks_[partition].count * 100 / kCrowdedLoad) + 1;
  const Table to{first_slot_ + first_slot, std::max(slots, std::min(needed, from.size))};
  moving_.clear();
  for (const Slot& slot : std::span(from.slots, from.size)) {
    if (const std::uint64_t content = slot.load(std::memory_order_relaxed))
      moving_.push_back(content);
  }
  const auto clear = [](Slot* begin, const Slot* end) {
    for (; begin < end; ++begin) begin->store(0, std::memory_order_relaxed);
  };
  // Lookups go on finding whatever does not have to make way.
  Slot* const from_end = from.slots + from.size;
  Slot* const to_end = to.slots + to.size;
  clear(std::max(from.slots, to.slots), std::min(from_end, to_end));
  for (const std::uint64_t content : moving_) place(to, content);
  tables_[partition].store(first_slot << kTagBits | to.size, std::memory_order_release);
  clear(from.slots, std::min(from_end, to.slots));
  clear(std::max(from.slots, to_end), from_end);
  return first_slot + to.size;
}

}  // namespace farheap::runtime
