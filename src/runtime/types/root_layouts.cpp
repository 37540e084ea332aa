#include "runtime/types/root_layouts.hpp"

#include <absl/strings/str_split.h>

#include "farheap/codec.hpp"
#include "farheap/errors.hpp"
#include "runtime/errors_unheard.hpp"

namespace farheap::runtime {
namespace {

using StoredLayouts = FieldCodec<RootLayouts::Record>;

std::string layout_key(std::uint64_t root) {
  return std::string("layout").append(reinterpret_cast<const char*>(&root), sizeof root);
}

}  // namespace

std::optional<std::string> RootLayouts::Record::find_difference(RootType stored,
                                                                const RootType& wanted,
                                                                Renaming renaming) const {
  stored.layouts = first;
  if (auto found = runtime::find_difference(stored, wanted, renaming)) return found;
  stored.layouts = latest;
  return runtime::find_difference(stored, wanted, renaming);
}

RootLayouts::Record RootLayouts::read(std::uint64_t root) const {
  const ReadPin pin = settings_.read(layout_key(root));
  return pin ? StoredLayouts::decode(pin.bytes()) : Record{};
}

void RootLayouts::write(std::uint64_t root, const Record& record) const {
  if (record.version == 0 && record.first.empty()) return;
  std::string bytes;
  StoredLayouts::encode(record, bytes);
  settings_.put_first(layout_key(root), bytes);
}

bool RootLayouts::has_owners(std::uint64_t root) const {
  Record record;
  try {
    record = read(root);
  } catch (const DataLost&) {
    return false;  // The root must still be removable.
  }
  for (const auto text : absl::StrSplit(record.first, "\n\n", absl::SkipEmpty())) {
    if (Layout(std::string(text)).has_owning_fields()) return true;
  }
  return false;
}

void RootLayouts::erase(std::uint64_t root) const {
  try {
    const ErrorsUnheard by_the_caller;
    settings_.erase_last(layout_key(root));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    // IDs are never used again, so the record only takes up space.
  }
}

std::optional<std::string> RootLayouts::admit(std::uint64_t root, const RootType& stored,
                                              const RootType& wanted) const {
  if (wanted.layouts.empty()) return find_difference(stored, wanted, Renaming::kRefused);
  Record record;
  try {
    record = read(root);
  } catch (const DataLost&) {
    // What is in the other shards can still be read.
    return find_difference(stored, wanted, Renaming::kRefused);
  }
  if (auto found = record.find_difference(stored, wanted, Renaming::kRefused)) return found;
  if (wanted.layouts == record.first || wanted.layouts == record.latest) return std::nullopt;
  (record.first.empty() ? record.first : record.latest) = wanted.layouts;
  try {
    write(root, record);
  } catch (const PoolFull&) {  // NOLINT(bugprone-empty-catch)
    // A full pool must still be read. The next opening tries again.
  }
  return std::nullopt;
}

}  // namespace farheap::runtime
