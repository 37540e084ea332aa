#include "inspect/stored_container.hpp"

#include <absl/container/flat_hash_map.h>

#include <utility>
#include <vector>

#include "containers/cache/cache_entry.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/sequence/chunk_ledger.hpp"
#include "containers/tree/node.hpp"
#include "farheap/detail/keyed_lists.hpp"
#include "farheap/detail/linked_nodes.hpp"
#include "farheap/detail/undo_copy.hpp"
#include "farheap/errors.hpp"
#include "frame/query/table.hpp"

namespace farheap::inspect {
namespace {

using containers::bytes_of;
using containers::EntryKey;
using containers::Node;
using containers::NodeId;
using Mirrored = HeapRecords::Mirrored;
using IsLess = decltype(detail::TreeShape::is_less);

std::uint64_t first_number_in(std::string_view bytes) {
  return Stored<std::uint64_t>::load(bytes.substr(0, sizeof(std::uint64_t)));
}

[[noreturn]] void throw_contradiction() {
  throw DataLost("a container's records contradict each other, so a part of it has been lost");
}

template <class T>
bool is_less_as(std::string_view a, std::string_view b) {
  return Stored<T>::load(a) < Stored<T>::load(b);
}

/// Null if only the program knows the order.
IsLess order_of(const StoredType& key) {
  if (key.form == StoredType::Form::kString)
    return [](std::string_view a, std::string_view b) { return a < b; };
  if (key.form != StoredType::Form::kFlat) return nullptr;
  const runtime::Layout::Kind kind = (*key.layout)[key.row].kind;
  const bool is_signed = kind == runtime::Layout::Kind::kSigned;
  if (!is_signed && kind != runtime::Layout::Kind::kUnsigned) return nullptr;
  switch (key.bytes) {
    case 1:
      return is_signed ? &is_less_as<std::int8_t> : &is_less_as<std::uint8_t>;
    case 2:
      return is_signed ? &is_less_as<std::int16_t> : &is_less_as<std::uint16_t>;
    case 4:
      return is_signed ? &is_less_as<std::int32_t> : &is_less_as<std::uint32_t>;
    case 8:
      return is_signed ? &is_less_as<std::int64_t> : &is_less_as<std::uint64_t>;
    default:
      return nullptr;
  }
}

protocol::TallyFilter filter_for(RootKind kind) {
  if (kind == RootKind::kCache)
    return {{std::string(EntryKey::kPrefix), std::string(EntryKey::kLongPrefix)}};
  if (kind == RootKind::kListMap) return {{std::string(detail::KeyedLists::kHeadPrefix)}};
  return {};
}

constexpr detail::TreeShape kUnorderedTree;

}  // namespace

Size StoredContainer::size() {
  const protocol::Tally tally = records_.tally(id_, filter_for(shape_.kind));
  switch (shape_.kind) {
    case RootKind::kVector:
    case RootKind::kQueue:
      return {positions().size(), tally.bytes};
    case RootKind::kDataFrame:
      return {count_rows(), tally.bytes};
    case RootKind::kList: {
      const std::optional<std::uint64_t> count = summarised_count();
      // The two are the end and the summary.
      return {count && *count + 2 == tally.keys ? *count : count_links(), tally.bytes};
    }
    case RootKind::kOrderedMap:
    case RootKind::kOrderedSet: {
      if (!records_.find(id_, bytes_of(containers::kRootNode))) return {0, tally.bytes};
      const std::optional<std::uint64_t> count = summarised_count();
      const auto entries = [](std::string_view leaf) -> std::uint64_t {
        return Node(leaf, kUnorderedTree).count();
      };
      return {count ? *count : sum_over_leaves(entries), tally.bytes};
    }
    default:
      return {tally.keys, tally.bytes};
  }
}

std::optional<std::uint64_t> StoredContainer::summarised_count() {
  const std::string summary = records_.find(id_, "s").value_or("");
  if (summary.find_first_not_of('\0') == std::string::npos || records_.find(id_, "m"))
    return std::nullopt;
  return first_number_in(summary);
}

std::uint64_t StoredContainer::count_links() {
  constexpr std::uint64_t kEnd = detail::LinkedNodes::kEnd;
  absl::flat_hash_map<std::uint64_t, std::uint64_t> next{{kEnd, kEnd}};
  records_.for_each(id_, [&](const client::ScannedObject& node) {
    if (node.key.size() == sizeof kEnd)
      next[first_number_in(node.key)] = first_number_in(node.value);
  });
  std::uint64_t count = 0;
  for (std::uint64_t id = next[kEnd]; id != kEnd; ++count) {
    const auto link = next.extract(id);
    if (link.empty()) throw_contradiction();
    id = link.mapped();
  }
  return count;
}

std::uint64_t StoredContainer::count_rows() {
  const std::optional<std::string> stored = records_.find(id_, frame::kHeaderKey, Mirrored::kYes);
  if (!stored) return 0;
  protocol::WireReader input(*stored);
  frame::Header header = frame::parse_header(input);
  for (std::string entry; !input.rest().empty();) {
    if (!input.get(entry) || (entry.empty() && !input.get(header.dropped))) throw_contradiction();
  }
  return header.stored.rows + header.tail_rows - header.dropped.rows;
}

std::uint64_t StoredContainer::sum_over_leaves(FunctionRef<std::uint64_t(std::string_view)> weigh) {
  struct Outline {
    std::uint64_t weight = 0;
    std::vector<NodeId> children;
  };
  absl::flat_hash_map<NodeId, Outline> nodes;
  records_.for_each(id_, [&](const client::ScannedObject& object) {
    if (object.key.size() != sizeof(NodeId) || object.value.empty()) return;
    const NodeId id = first_number_in(object.key);
    const Node node(object.value, kUnorderedTree);
    Outline& outline = nodes[id];
    if (node.level() == 0) outline.weight = weigh(object.value);
    for (std::size_t index = 0; node.level() != 0 && index < node.count(); ++index)
      outline.children.push_back(node.child(index));
  });
  std::uint64_t sum = 0;
  if (!nodes.contains(containers::kRootNode)) return sum;
  for (std::vector<NodeId> waiting{containers::kRootNode}; !waiting.empty();) {
    const auto node = nodes.extract(waiting.back());
    waiting.pop_back();
    if (node.empty()) throw_contradiction();
    sum += node.mapped().weight;
    waiting.insert(waiting.end(), node.mapped().children.begin(), node.mapped().children.end());
  }
  return sum;
}

std::optional<std::string> StoredContainer::find(const std::string& key) {
  if (shape_.kind == RootKind::kCache) return find_in_cache(key);
  if (shape_.kind == RootKind::kOrderedMap || shape_.kind == RootKind::kOrderedSet)
    return find_in_tree(key);
  return records_.find(id_, key);
}

std::optional<std::string> StoredContainer::find_in_cache(const std::string& key) {
  const std::optional<std::string> entry = records_.find(id_, EntryKey(key));
  if (!entry || containers::EntryHeader::of(*entry).expired()) return std::nullopt;
  return entry->substr(sizeof(containers::EntryHeader));
}

std::optional<std::string> StoredContainer::find_in_tree(const std::string& key) {
  const detail::TreeShape shape{order_of(shape_.types[0])};
  if (shape.is_less == nullptr) return search_leaves(key);
  const auto place = containers::TreePlace::at(key);
  std::optional<std::string> bytes =
      records_.find(id_, bytes_of(containers::kRootNode), Mirrored::kYes);
  if (!bytes) return std::nullopt;
  for (unsigned level = Node(*bytes, shape).level(); bytes; --level) {
    const Node node(*bytes, shape);
    if (node.level() != level || !node.covers(place)) break;
    if (level == 0) return std::optional<std::string>(node.find(key).value);
    const NodeId child = node.child(node.child_index(place));
    bytes = records_.find(id_, bytes_of(child));
  }
  throw_contradiction();
}

// A crash may leave leaves that the root does not lead to, so the sum tells which one counts.
std::optional<std::string> StoredContainer::search_leaves(const std::string& key) {
  std::vector<std::string> values;
  const std::uint64_t found = sum_over_leaves([&](std::string_view bytes) -> std::uint64_t {
    const Node leaf(bytes, kUnorderedTree);
    for (std::size_t index = 0; index < leaf.count(); ++index) {
      if (leaf.key(index) != key) continue;
      values.emplace_back(leaf.value(index));
      return values.size();
    }
    return 0;
  });
  if (found > values.size()) throw_contradiction();
  return found == 0 ? std::nullopt : std::optional(std::move(values[found - 1]));
}

ItemRange StoredContainer::positions() {
  const auto header = records_.find(id_, containers::ChunkLedger::kHeaderKey, Mirrored::kYes);
  return header ? Stored<ItemRange>::load(*header) : ItemRange{};
}

std::optional<std::string> StoredContainer::at(std::uint64_t index) {
  const ItemRange held = positions();
  if (index >= held.size()) return std::nullopt;
  if (records_.find(id_, detail::UndoCopy::kRecordKey, Mirrored::kYes)) {
    throw Unavailable(
        "the elements are being sorted or rearranged; try again once that has ended, or if the "
        "owner has crashed, once a program has opened this root");
  }
  const std::size_t element_bytes = shape_.types[0].bytes;
  detail::Packing packing;
  if (element_bytes != 0 && element_bytes <= detail::kMaxPackedBytes) {
    packing = detail::Packing::of(element_bytes,
                                  shape_.chunk_bytes != 0 ? shape_.chunk_bytes : kMaxChunkBytes);
  }
  const std::uint64_t position = held.begin + index;
  const std::uint64_t number = packing.chunk_of(position);
  const std::optional<std::string> chunk = records_.find(id_, bytes_of(number));
  if (!chunk || chunk->size() < packing.chunk_offset(position) + packing.element_bytes)
    throw_contradiction();
  return std::string(packing.part_of(*chunk, position, 1));
}

}  // namespace farheap::inspect
