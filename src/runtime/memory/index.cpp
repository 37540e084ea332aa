#include "runtime/memory/index.hpp"

#include <algorithm>
#include <bit>

#include "base/check.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kBudgetBytesPerPartition = std::size_t{1} << 20;
constexpr std::uint32_t kMinPartitionSlots = 64;
constexpr std::size_t kSmallestEntryBytes = Entry::bytes_for(0, 0);

// Loads of the fullest partition, in percent.
constexpr std::uint32_t kSparseLoad = 25;
constexpr std::uint32_t kFittedLoad = 62;
constexpr std::uint32_t kCrowdedLoad = 78;
constexpr std::uint32_t kFullLoad = 90;

std::size_t partitions_for(std::size_t budget_bytes) {
  return std::bit_floor(std::clamp<std::size_t>(budget_bytes / kBudgetBytesPerPartition, 16, 4096));
}

std::size_t round_to_huge_pages(std::size_t bytes) {
  return (bytes + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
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
      memory_(2 * round_to_huge_pages(locks_.size() * max_partition_slots_ * sizeof(Slot)),
              budget_bytes >= 32 * kHugePageBytes ? Mapping::Pages::kHuge : Mapping::Pages::kSmall),
      first_slot_(reinterpret_cast<Slot*>(memory_.data())) {
  resize(kMinPartitionSlots);
}

Index::Locked::Locked(Index& index, std::uint64_t hash)
    : index_(index), hash_(hash), lock_(index.locks_[index.partition_of(hash)].lock) {}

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

std::uint32_t Index::fitted_partition_slots() const {
  std::uint32_t fullest = 0;
  for (const Partition& partition : locks_) fullest = std::max(fullest, partition.count.load());
  const std::uint32_t size = partition_slots_;
  const std::uint32_t load = fullest * 100 / size;
  if (load >= kSparseLoad && load < kCrowdedLoad && !is_crowded()) return size;
  // A small table costs little memory and fills quickly, so it grows in longer steps.
  const bool small = size < max_partition_slots_ / 32;
  const std::uint32_t fitted = fullest * 100 / (small ? kFittedLoad * 2 / 3 : kFittedLoad);
  return std::clamp(fitted, kMinPartitionSlots, max_partition_slots_);
}

void Index::fit(FunctionRef<void(std::size_t, std::size_t)> on_change) {
  const std::lock_guard lock(resize_mutex_);
  const std::uint32_t wanted = fitted_partition_slots();
  if (wanted != partition_slots_) {
    on_change(slots(), partitions() * wanted);
    resize(wanted);
  }
  crowded_.store(false, std::memory_order_relaxed);
}

void Index::resize(std::uint32_t partition_slots) {
  const std::size_t region_slots = memory_.size() / 2 / sizeof(Slot);
  const std::size_t old_start = region_ * region_slots;
  region_ ^= 1U;
  std::size_t next = region_ * region_slots;
  std::size_t released = old_start * sizeof(Slot);
  for (std::size_t partition = 0; partition < partitions(); ++partition) {
    memory_.populate(next * sizeof(Slot), partition_slots * sizeof(Slot));
    std::size_t old_end = 0;
    {
      const std::lock_guard lock(locks_[partition].lock);
      const Table from = table(partition);
      // A partition may have filled since a smaller size was chosen.
      const std::uint32_t size =
          std::max(partition_slots, locks_[partition].count * 100 / kCrowdedLoad + 1);
      const Table to{first_slot_ + next, size};
      for (std::uint32_t at = 0; at < from.size; ++at) {
        const std::uint64_t content = from.slots[at].load(std::memory_order_relaxed);
        if (content != 0) place(to, content);
      }
      tables_[partition].store(next << kTagBits | size, std::memory_order_release);
      for (std::uint32_t at = 0; at < from.size; ++at) {
        from.slots[at].store(0, std::memory_order_relaxed);
      }
      next += size;
      old_end = static_cast<std::size_t>(from.slots + from.size - first_slot_) * sizeof(Slot);
    }
    const bool last = partition + 1 == partitions();
    const std::size_t done =
        last ? round_to_huge_pages(old_end) : old_end / kHugePageBytes * kHugePageBytes;
    if (done > released) memory_.release(released, done - released);
    released = std::max(released, done);
  }
  partition_slots_ = partition_slots;
}

}  // namespace farheap::runtime
