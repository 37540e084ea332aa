#include "runtime/catalog/root_layouts.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>

#include "farheap/codec.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/catalog/mirrors.hpp"
#include "runtime/catalog/unpaid_records.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {
namespace {

using StoredLayouts = FieldCodec<RootLayouts::Record>;

std::string layout_key(std::uint64_t root) {
  return std::string("layout").append(reinterpret_cast<const char*>(&root), sizeof root);
}

std::string respelt_key(std::uint64_t root) {
  return std::string("respelt").append(reinterpret_cast<const char*>(&root), sizeof root);
}

std::string abi_key(std::uint64_t root) {
  return std::string("abi").append(reinterpret_cast<const char*>(&root), sizeof root);
}

std::string encode_layouts(const RootLayouts::Record& record) {
  std::string bytes;
  StoredLayouts::encode(record, bytes);
  return bytes;
}

// A number has no layout of its own, but some builds up to 0.5 gave those of 128 bits one.
std::string without_numbers(const std::string& layouts) {
  std::string rest;
  for (const std::string& text : split_layouts(layouts)) {
    const bool is_number = text.starts_with("opaque n ") || text.starts_with("opaque o ") ||
                           text.starts_with("opaque g ");
    if (!is_number) rest.append(text).append("\n\n");
  }
  return rest;
}

}  // namespace

std::string RootLayouts::Record::key_of(std::uint64_t root) { return layout_key(root); }

RootLayouts::Record RootLayouts::Record::decode(std::string_view bytes) {
  const Record stored = StoredLayouts::decode(bytes);
  return {stored.version, without_numbers(stored.first), without_numbers(stored.later)};
}

std::vector<std::string> RootLayouts::Record::views() const {
  if (first.empty()) return {};
  std::vector<std::string> views{first};
  const std::size_t layouts_in_view = split_layouts(first).size();
  std::size_t count = 0;
  for (const std::string& layout : split_layouts(later)) {
    if (count++ % layouts_in_view == 0) views.emplace_back();
    views.back().append(layout).append("\n\n");
  }
  return views;
}

std::string RootLayouts::Record::fullest_view() const {
  for (const std::string& view : views()) {
    for (const std::string& text : split_layouts(view)) {
      if (Layout(text).says_how_parts_are_stored()) return view;
    }
  }
  return first;
}

bool RootLayouts::Record::is_too_vague_for(const RootType& wanted) const {
  if (first.empty()) return wanted.has_programs_types();
  const auto has_widths = [](const std::string& layouts) {
    return std::ranges::any_of(split_layouts(layouts), [](const std::string& text) {
      return Layout(text).has_widths_in_large_structs();
    });
  };
  return first != wanted.layouts && has_widths(wanted.layouts) && !has_widths(first + later);
}

std::optional<std::string> RootLayouts::Record::find_difference(RootType stored,
                                                                const RootType& wanted,
                                                                Renaming renaming) const {
  const std::vector<std::string> known = views();
  // A view that has been admitted stays so.
  if (known.empty() || std::ranges::count(known, wanted.layouts) != 0) {
    return runtime::find_difference(stored, wanted, renaming);
  }
  for (const std::string& view : known) {
    stored.layouts = view;
    if (auto found = runtime::find_difference(stored, wanted, renaming)) return found;
  }
  return std::nullopt;
}

RootLayouts::Record RootLayouts::read(std::uint64_t root) const {
  const ReadPin pin = mirrors_.read(unwrap(settings_), layout_key(root));
  return pin ? Record::decode(pin.bytes()) : Record{};
}

void RootLayouts::write(std::uint64_t root, const Record& record) const {
  if (record.version == 0 && record.first.empty()) return;
  settings_.put_first(layout_key(root), encode_layouts(record));
}

void RootLayouts::write(std::uint64_t root, std::uint64_t version, const RootType& type) const {
  write(root, {version, type.layouts});
  note_abi(root, type);
}

