#include "inspect/heap_records.hpp"

#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/spare_copies.hpp"
#include "runtime/formats/key_in_shard.hpp"
#include "runtime/formats/object_keys.hpp"

namespace farheap::inspect {
namespace {

[[noreturn]] void throw_inherited_loss() {
  throw DataLost("the answer depends on shards that were lost before this heap was imported");
}

}  // namespace

HeapRecords::HeapRecords(const protocol::FindHeap& heap, const HeapOptions& options)
    : image_(heap, options) {
  using runtime::InheritedLosses;
  constexpr protocol::ContainerId kCopies = runtime::SpareCopies::kContainer;
  const std::optional<std::string> record =
      image_.find(kCopies, runtime::key_in_shard(protocol::container_seed(image_.heap(), kCopies),
                                                 InheritedLosses::kName, 0, image_.shard_count()));
  const auto format = image_.find(runtime::kSettingsContainer, runtime::Catalog::kFormatKey);
  if (record) {
    losses_ = InheritedLosses::decode(*record);
  } else if (format == std::to_string(InheritedLosses::kHeapFormat) ||
             format == std::to_string(InheritedLosses::kLaterHeapFormat)) {
    throw DataLost("the heap lacks its record of what it has lost");
  }
}

std::optional<std::string> HeapRecords::find(protocol::ContainerId container, std::string_view key,
                                             Mirrored mirrored) {
  std::optional<std::string> value = image_.find(container, key);
  if (!value && losses_.affect(container, key, mirrored == Mirrored::kYes)) throw_inherited_loss();
  return value;
}

protocol::Tally HeapRecords::tally(protocol::ContainerId container,
                                   const protocol::TallyFilter& filter) {
  if (!is_whole(container)) throw_inherited_loss();
  return image_.tally(container, filter);
}

void HeapRecords::for_each(protocol::ContainerId container,
                           FunctionRef<void(const client::ScannedObject&)> visit) {
  if (!is_whole(container)) throw_inherited_loss();
  image_.for_each_object(container, visit);
}

}  // namespace farheap::inspect
