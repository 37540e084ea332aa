#include "runtime/catalog/spare_copies.hpp"

#include "farheap/errors.hpp"
#include "runtime/catalog/unpaid_records.hpp"
#include "runtime/formats/key_in_shard.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {

SpareCopies::SpareCopies(OpenHeap& heap, std::string_view name, std::uint32_t most_copies)
    : space_(heap.space(kContainer, "")), name_(name) {
  const std::uint32_t shards = heap.shard_count();
  for (protocol::ShardIndex shard = 0; shard < shards && keys_.size() < most_copies; ++shard) {
    if (heap.lost_shards().contains(shard)) continue;
    keys_.push_back(key_in_shard(space_.seed(), name, shard, shards));
  }
}

std::vector<std::string> SpareCopies::read_all() const {
  space_.prefetch(std::vector<std::string_view>(keys_.begin(), keys_.end()), Access::kOnce);
  std::vector<std::string> copies;
  for (const std::string& key : keys_) {
    try {
      if (const ReadPin pin = space_.read(key, Access::kOnce)) copies.emplace_back(pin.bytes());
    } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
    }
  }
  return copies;
}

std::vector<std::string> SpareCopies::read_imported() const {
  std::vector<std::string> copies;
  for (ObjectScan scan = space_.unowned_handle().scan(); scan.next();) {
    if (scan.key().starts_with(name_)) copies.emplace_back(scan.value());
  }
  return copies;
}

void SpareCopies::write(std::string_view value) const {
  for (const std::string& key : keys_) put_first_unpaid(space_, key, value);
}

}  // namespace farheap::runtime
