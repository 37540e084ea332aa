#include "server/store/index.hpp"

#include <algorithm>
#include <memory>

#include "base/check.hpp"

namespace farheap::server {
namespace {

// A leaf is rebuilt when it is over 80% or under 35% full, and then starts at about 60%.
constexpr std::size_t limit_of(std::size_t capacity) { return capacity * 4 / 5; }
constexpr std::size_t kSplitAt = limit_of(Leaf::kMaxEntries) * 7 / 8;
constexpr std::size_t kMinEntries = 5;
constexpr std::size_t kDoubleBelow = 64;
// The last level whose tags are all real bits of the position.
constexpr int kMaxDepth = 64 - Leaf::kTagBits + 8;

std::size_t capacity_for(std::size_t objects) {
  constexpr std::size_t kEntriesPerLine = kCacheLineBytes / sizeof(Leaf::Entry);
  const std::size_t lines = objects * 8 / 5 / kEntriesPerLine;
  return std::min(kMinEntries + (lines * kEntriesPerLine), Leaf::kMaxEntries);
}

std::uint64_t span_mask(int depth) { return UINT64_MAX >> depth; }

std::optional<std::uint64_t> after_span(std::uint64_t position, int depth) {
  const std::uint64_t last = position | span_mask(depth);
  return last != UINT64_MAX ? std::optional(last + 1) : std::nullopt;
}

/// The vacant entries of a leaf that is being built. Probing them would mispredict at every other.
class Vacancies {
 public:
  explicit Vacancies(std::size_t capacity) {
    for (std::size_t i = 0; i < capacity / 64; ++i) bits_[i] = UINT64_MAX;
    bits_[capacity / 64] = (std::uint64_t{1} << (capacity % 64)) - 1;
  }

  std::size_t take_from(std::size_t home) {
    std::size_t i = home / 64;
    std::uint64_t vacant = bits_[i] & (UINT64_MAX << (home % 64));
    while (vacant == 0) {
      i = (i + 1) % bits_.size();
      vacant = bits_[i];
    }
    bits_[i] ^= vacant & -vacant;
    return (i * 64) + std::countr_zero(vacant);
  }

 private:
  std::array<std::uint64_t, (Leaf::kMaxEntries / 64) + 1> bits_{};
};

void retire_leaf(Lane& lane, Leaf* leaf) {
  if (leaf == nullptr) return;
  leaf->label(SlotKind::kFree, 0);
  lane.retire(leaf);
}

}  // namespace

struct Index::Path {
  Cell* node_link;
  int level_start;
  Place place;

