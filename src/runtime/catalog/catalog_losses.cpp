// How an imported heap keeps, and heeds, the record of what was lost before its export.
//
// Every shard has a copy, since without the record lost keys would read as absent.
#include <fmt/core.h>

#include <algorithm>
#include <string>
#include <vector>

#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/id_blocks.hpp"
#include "runtime/catalog/spare_copies.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {
namespace {

SpareCopies copies_of_losses(OpenHeap& heap) { return {heap, InheritedLosses::kName, UINT32_MAX}; }

std::exception_ptr inherited_loss_error(const OpenHeap& heap) {
  return std::make_exception_ptr(DataLost(fmt::format(
      "heap \"{}\" comes from an export of a heap that had lost shards, and this lay in one",
      heap.name())));
}

}  // namespace

void Catalog::read_inherited_losses() {
  const std::vector<std::string> copies = copies_of_losses(heap_).read_all();
  if (copies.empty() && format_is_lost_) return;
  if (copies.empty())
    throw DataLost(fmt::format("heap \"{}\" lacks its record of what it has lost", heap_.name()));
  inherited_losses_ = InheritedLosses::decode(copies.front());
  if (format_is_lost_) format_ = InheritedLosses::kHeapFormat;
  heap_.session().expect_gaps(
      [losses = inherited_losses_](protocol::ContainerId container,
                                   std::span<const std::string> keys) {
        const auto is_lost = [&](const auto& key) { return losses.affect(container, key, false); };
        return keys.empty() ? losses.affect(container) : std::ranges::any_of(keys, is_lost);
      },
      inherited_loss_error(heap_));
}

std::exception_ptr Catalog::loss_if_absent(const Space& space, std::string_view key) const {
  const bool is_lost = inherited_losses_.affect(space.id()) &&
                       inherited_losses_.affect(space.id(), key, space.has_mirrors(key));
  return is_lost ? inherited_loss_error(heap_) : nullptr;
}

InheritedLosses Catalog::imported_losses() const {
  const std::vector<std::string> earlier = copies_of_losses(heap_).read_imported();
  InheritedLosses losses =
      earlier.empty() ? InheritedLosses() : InheritedLosses::decode(earlier[0]);
  const ObjectSpace copies = heap_.space(SpareCopies::kContainer, "").unowned_handle();
  if (const ReadPin exported = copies.read(InheritedLoss::kExportedKey))
    losses.add(std::string(exported.bytes()), IdBlocks(settings_).end_of_taken());
  return losses;
}

void Catalog::adopt_losses(const InheritedLosses& losses) {
  if (losses.empty()) return;
  copies_of_losses(heap_).write(losses.encode());
  raise_format(InheritedLosses::kHeapFormat);
}

}  // namespace farheap::runtime
