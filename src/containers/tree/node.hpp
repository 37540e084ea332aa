// The bytes of one node of a B+tree. docs/internals/heap-format.md gives the layout.
//
// A node names the range of keys that it covers. So a search holds one pin at a time, and knows at
// the end whether a split or a merge has misled it. An inner node's values are its children's IDs,
// and each key but the first is where that child's range starts.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/detail/tree.hpp"

namespace farheap::containers {

using NodeId = std::uint64_t;
inline constexpr NodeId kRootNode = 0;

/// A point in the order of keys.
struct TreePlace {
  enum class Kind : std::uint8_t { kFirst, kLast, kAt, kJustBelow };
  static TreePlace at(std::string_view key) { return {Kind::kAt, key}; }

  Kind kind = Kind::kFirst;
  std::string_view key;
};

struct NodeEntry {
  std::string_view key;
  std::string_view value;
};

struct NodeHeader {
  /// In place of a bound's size: the range has no end on that side.
  static constexpr std::uint16_t kUnbounded = UINT16_MAX;

  std::uint16_t level = 0;  // Leaves are at zero.
  std::uint16_t count = 0;
  std::uint16_t low_bytes = kUnbounded;
  std::uint16_t high_bytes = kUnbounded;
  /// The size of every key or value, or zero if the node lists where each ends.
  std::uint16_t key_width = 0;
  std::uint16_t value_width = 0;
};

/// A view of a node.
class Node {
 public:
  Node(std::string_view bytes, const detail::TreeShape& shape);

  std::string_view bytes() const { return bytes_; }
  unsigned level() const { return header_.level; }
  std::size_t count() const { return header_.count; }
  /// It covers the keys from `low`, and up to but without `high`.
  std::optional<std::string_view> low() const;
  std::optional<std::string_view> high() const;
  bool covers(TreePlace place) const;

  std::string_view key(std::size_t index) const { return item(keys_, index); }
  std::string_view value(std::size_t index) const { return item(values_, index); }
  NodeId child(std::size_t index) const { return Stored<NodeId>::load(value(index)); }

  /// How many keys lie below the place. With `or_at`, one that is at it counts too.
  std::size_t rank(TreePlace place, bool or_at) const { return rank_from(0, place, or_at); }
  std::size_t child_index(TreePlace place) const {
    return rank_from(1, place, place.kind == TreePlace::Kind::kAt) - 1;
  }
  struct Slot {
    std::size_t index = 0;
    /// Nothing if the key is absent, and would go at `index`.
    std::optional<std::string_view> value;
  };
  Slot find(std::string_view key) const;
  /// Starts the cache misses of a search.
  void prefetch_keys() const;

  /// What the entries take, and how much of that a node of this level should have at most.
  std::size_t entry_bytes() const { return used_bytes() - keys_.ends_at; }
  std::size_t usual_entry_bytes() const;

  /// If not, the node must be written anew.
  bool has_room_for(const Slot& slot, NodeEntry entry) const;
  /// These two change the node's bytes, which `page` must be, and leave the view out of date.
  void put(std::span<char> page, const Slot& slot, NodeEntry entry) const;
  void erase(std::span<char> page, std::size_t index) const;

 private:
  /// The keys or the values.
  struct Column {
    std::size_t width = 0;
    std::size_t ends_at = 0;
    std::size_t items_at = 0;
  };

  std::size_t start(const Column& column, std::size_t index) const {
    if (column.width != 0 || index == 0) return column.width * index;
    std::uint16_t end = 0;
    std::memcpy(&end, bytes_.data() + column.ends_at + ((index - 1) * sizeof end), sizeof end);
    return end;
  }
  std::string_view item(const Column& column, std::size_t index) const {
    const std::size_t from = start(column, index);
    return {bytes_.data() + column.items_at + from, start(column, index + 1) - from};
  }
  std::size_t used_bytes() const { return values_.items_at + start(values_, count()); }
  std::size_t rank_from(std::size_t first, TreePlace place, bool or_at) const;
  /// Takes out the entry at `index` if it `replaces` that, and puts `entry` there if there is one.
  void splice(std::span<char> page, std::size_t index, bool replaces, const NodeEntry* entry) const;

  std::string_view bytes_;
  const detail::TreeShape* shape_;
  NodeHeader header_;
  Column keys_;
  Column values_;
};

/// A node that is being built. It owns none of its bytes.
struct NodeDraft {
  /// The most that `encode` takes, since numbers in a node have 16 bits.
  static constexpr std::size_t kMostEntryBytes = UINT16_MAX - 1;

  static NodeDraft of(const Node& node);

  std::size_t entry_bytes(const detail::TreeShape& shape) const;
  std::string encode(const detail::TreeShape& shape) const;

  /// Where entries are arriving, if that is at one end of the whole tree.
  enum class Growth : std::uint8_t { kAnywhere, kAtFront, kAtBack };
  /// Cuts it, if it must, into nodes of the usual size or with too few entries to cut.
  std::vector<NodeDraft> split(const detail::TreeShape& shape, Growth growth) const;

  unsigned level = 0;
  std::optional<std::string_view> low;
  std::optional<std::string_view> high;
  std::vector<NodeEntry> entries;
};

}  // namespace farheap::containers