  std::uint64_t node() const { return node_link->load(); }
};

Index::Index(TableId table, const PagePool& pages)
    : root_(make_link(&first_node_, 0, kNodeMark)),
      table_(table),
      format_(std::bit_cast<std::uint8_t>(EntryFormat(pages.reserved_bytes()))) {
  base_.store(pages.base());
}

// NOLINTNEXTLINE(misc-no-recursion): six levels at most.
void Index::free_node(std::pmr::memory_resource& memory, std::uint64_t node) {
  Cell* cells = target_of<Cell>(node);
  for (int i = 0; i < 1 << bits_of(node); ++i) {
    if (is_node(cells[i].load())) free_node(memory, cells[i].load());
  }
  if (cells != &first_node_) memory.deallocate(cells, sizeof(Cell) << bits_of(node));
}

std::optional<std::uint64_t> Index::list(std::uint64_t position, Objects& objects) const {
  const Place place = place_of(position);
  for (const std::uint64_t word : words_of(place))
    objects.push_back(format().object_of(word, base()));
  return after_span(position, place.depth);
}

Index::Placed Index::placed(std::uint64_t word, std::uint64_t position, int level_start) const {
  const std::uint64_t tag_bits = std::uint64_t{format().tag_of(word)} << Leaf::kOffsetBits;
  return {
      format().object_of(word, base()),
      (position & ~span_mask(level_start + format().implied_bits())) | (tag_bits >> level_start)};
}

std::optional<std::uint64_t> Index::list_part(std::uint64_t position,
                                              PlacedObjects& objects) const {
  int level_start = 0;
  const Place place = descend(position, level_start);
  // Hashes stretch by up to 32 bits, so a deeper span might lie between two of them.
  const bool divide = place.capacity > kDoubleBelow && place.depth + 2 <= 32;
  const int depth = place.depth + (divide ? 2 : 0);
  // A tag starts with the position's bits from its level on.
  const int other_bits = Leaf::kTagBits - (depth - level_start);
  Words words = words_of(place);
  std::uint64_t* end = words.data();
  for (const std::uint64_t word : words) {
    *end = word;
    end += (format().tag_of(word) ^ place.tag) >> other_bits == 0 ? 1 : 0;
  }
  for (const std::uint64_t word : std::span(words.data(), end))
    objects.push_back(placed(word, position, level_start));
  return after_span(position, depth);
}

std::optional<Index::Place> Index::make_room(Lane& lane, std::uint64_t position,
                                             PositionOf position_of) {
  for (;;) {
    const Place place = place_of(position);
    const auto [occupied, live] = place.leaf != nullptr ? place.leaf->counts() : Leaf::Counts{};
    if (occupied < limit_of(place.capacity)) return place;
    // A place too wide to imply the first bits of its tags never gets a leaf.
    if (live >= kSplitAt || place.depth < format().implied_bits()) {
      if (place.depth == kMaxDepth) return std::nullopt;
      split(lane, position, position_of);
    } else {
      // A repair fills each leaf from nothing, so small ones double.
      rebuild(lane, position, live < kDoubleBelow ? live + 1 : 1);
    }
  }
}

void Index::insert(const Place& place, const Object* object) {
  Leaf& leaf = *place.leaf;
  std::size_t at = Leaf::home(place.tag, place.capacity);
  while (leaf.read(leaf.entries()[at], place.capacity) > Leaf::kRemoved) {
    if (++at == place.capacity) at = 0;
  }
  insert_at(place, leaf.entries()[at], object);
}

Leaf::Entry* Index::plain_vacancy(const Place& place) const {
  Leaf& leaf = *place.leaf;
  if (leaf.counts().occupied >= limit_of(place.capacity)) return nullptr;
  Leaf::Entry* const end = leaf.entries() + place.capacity;
  for (Leaf::Entry* entry = place.home();;) {
    const std::uint64_t word = leaf.read(*entry, place.capacity);
    if (word == Leaf::kVacant) return entry;
    if (word == Leaf::kRemoved || format().tag_of(word) == place.tag) return nullptr;
    if (++entry == end) entry = leaf.entries();
  }
}

void Index::insert_at(const Place& place, Leaf::Entry& entry, const Object* object) {
  Leaf::Counts counts = place.leaf->counts();
  // A vacant entry must be left to end probes.
  FARHEAP_CHECK(counts.occupied + 1U < place.capacity);
  if (place.leaf->read(entry, place.capacity) == Leaf::kVacant) ++counts.occupied;
  ++counts.live;
  replace(place, entry, object);
  place.leaf->set_counts(counts);
}

void Index::remove(Lane& lane, std::uint64_t position, Leaf::Entry& entry) {
  const Place place = place_of(position);
  place.leaf->write(entry, place.capacity, Leaf::kRemoved);
  Leaf::Counts counts = place.leaf->counts();
  FARHEAP_CHECK(counts.live > 0);
  const std::size_t live = --counts.live;
  place.leaf->set_counts(counts);
  if (live == 0 || (live * 20 < place.capacity * 7U && capacity_for(live) < place.capacity)) {
    rebuild(lane, position);
  }
}

void Index::rebuild(Lane& lane, std::uint64_t position, std::size_t room) {
  const Path path = path_to(position);
  publish(path, position, build_leaf(lane, words_of(path.place), room, position, path.place.depth));
  retire_leaf(lane, path.place.leaf);
}

// A new level takes its tags from further along the position, which only the keys can give.
void Index::add_level(Lane& lane, const Path& path, std::uint64_t position,
                      PositionOf position_of) {
  const int depth = path.place.depth;
  const int bits = format().implied_bits();
  const Words words = words_of(path.place);
  for (const std::uint64_t word : words) __builtin_prefetch(format().object_of(word, base()));
  absl::InlinedVector<Words, 1> parts(std::size_t{1} << bits);
  for (const std::uint64_t word : words) {
    const Placed old = placed(word, position, path.level_start);
    const std::uint64_t rest = position_of(old) << depth;
    parts[rest >> 1 >> (63 - bits)].push_back(
        format().entry(format().tag_at(rest), old.object, base()));
  }
  auto* node = static_cast<Cell*>(lane.metadata().allocate(sizeof(Cell) << bits));
  std::uint64_t first = position & ~span_mask(depth);
  for (std::size_t i = 0; i < parts.size(); ++i, first += span_mask(depth + bits) + 1) {
    std::construct_at(node + i, build_leaf(lane, parts[i], 0, first, depth + bits));
  }
  cell_in(path.node(), position << path.level_start).store(make_link(node, bits, kNodeMark));
  retire_leaf(lane, path.place.leaf);
}

void Index::split(Lane& lane, std::uint64_t position, PositionOf position_of) {
  const Path path = path_to(position);
  const int depth = path.place.depth;
  const int bits = depth - path.level_start;
  if (bits == kLevelBits) return add_level(lane, path, position, position_of);

  if (bits == bits_of(path.node())) {
    Cell* narrow = target_of<Cell>(path.node());
    std::pmr::memory_resource& memory = lane.metadata();
    auto* wide = static_cast<Cell*>(memory.allocate(2 * sizeof(Cell) << bits));
    for (int i = 0; i < 2 << bits; ++i) std::construct_at(wide + i, narrow[i / 2].load());
    path.node_link->store(make_link(wide, bits + 1, kNodeMark));
    if (narrow != &first_node_) {
      lane.retire(std::shared_ptr<void>(narrow, [&memory, bits](Cell* cells) {
        memory.deallocate(cells, sizeof(Cell) << bits);
      }));
    }
  }

  Words lower;
  Words upper;
  for (const std::uint64_t word : words_of(path.place)) {
    const std::uint32_t next_bit = (format().tag_of(word) >> (Leaf::kTagBits - 1 - bits)) & 1;
    (next_bit == 0 ? lower : upper).push_back(word);
  }
  const std::uint64_t first = position & ~span_mask(depth);
  const std::uint64_t middle = first + span_mask(depth + 1) + 1;
  const std::uint64_t lower_link = build_leaf(lane, lower, 0, first, depth + 1);
  const std::uint64_t upper_link = build_leaf(lane, upper, 0, middle, depth + 1);
  publish(path, first, lower_link);
  publish(path, middle, upper_link);
  retire_leaf(lane, path.place.leaf);
}

Index::Path Index::path_to(std::uint64_t position) {
  Cell* node_link = &root_;
  for (int level_start = 0;; level_start += kLevelBits) {
    Cell& cell = cell_in(node_link->load(), position << level_start);
    const std::uint64_t link = cell.load();
    if (!is_node(link)) return {node_link, level_start, place_in(link, position << level_start)};
    node_link = &cell;
  }
}

Index::Words Index::words_of(const Place& place) {
  Words words(place.capacity);
  if (place.leaf == nullptr) return words;
  prefetch_bytes(place.leaf->entries(), place.capacity * sizeof(Leaf::Entry));
  std::uint64_t* end = words.data();
  for (Leaf::Entry& entry : std::span(place.leaf->entries(), place.capacity)) {
    const std::uint64_t word = place.leaf->read(entry, place.capacity);
    *end = word;
    end += word > Leaf::kRemoved ? 1 : 0;
  }
  words.resize(end - words.data());
  return words;
}

std::uint64_t Index::build_leaf(Lane& lane, const Words& words, std::size_t room,
                                std::uint64_t position, int depth) const {
  if (words.size() + room == 0) return make_link(nullptr, depth, 0);
  const std::size_t capacity = capacity_for(words.size() + room);
  const std::size_t bytes = sizeof(Leaf) + (capacity * sizeof(Leaf::Entry));
  auto* leaf = static_cast<Leaf*>(lane.allocate(bytes));
  leaf->label(SlotKind::kLeaf, table_);
  leaf->first_position = position & ~span_mask(depth);
  std::uninitialized_value_construct_n(leaf->entries(), capacity);
  FARHEAP_CHECK(words.size() < capacity);
  Vacancies vacancies(capacity);
  std::uint64_t sum = 0;
  for (const std::uint64_t word : words) {
    const std::size_t at = vacancies.take_from(Leaf::home(format().tag_of(word), capacity));
    leaf->entries()[at].store(word, std::memory_order_relaxed);
    sum ^= word;
  }
  leaf->sum.store(sum, std::memory_order_relaxed);
  const auto count = static_cast<std::uint32_t>(words.size());
  leaf->set_counts({count, count});
  return make_link(leaf, depth, bytes / kCacheLineBytes);
}

// A leaf shallower than its node is linked from a run of cells.
void Index::publish(const Path& path, std::uint64_t position, std::uint64_t link) {
  const int depth = bits_of(link);
  Cell* first = &cell_in(path.node(), (position & ~span_mask(depth)) << path.level_start);
  const int count = 1 << (bits_of(path.node()) - (depth - path.level_start));
  for (int i = 0; i < count; ++i) first[i].store(link);
}

}  // namespace farheap::server