void RootLayouts::note_abi(std::uint64_t root, const RootType& type) const try {
  if (type.number_formats.empty() || unwrap(settings_).heap().is_published()) return;
  const std::string key = abi_key(root);
  if (is_in_lost_shard(unwrap(settings_), key) || settings_.read(key)) return;
  put_first_unpaid(unwrap(settings_), key, type.number_formats);
} catch (const DataLost&) {  // NOLINT(bugprone-empty-catch): the sound keys must stay in use.
}

std::optional<std::string> RootLayouts::find_abi_difference(std::uint64_t root,
                                                            const RootType& wanted) const try {
  if (wanted.number_formats.empty()) return std::nullopt;
  const ReadPin stored = settings_.read(abi_key(root));
  if (!stored || stored.bytes() == wanted.number_formats) return std::nullopt;
  return fmt::format("it was stored under an ABI where {}here {}", stored.bytes(),
                     wanted.number_formats.substr(0, wanted.number_formats.rfind(';')));
} catch (const DataLost&) {
  return std::nullopt;
}

void RootLayouts::rewrite(std::uint64_t root) const { unwrap(settings_).rewrite(layout_key(root)); }

bool RootLayouts::has_owners(std::uint64_t root) const {
  Record record;
  try {
    record = read(root);
  } catch (const DataLost&) {
    return false;  // The root must still be removable.
  }
  return std::ranges::any_of(split_layouts(record.first), [](const std::string& text) {
    return Layout(text).has_owning_fields();
  });
}

std::vector<std::string> RootLayouts::codecs_that_hide_pointers(std::uint64_t root,
                                                                const RootType& stored) const {
  const Record record = read(root);
  if (record.first.empty()) return stored.types_with_codecs();
  std::vector<std::string> types;
  for (const std::string& text : split_layouts(record.first + record.later)) {
    std::ranges::copy(Layout(text).codecs_that_hide_pointers(), std::back_inserter(types));
  }
  return types;
}

// If the record is lost, the keys may have been moved.
RootLayouts::Spelling RootLayouts::spelling_of_keys(std::uint64_t root) const try {
  const ReadPin record = settings_.read(respelt_key(root), Access::kOnce);
  if (!record) return Spelling::kAsStored;
  return record.bytes().empty() ? Spelling::kMoved : Spelling::kChecked;
} catch (const DataLost&) {
  return Spelling::kMoved;
}

void RootLayouts::note_spelling_checked(std::uint64_t root) const {
  if (unwrap(settings_).heap().is_published()) return;
  const std::string key = respelt_key(root);
  if (!is_in_lost_shard(unwrap(settings_), key)) put_first_unpaid(unwrap(settings_), key, "1");
}

void RootLayouts::erase(std::uint64_t root) const {
  try {
    const ErrorsUnheard by_the_caller;
    settings_.erase_last(respelt_key(root));
    settings_.erase_last(layout_key(root));
    settings_.erase_last(abi_key(root));
    key_stamps_.erase(root);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    // IDs are never used again, so the record only takes up space.
  }
}

std::optional<std::string> RootLayouts::admit(std::uint64_t root, const RootType& stored,
                                              const RootType& wanted) const {
  Record record = wanted.layouts.empty() ? Record{} : read(root);
  if (auto found = record.find_difference(stored, wanted, Renaming::kRefused)) return found;
  if (auto found = find_abi_difference(root, wanted)) return found;
  note_abi(root, wanted);
  if (wanted.layouts.empty() || std::ranges::count(record.views(), wanted.layouts) != 0)
    return std::nullopt;
  if (unwrap(settings_).heap().is_published()) {
    const std::lock_guard lock(readers_views_mutex_);
    readers_views_.emplace(root, wanted.layouts);
    return std::nullopt;
  }
  (record.first.empty() ? record.first : record.later) += wanted.layouts;
  // A full pool must still be read, and its values can still be overwritten under this layout.
  put_first_unpaid(unwrap(settings_), layout_key(root), encode_layouts(record));
  return std::nullopt;
}

bool RootLayouts::has_reader_admitted(std::uint64_t root, const RootType& wanted) const {
  const std::lock_guard lock(readers_views_mutex_);
  return readers_views_.contains({root, wanted.layouts});
}

}  // namespace farheap::runtime
