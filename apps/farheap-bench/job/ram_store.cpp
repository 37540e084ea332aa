#include "job/ram_store.hpp"

#include <algorithm>
#include <array>
#include <mutex>
#include <new>

#include "base/units.hpp"

namespace farheap::bench {

void* RamStore::Arena::do_allocate(std::size_t bytes, std::size_t /*alignment*/) {
  constexpr std::size_t kAlignment = 16;
  const std::size_t rounded = (bytes + kAlignment - 1) / kAlignment * kAlignment;
  const std::size_t offset = used_.fetch_add(rounded, std::memory_order_relaxed);
  if (offset + rounded > memory_.size()) throw std::bad_alloc();
  return memory_.data() + offset;
}

RamStore::RamStore(std::uint64_t keys, std::uint64_t data_bytes)
    : arena_((2 * data_bytes) + (keys * 64) + kMiB) {
  for (std::size_t i = 0; i < kShards; ++i) {
    // NOLINTNEXTLINE(modernize-make-unique): it cannot take designated initialisers.
    shards_.push_back(std::unique_ptr<Shard>(new Shard{.index = Index(keys / kShards, &arena_)}));
  }
}

void RamStore::load(std::uint64_t key, std::string_view value) {
  auto* record = new (arena_.allocate(sizeof(Record) + value.size()))
      Record{.bytes = static_cast<std::uint32_t>(value.size())};
  value.copy(reinterpret_cast<char*>(record + 1), value.size());
  Shard& shard = shard_of(key);
  const std::scoped_lock lock(shard.loading);
  shard.index.emplace(key, record);
  shard.value_bytes += value.size();
}

// Each stage starts all of its cache misses before the next stage waits for any.
void RamStore::serve(Batch& batch, Checker& checker) {
  const bool together = batch.fetch != Batch::Fetch::kInTurn;
  const auto find = [&](std::size_t i) {
    const Index& index = shard_of(batch.keys[i]).index;
    const auto found = index.find(batch.keys[i]);
    return found == index.end() ? nullptr : found->second;
  };
  std::array<Record*, Batch::kMaxKeys> records;
  if (together) {
    for (std::size_t i = 0; i < batch.size; ++i) {
      shard_of(batch.keys[i]).index.prefetch(batch.keys[i]);
    }
    for (std::size_t i = 0; i < batch.size; ++i) {
      records[i] = find(i);
      if (records[i] == nullptr) continue;
      const char* start = reinterpret_cast<const char*>(records[i]);
      for (std::size_t offset = 0; offset <= Checker::kMeanValueBytes; offset += 64) {
        __builtin_prefetch(start + offset);
      }
    }
  }
  for (std::size_t i = 0; i < batch.size; ++i) {
    Record* record = together ? records[i] : find(i);
    if (record == nullptr) {
      checker.missing(batch.ranks[i]);
      continue;
    }
    const std::scoped_lock lock(record->lock);
    batch.visit(checker, i, {reinterpret_cast<char*>(record + 1), record->bytes});
  }
}

std::uint64_t RamStore::count() {
  std::uint64_t keys = 0;
  for (const auto& shard : shards_) keys += shard->index.size();
  return keys;
}

std::uint64_t RamStore::resident_value_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& shard : shards_) bytes += shard->value_bytes;
  return bytes;
}

}  // namespace farheap::bench
