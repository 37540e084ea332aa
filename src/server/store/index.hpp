// Maps hashes to objects, in order: extendible hashing whose directory is a radix tree.
//
// A position is a hash stretched over the table's whole range. Each level of the tree takes up to 8
// bits of it. Growth and shrinking rebuild one leaf or one node of at most 2 KiB, so there is no
// stall and no second copy of the index. One writer at a time; readers take no lock.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <optional>

#include "server/store/lane.hpp"
#include "server/store/leaf.hpp"

namespace farheap::server {

class Index {
 public:
  /// An object, and as much of its position as its entry gives: at least the top `kTagBits`.
  struct Placed {
    Object* object;
    std::uint64_t position;
  };

  using PositionOf = absl::FunctionRef<std::uint64_t(const Placed&)>;
  using PlacedObjects = absl::InlinedVector<Placed, Leaf::kMaxEntries>;
  using Objects = absl::InlinedVector<Object*, Leaf::kMaxEntries>;

  /// The leaf that covers a position.
  struct Place {
    Leaf* leaf;  // Null where there are no objects.
    std::uint32_t tag;
    std::uint16_t capacity;
    std::uint16_t depth;  // The leading bits that all of its positions share.

    Leaf::Entry* home() const { return leaf->entries() + Leaf::home(tag, capacity); }
    /// Where a probe will be after so many steps, or the leaf's start if it has gone round.
    const void* after_home(std::size_t steps) const {
      const std::size_t at = Leaf::home(tag, capacity) + steps;
      return leaf->entries() + (at < capacity ? at : 0);
    }
  };

  /// A search for a place, on its way down.
  struct Descent {
    const Corrected<std::uint64_t>* cell;  // The next to be read.
    std::uint64_t rest;                    // Of the position.
  };

  Index(TableId table, const PagePool& pages);
  ~Index() = default;
  Index(const Index&) = delete;
  Index& operator=(const Index&) = delete;

  /// The last call. It leaves the leaves alone.
  void free_nodes(std::pmr::memory_resource& memory) { free_node(memory, root_.load()); }

  Place place_of(std::uint64_t position) const {
    int level_start = 0;
    return descend(position, level_start);
  }

  Descent descent_to(std::uint64_t position) const {
    return {&cell_in(root_.load(), position), position};
  }
  /// Returns true once it has found the place. It takes no branch on what it reads.
  bool step_down(Descent& descent, Place& place) const {
    const std::uint64_t link = descent.cell->load();
    place = place_in(link, descent.rest);
    descent.rest <<= kLevelBits;
    descent.cell = target_of<Cell>(link + (descent.rest >> 1 >> (63 - bits_of(link)) << 12));
    return !is_node(link);
  }

  /// Offers each object with the place's tag to `accept(Object*)`, and returns the accepted entry.
  template <class Accept>
  Leaf::Entry* probe(const Place& place, Accept&& accept) const {
    if (place.leaf == nullptr) return nullptr;
    Leaf::Entry* const end = place.leaf->entries() + place.capacity;
    for (Leaf::Entry* entry = place.home();;) {
      const std::uint64_t word = place.leaf->read(*entry, place.capacity);
      if (word == Leaf::kVacant) return nullptr;
      if (format().tag_of(word) == place.tag && word != Leaf::kRemoved &&
          accept(format().object_of(word, base()))) {
        return entry;
      }
      if (++entry == end) entry = place.leaf->entries();
    }
  }

  /// Null unless the entry has an object with the place's tag.
  Object* object_at(const Place& place, Leaf::Entry& entry) const {
    const std::uint64_t word = place.leaf->read(entry, place.capacity);
    const bool suits = format().tag_of(word) == place.tag && word > Leaf::kRemoved;
    return suits ? format().object_of(word, base()) : nullptr;
  }

  /// Lists the objects of the leaf that covers `position`. Returns where the next leaf starts.
  std::optional<std::uint64_t> list(std::uint64_t position, Objects& objects) const;

  /// The same for a quarter of the leaf, if that is a large one.
  std::optional<std::uint64_t> list_part(std::uint64_t position, PlacedObjects& objects) const;

