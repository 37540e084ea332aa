// What a list's nodes store. docs/internals/heap-format.md gives the layout.
//
// IDs count up at the back and down at the front, so pushed nodes lie in the order of their IDs.
// Nodes in the middle have a range of their own.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "farheap/codec.hpp"
#include "farheap/detail/linked_nodes.hpp"
#include "farheap/prefetcher.hpp"

namespace farheap::containers::list {

using Id = detail::LinkedNodes::Id;
using Side = detail::LinkedNodes::Side;

inline constexpr Id kEnd = detail::LinkedNodes::kEnd;
inline constexpr Id kFirstEndId = Id{1} << 61;
inline constexpr Id kFirstMiddleId = Id{1} << 62;
/// More IDs than pushes can ever have used.
inline constexpr Id kIdGap = Id{1} << 56;

inline bool is_pushed(Id id) { return id != kEnd && id < kFirstMiddleId; }
inline Side opposite(Side side) { return side == Side::kNext ? Side::kPrevious : Side::kNext; }

/// Every node starts with these.
struct Links {
  Id next = kEnd;
  Id previous = kEnd;

  Id& on(Side side) { return side == Side::kNext ? next : previous; }
};

inline Links links_of(std::string_view node) { return Stored<Links>::view(node); }

/// The end node may have this behind its links, and so it is mirrored, and saved as one with them.
struct PushedIds {
  ItemRange used;
  /// Where a `clear` may have left nodes.
  ItemRange doubtful;

  /// A `clear` takes every ID so far, and later ones lie further out than those.
  void learn_of_element(Id id) {
    if (!is_pushed(id)) return;
    if (id >= kFirstEndId) {
      doubtful.end = std::min(doubtful.end, id);
    } else {
      doubtful.begin = std::max(doubtful.begin, id + 1);
    }
  }
  /// A rebuild without these ranges learns nothing of a side that has no element.
  void leave_gaps_on_unused_sides() {
    if (doubtful.empty()) doubtful = {kFirstEndId, kFirstEndId};
    if (used.begin == kFirstEndId) doubtful.begin = used.begin = kFirstEndId - kIdGap;
    if (used.end == kFirstEndId) doubtful.end = used.end = kFirstEndId + kIdGap;
  }
};

inline constexpr std::size_t kLongEndBytes = sizeof(Links) + sizeof(PushedIds);

inline std::optional<PushedIds> stored_ids_of(std::string_view end) {
  if (end.size() != kLongEndBytes) return std::nullopt;
  return Stored<PushedIds>::load(end.substr(sizeof(Links)));
}

/// Nothing if they may be stale. Release 0.6 opens a heap whose format's record is lost, and its
/// `clear` leaves them as they were. The list is then empty, or has elements further out.
inline std::optional<PushedIds> pushed_ids_of(std::string_view end) {
  const std::optional<PushedIds> ids = stored_ids_of(end);
  const Links links = links_of(end);
  const auto is_unknown = [&](Id id) { return is_pushed(id) && !ids->used.contains(id); };
  if (!ids || links.next == kEnd || is_unknown(links.next) || is_unknown(links.previous))
    return std::nullopt;
  return ids;
}

/// About a bit for each ID, where they are dense.
class IdSet {
 public:
  void add(Id id) { words_[id / 64] |= std::uint64_t{1} << (id % 64); }
  bool contains(Id id) const {
    const auto word = words_.find(id / 64);
    return word != words_.end() && (word->second >> (id % 64) & 1) != 0;
  }

 private:
  absl::flat_hash_map<Id, std::uint64_t> words_;
};

}  // namespace farheap::containers::list
