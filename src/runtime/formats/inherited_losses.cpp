#include "runtime/formats/inherited_losses.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "farheap/errors.hpp"
#include "protocol/checksum.hpp"
#include "runtime/formats/object_keys.hpp"

namespace farheap::runtime {
namespace {

template <class Record>
Record decode_loss(std::string_view bytes) {
  std::optional<Record> record = protocol::decode<Record>(bytes);
  if (!record) throw InvalidArgument("the heap's record of what it has lost is malformed");
  return *std::move(record);
}

}  // namespace

bool InheritedLoss::is_in_lost_shard(protocol::ContainerId container, std::string_view key) const {
  const std::uint64_t hash = protocol::key_hash(protocol::container_seed(heap, container), key);
  return std::ranges::binary_search(shards, protocol::shard_of(hash, shard_count));
}

InheritedLosses InheritedLosses::decode(std::string_view record) {
  InheritedLosses decoded;
  decoded.losses_ = decode_loss<std::vector<InheritedLoss>>(record);
  return decoded;
}

void InheritedLosses::add(std::string_view exported, std::uint64_t end_of_ids) {
  losses_.emplace_back(decode_loss<InheritedLoss>(exported)).end_of_ids = end_of_ids;
}

// The export has made the catalog's records whole, and the other fixed containers can do without.
bool InheritedLosses::affect(protocol::ContainerId container) const {
  if (container < kFixedContainers)
    return (container == kObjectsContainer || container == kMarksContainer) && !empty();
  return !empty() && container < losses_.back().end_of_ids;
}

bool InheritedLosses::affect(protocol::ContainerId container, std::string_view key,
                             bool is_mirrored) const {
  const bool is_object = container == kObjectsContainer && key.size() >= sizeof(std::uint64_t);
  if (container < kFixedContainers && !is_object) return false;
  const std::uint64_t id = is_object ? protocol::load<std::uint64_t>(key.data()) : container;
  return std::ranges::any_of(losses_, [&](const InheritedLoss& loss) {
    return id < loss.end_of_ids && loss.is_in_lost_shard(container, key) &&
           (!is_mirrored || std::ranges::binary_search(loss.lacking_records, container));
  });
}

}  // namespace farheap::runtime
