// How a heap keeps the list of the IDs that its pointers hold.
//
// An opening that inherits the list appends the heap's own ID, and saves that with the first IDs
// that it takes. Every shard has a spare copy, since without the list no object has a name.
#include <fmt/core.h>

#include <optional>
#include <string>

#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/id_blocks.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/catalog/spare_copies.hpp"
#include "runtime/catalog/unpaid_records.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {
namespace {

SpareCopies copies_of_pointer_ids(OpenHeap& heap) { return {heap, kPointerIdKey, UINT32_MAX}; }

}  // namespace

void Catalog::read_pointer_ids() {
  std::string longest;
  std::optional<std::string> loss;
  try {
    longest = settings_.read(kPointerIdKey).bytes();
  } catch (const DataLost& error) {
    loss = error.what();
  }
  if (!longest.empty()) pointer_ids_ = PointerIds::decode(longest);
  if (loss || pointer_ids_.latest().heap != heap_.id()) {
    // The list may have grown while the record's shard was lost.
    for (const std::string& copy : copies_of_pointer_ids(heap_).read_all()) {
      if (copy.size() > longest.size()) longest = copy;
    }
    if (longest.empty()) {
      loss_of_pointer_ids_ = loss;
      return;
    }
    pointer_ids_ = PointerIds::decode(longest);
    are_pointer_ids_saved_ = !is_imported();
  }
  // Earlier releases made fewer copies, or none.
  spawn_if_pool_saves([this, stored = pointer_ids_.encode()] {
    const SpareCopies copies = copies_of_pointer_ids(heap_);
    if (copies.are_complete()) return;
    const auto lock = heap_.lock_in_line(ids_mutex_);
    copies.write(are_pointer_ids_saved_ ? pointer_ids_.encode() : stored);
  });
  if (pointer_ids_.latest().heap == heap_.id()) return;
  try {
    pointer_ids_.append({IdBlocks(settings_).end_of_taken(), heap_.id()});
  } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
    // This owner can make nothing.
  }
}

bool Catalog::is_imported() const {
  return are_pointer_ids_lost() || pointer_ids_.entries().front().heap != heap_.id();
}

const PointerIds& Catalog::pointer_ids() const {
  if (!are_pointer_ids_lost()) return pointer_ids_;
  throw DataLost(
      fmt::format("heap \"{}\" can name no object without the record of what its pointers hold: {}",
                  heap_.name(), *loss_of_pointer_ids_));
}

void Catalog::copy_pointer_ids() {
  if (!is_imported()) {
    copies_of_pointer_ids(heap_).write(pointer_ids_.encode());
  }
}

// The copies come first, so that a record which has the heap's own ID vouches for them.
void Catalog::save_pointer_ids() {
  if (are_pointer_ids_saved_) return;
  const std::string record = pointer_ids().encode();
  if (pointer_ids_.latest().heap != heap_.id()) {
    throw DataLost(
        fmt::format("heap \"{}\" was opened without its record of the IDs in use", heap_.name()));
  }
  allow_format_5_records();
  copies_of_pointer_ids(heap_).write(record);
  heap_.save_queued();
  Space& settings = unwrap(settings_);
  if (!is_in_lost_shard(settings, kPointerIdKey)) put_first_unpaid(settings, kPointerIdKey, record);
  are_pointer_ids_saved_ = true;
}

void Catalog::adopt_pointers(std::uint64_t original) {
  const IdBlocks blocks(settings_);
  blocks.adopt_copies();
  const int exported_format = read_format();
  if (exported_format == 0) return;  // It has no pointers.
  std::string record = PointerIds(original).encode();
  if (const ReadPin inherited = settings_.read(kPointerIdKey)) record = inherited.bytes();
  for (const std::string& copy : copies_of_pointer_ids(heap_).read_imported()) {
    if (copy.size() > record.size()) record = copy;
  }
  const InheritedLosses losses = imported_losses();
  allow_format_5_records();
  settings_.put(kPointerIdKey, record);
  heap_.space(SpareCopies::kContainer, "").unowned_handle().clear();
  adopt_losses(losses);
  if (exported_format > InheritedLosses::kHeapFormat) allow_format_7_records();
  blocks.renew_copies();
  copies_of_pointer_ids(heap_).write(record);
  mirror_everything();
}

}  // namespace farheap::runtime