  /// Makes sure that the next `insert` at this position has room, and returns its place.
  /// Fails only if a tenant has made hundreds of keys with the same hash.
  std::optional<Place> make_room(Lane& lane, std::uint64_t position, PositionOf position_of);
  void insert(const Place& place, const Object* object);
  /// The usual case of a new key, in one probe: where it would go, if the leaf has room and no
  /// other entry on the way is removed or has its tag. Otherwise null.
  Leaf::Entry* plain_vacancy(const Place& place) const;
  void insert_at(const Place& place, Leaf::Entry& entry, const Object* object);
  void replace(const Place& place, Leaf::Entry& entry, const Object* object) {
    place.leaf->write(entry, place.capacity, format().entry(place.tag, object, base()));
  }
  /// For the writer: whether a place that had a leaf has not been rebuilt since.
  static bool is_current(const Place& place) { return place.leaf->kind() == SlotKind::kLeaf; }
  void remove(Lane& lane, std::uint64_t position, Leaf::Entry& entry);
  /// Moves the leaf that covers `position` to a new slot, of the right size for its objects.
  void rebuild(Lane& lane, std::uint64_t position, std::size_t room = 0);

 private:
  using Cell = Corrected<std::uint64_t>;
  using Words = absl::InlinedVector<std::uint64_t, Leaf::kMaxEntries>;
  struct Path;

  char* base() const { return base_.load(); }
  EntryFormat format() const {
    return std::bit_cast<EntryFormat>(static_cast<std::uint8_t>(format_.load()));
  }

  // A link is an address in words, then 6 bits for a leaf's depth or a node's bits, then 6 for a
  // leaf's cache lines, which in a link to a node are 63. So a lookup touches no header.
  static constexpr int kLevelBits = 8;
  static constexpr std::uint64_t kNodeMark = 63;

  static std::uint64_t make_link(const void* target, std::uint64_t bits, std::uint64_t lines) {
    return (reinterpret_cast<std::uintptr_t>(target) >> 3 << 12) | (bits << 6) | lines;
  }
  template <class Target>
  static Target* target_of(std::uint64_t link) {
    return reinterpret_cast<Target*>(link >>
                                     12 << 3);  // NOLINT(performance-no-int-to-ptr): packed.
  }
  static int bits_of(std::uint64_t link) { return static_cast<int>((link >> 6) & 63); }
  static bool is_node(std::uint64_t link) { return (link & 63) == kNodeMark; }
  static std::uint16_t capacity_of(std::uint64_t link) {
    const std::size_t bytes = (link & 63) * kCacheLineBytes;
    return bytes != 0 ? (bytes - sizeof(Leaf)) / sizeof(Leaf::Entry) : 0;
  }
  static Cell& cell_in(std::uint64_t node, std::uint64_t rest) {
    return target_of<Cell>(node)[(rest >> (64 - kLevelBits)) >> (kLevelBits - bits_of(node))];
  }
  Place place_in(std::uint64_t link, std::uint64_t rest) const {
    return {target_of<Leaf>(link), format().tag_at(rest), capacity_of(link),
            static_cast<std::uint16_t>(bits_of(link))};
  }

  Place descend(std::uint64_t position, int& level_start) const {
    std::uint64_t link = root_.load();
    for (level_start = 0;; level_start += kLevelBits) {
      link = cell_in(link, position << level_start).load();
      if (!is_node(link)) return place_in(link, position << level_start);
    }
  }

  Placed placed(std::uint64_t word, std::uint64_t position, int level_start) const;
  static Words words_of(const Place& place);
  static void publish(const Path& path, std::uint64_t position, std::uint64_t link);
  void free_node(std::pmr::memory_resource& memory, std::uint64_t node);
  Path path_to(std::uint64_t position);
  std::uint64_t build_leaf(Lane& lane, const Words& words, std::size_t room, std::uint64_t position,
                           int depth) const;
  void split(Lane& lane, std::uint64_t position, PositionOf position_of);
  void add_level(Lane& lane, const Path& path, std::uint64_t position, PositionOf position_of);

  Cell root_;
  Cell first_node_;  // While there is one leaf, finding it takes no other cache line.
  CorrectedPointer<char> base_;
  TableId table_;
  Corrected<std::uint32_t> format_;
};

}  // namespace farheap::server
