#include "runtime/heap/spare_copies.hpp"

#include <algorithm>

#include "farheap/codec.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/heap/unpaid_records.hpp"
#include "runtime/write_back/key_in_shard.hpp"

namespace farheap::runtime {

SpareCopies::SpareCopies(OpenHeap& heap, std::string_view name, std::uint32_t most_copies)
    : space_(heap.space(kContainer, "")), name_(name) {
  const std::uint32_t shards = heap.shard_count();
  for (protocol::ShardIndex shard = 0; shard < shards && keys_.size() < most_copies; ++shard) {
    if (heap.lost_shards().contains(shard)) continue;
    keys_.push_back(key_in_shard(space_.seed(), name, shard, shards));
  }
}

void SpareCopies::prefetch() const {
  space_.prefetch(std::vector<std::string_view>(keys_.begin(), keys_.end()), Access::kOnce);
}

std::optional<std::uint64_t> SpareCopies::read(std::string_view key) const try {
  const ReadPin pin = space_.read(key, Access::kOnce);
  return pin ? std::optional(Stored<std::uint64_t>::load(pin.bytes())) : std::nullopt;
} catch (const DataLost&) {
  return std::nullopt;
}

std::optional<std::uint64_t> SpareCopies::read_largest() const {
  prefetch();
  std::optional<std::uint64_t> largest;
  for (const std::string& key : keys_) largest = std::max(largest, read(key));
  return largest;
}

std::optional<std::uint64_t> SpareCopies::read_largest_imported() const {
  std::optional<std::uint64_t> largest;
  for (ObjectScan scan = space_.unowned_handle().scan(); scan.next();) {
    if (!scan.key().starts_with(name_)) continue;
    largest = std::max(largest, std::optional(Stored<std::uint64_t>::load(scan.value())));
  }
  return largest;
}

bool SpareCopies::are_complete() const {
  prefetch();
  return std::ranges::all_of(keys_, [this](const auto& key) { return read(key).has_value(); });
}

void SpareCopies::write(std::uint64_t value) const {
  for (const std::string& key : keys_) {
    put_first_unpaid(space_, key, {reinterpret_cast<const char*>(&value), sizeof value});
  }
}

}  // namespace farheap::runtime
