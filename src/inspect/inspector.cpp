#include "inspect/inspector.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <map>
#include <utility>

#include "containers/common/bytes_of.hpp"
#include "farheap/errors.hpp"
#include "inspect/key_bytes.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/formats/object_keys.hpp"

namespace farheap::inspect {
namespace {

using runtime::kObjectsContainer;
using runtime::kSettingsContainer;

Lookup decoded(const StoredType& type, const std::optional<std::string>& bytes) {
  Lookup lookup{type.name};
  if (bytes) lookup.value.emplace(to_json(type, *bytes));
  return lookup;
}

/// By name.
std::map<std::string, StoredType> targets_of_pointers(const RootShape& shape) {
  std::map<std::string, StoredType> targets;
  for (const StoredType& type : shape.types) {
    for (std::size_t row = 0; type.layout && row < type.layout->size(); ++row) {
      const runtime::Layout::Type& pointer = (*type.layout)[row];
      if (pointer.kind != runtime::Layout::Kind::kFarPointer || pointer.parts.empty()) continue;
      const StoredType target = StoredType::of_target(type.layout, pointer.parts[0].type);
      targets.emplace(target.name, target);
    }
  }
  return targets;
}

KeyBytes bytes_of_key(const RootShape& shape, const Key& key) {
  const StoredType& type = shape.types[0];
  if (key.is_hex) {
    const std::optional<std::string> bytes = from_hex(key.text);
    if (!bytes) throw InvalidArgument("a key in hexadecimal has two digits for each byte");
    if (type.bytes != 0 && bytes->size() != type.bytes) {
      throw InvalidArgument(
          fmt::format("a {} has {} bytes, not {}", type.name, type.bytes, bytes->size()));
    }
    return {*bytes};
  }
  KeyBytes derived = parse_key(type, key.text);
  const bool is_ordered =
      shape.kind == RootKind::kOrderedMap || shape.kind == RootKind::kOrderedSet;
  if (is_ordered && type.layout && type.layout->has_programs_types())
    derived.doubt = "the program's order may take other bytes for the same key";
  return derived;
}

}  // namespace

Inspector::Root Inspector::read_root(std::string_view record) {
  using Layouts = runtime::RootLayouts::Record;
  runtime::Catalog::Root root = runtime::Catalog::decode_root(record);
  if (const auto layouts = records_.find(kSettingsContainer, Layouts::key_of(root.id)))
    root.type.layouts = Layouts::decode(*layouts).fullest_view();
  return {root.id, RootShape(root.type)};
}

Inspector::Root Inspector::find_root(const std::string& name) {
  const std::optional<std::string> record = records_.find(runtime::kRootsContainer, name);
  if (!record) throw NotFound(fmt::format("the heap has no root \"{}\"", name));
  return read_root(*record);
}

std::optional<Size> Inspector::size_of(const Root& root) {
  if (root.shape.kind != RootKind::kObject) {
    if (!records_.is_whole(root.id)) return std::nullopt;
    return StoredContainer(records_, root.id, root.shape).size();
  }
  if (records_.may_lack(kObjectsContainer, containers::bytes_of(root.id))) return std::nullopt;
  const auto value = records_.find(kObjectsContainer, containers::bytes_of(root.id));
  return value ? Size{1, sizeof root.id + value->size()} : Size{};
}

std::vector<RootSummary> Inspector::roots() {
  std::map<std::string, std::string> records;
  records_.for_each(runtime::kRootsContainer, [&](const client::ScannedObject& record) {
    records.emplace(record.key, record.value);
  });
  std::vector<RootSummary> summaries;
  for (const auto& [name, record] : records) {
    const Root root = read_root(record);
    const std::optional<Size> size = size_of(root);
    summaries.push_back({name, root.shape.kind, root.shape.name, size});
  }
  return summaries;
}

std::optional<Size> Inspector::objects() {
  if (!records_.is_whole(kObjectsContainer)) return std::nullopt;
  const protocol::Tally tally =
      records_.tally(kObjectsContainer, {.key_bytes = sizeof(ObjectId::number)});
  return Size{tally.keys, tally.bytes};
}

std::optional<std::string> Inspector::find_entry(const Root& root, const Key& key) {
  StoredContainer container(records_, root.id, root.shape);
  if (root.shape.kind == RootKind::kVector || root.shape.kind == RootKind::kQueue) {
    std::uint64_t index = 0;
    if (key.is_hex || !absl::SimpleAtoi(key.text, &index)) {
      throw InvalidArgument(
          fmt::format("a {} takes an index, from 0 at its front", name_of(root.shape.kind)));
    }
    return container.at(index);
  }
  const KeyBytes stored = bytes_of_key(root.shape, key);
  std::optional<std::string> value = container.find(stored.bytes);
  if (value || stored.doubt.empty()) return value;
  throw InvalidArgument(fmt::format(
      "no key has the bytes {}, but this one may still be present, since {}; give its stored bytes "
      "in hexadecimal, with --hex",
      to_hex(stored.bytes), stored.doubt));
}

Lookup Inspector::get(const std::string& name, const std::optional<Key>& key) {
  using enum RootKind;
  const Root root = find_root(name);
  const RootKind kind = root.shape.kind;
  const auto refuse = [&](std::string_view why) {
    return InvalidArgument(fmt::format("root \"{}\" is {} {}, {}", name,
                                       kind == kObject ? "an object of type" : "of type",
                                       root.shape.name, why));
  };
  if (kind == kList || kind == kListMap || kind == kDataFrame || kind == kCustom)
    throw refuse("whose values only a program can read");
  if (kind == kObject) {
    if (key) throw refuse("which takes no key");
    return decoded(root.shape.types[0],
                   records_.find(kObjectsContainer, containers::bytes_of(root.id)));
  }
  if (!key) throw refuse(kind == kVector || kind == kQueue ? "so give an index" : "so give a key");
  const std::optional<std::string> value = find_entry(root, *key);
  if (kind != kHashSet && kind != kOrderedSet) return decoded(root.shape.types.back(), value);
  Lookup member{"bool"};
  if (value) member.value.emplace(true);
  return member;
}

Lookup Inspector::get_object(const std::string& root, ObjectId id, const std::string& type) {
  const auto targets = targets_of_pointers(find_root(root).shape);
  if (targets.empty())
    throw InvalidArgument(fmt::format("the stored layout of root \"{}\" shows no pointer", root));
  const auto target = type.empty() && targets.size() == 1 ? targets.begin() : targets.find(type);
  if (target == targets.end()) {
    std::vector<std::string> names;
    for (const auto& [name, stored] : targets) names.push_back(name);
    throw InvalidArgument(fmt::format("say with --type which of these the pointer leads to: {}",
                                      absl::StrJoin(names, "; ")));
  }
  const auto record = records_.find(kSettingsContainer, runtime::kPointerIdKey);
  const auto ids =
      record ? runtime::PointerIds::decode(*record) : runtime::PointerIds(records_.heap());
  if (ids.name(id.number) != id) {
    throw InvalidArgument(fmt::format("pointer {} leads into another heap", format_pointer(id)));
  }
  return decoded(target->second, records_.find(kObjectsContainer, id.key()));
}

}  // namespace farheap::inspect
