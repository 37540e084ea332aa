#include "containers/tree/node.hpp"

#include <algorithm>
#include <array>
#include <iterator>

#include "base/check.hpp"
#include "base/spin_lock.hpp"
#include "protocol/wire.hpp"

namespace farheap::containers {
namespace {

using detail::TreeShape;
using ItemEnd = std::uint16_t;

// A miss and a write-back each move a whole leaf, so small entries get small ones.
std::size_t usual_bytes(const TreeShape& shape, unsigned level) {
  const bool is_small =
      shape.key_bytes != 0 && shape.value_bytes != 0 && shape.key_bytes + shape.value_bytes <= 32;
  return level == 0 && is_small ? 1920 : 3968;
}

std::uint16_t value_width_at(const TreeShape& shape, unsigned level) {
  return level == 0 ? shape.value_bytes : sizeof(NodeId);
}

std::size_t bytes_of_entry(NodeEntry entry, std::size_t key_width, std::size_t value_width) {
  return entry.key.size() + entry.value.size() + (key_width == 0 ? sizeof(ItemEnd) : 0) +
         (value_width == 0 ? sizeof(ItemEnd) : 0);
}

std::size_t bound_bytes(std::uint16_t size) { return size == NodeHeader::kUnbounded ? 0 : size; }

}  // namespace

Node::Node(std::string_view bytes, const TreeShape& shape) : bytes_(bytes), shape_(&shape) {
  FARHEAP_CHECK(bytes.size() >= sizeof header_);
  std::memcpy(&header_, bytes.data(), sizeof header_);
  const auto ends_bytes = [this](std::size_t width) {
    return width == 0 ? count() * sizeof(ItemEnd) : 0;
  };
  keys_.width = header_.key_width;
  values_.width = header_.value_width;
  keys_.ends_at = sizeof header_ + bound_bytes(header_.low_bytes) + bound_bytes(header_.high_bytes);
  values_.ends_at = keys_.ends_at + ends_bytes(keys_.width);
  keys_.items_at = values_.ends_at + ends_bytes(values_.width);
  values_.items_at = keys_.items_at + start(keys_, count());
}

std::optional<std::string_view> Node::low() const {
  if (header_.low_bytes == NodeHeader::kUnbounded) return std::nullopt;
  return bytes_.substr(sizeof header_, header_.low_bytes);
}

std::optional<std::string_view> Node::high() const {
  if (header_.high_bytes == NodeHeader::kUnbounded) return std::nullopt;
  return bytes_.substr(sizeof header_ + bound_bytes(header_.low_bytes), header_.high_bytes);
}

bool Node::covers(TreePlace place) const {
  const auto is_less = shape_->is_less;
  const auto from = low();
  const auto to = high();
  switch (place.kind) {
    case TreePlace::Kind::kFirst:
      return !from;
    case TreePlace::Kind::kLast:
      return !to;
    case TreePlace::Kind::kAt:
      return !(from && is_less(place.key, *from)) && (!to || is_less(place.key, *to));
    case TreePlace::Kind::kJustBelow:
      break;
  }
  return (!from || is_less(*from, place.key)) && !(to && is_less(*to, place.key));
}

std::size_t Node::rank_from(std::size_t first, TreePlace place, bool or_at) const {
  if (place.kind == TreePlace::Kind::kFirst) return first;
  if (place.kind == TreePlace::Kind::kLast) return count();
  const auto is_less = shape_->is_less;
  for (std::size_t left = count() - first; left != 0;) {
    const std::size_t half = left / 2;
    const std::string_view middle = key(first + half);
    const bool is_below = or_at ? !is_less(place.key, middle) : is_less(middle, place.key);
    first += is_below ? left - half : 0;
    left = half;
  }
  return first;
}

Node::Slot Node::find(std::string_view wanted) const {
  const std::size_t index = rank(TreePlace::at(wanted), false);
  if (index == count() || shape_->is_less(wanted, key(index))) return {index, std::nullopt};
  return {index, value(index)};
}

void Node::prefetch_keys() const { prefetch_bytes(bytes_.data(), values_.items_at, false); }

std::size_t Node::usual_entry_bytes() const { return usual_bytes(*shape_, level()); }

// An outsize node is written anew when it changes size, and so gives back what it no longer needs.
bool Node::has_room_for(const Slot& slot, NodeEntry entry) const {
  if (slot.value && slot.value->size() == entry.value.size()) return true;
  const std::size_t after = slot.value
                                ? entry_bytes() - slot.value->size() + entry.value.size()
                                : entry_bytes() + bytes_of_entry(entry, keys_.width, values_.width);
  return after <= usual_entry_bytes() && keys_.ends_at + after <= bytes_.size() &&
         entry_bytes() <= usual_entry_bytes();
}

void Node::put(std::span<char> page, const Slot& slot, NodeEntry entry) const {
  splice(page, slot.index, slot.value.has_value(), &entry);
}

void Node::erase(std::span<char> page, std::size_t index) const {
  splice(page, index, true, nullptr);
}

// It works from the back of the page to the front, so that each part is still where it was.
void Node::splice(std::span<char> page, std::size_t index, bool replaces,
                  const NodeEntry* entry) const {
  std::size_t used = used_bytes();
  const std::size_t used_before = used;
  const auto replace = [&](std::size_t at, std::size_t old_bytes, std::string_view fresh) {
    if (fresh.size() != old_bytes) {
      FARHEAP_CHECK(used - old_bytes + fresh.size() <= page.size());
      std::memmove(page.data() + at + fresh.size(), page.data() + at + old_bytes,
                   used - at - old_bytes);
      used = used - old_bytes + fresh.size();
    }
    fresh.copy(page.data() + at, fresh.size());
  };
  struct Part {
    const Column* column;
    std::string_view fresh;
    std::size_t from = 0;
    std::size_t old_bytes = 0;
  };
  std::array parts{Part{&values_, entry != nullptr ? entry->value : std::string_view()},
                   Part{&keys_, entry != nullptr ? entry->key : std::string_view()}};
  // An overwrite keeps the key that is there.
  const std::span changed = std::span(parts).first(replaces && entry != nullptr ? 1 : 2);
  for (Part& part : changed) {
    part.from = start(*part.column, index);
    part.old_bytes = replaces ? item(*part.column, index).size() : 0;
  }
  for (const Part& part : changed) {
    replace(part.column->items_at + part.from, part.old_bytes, part.fresh);
  }
  for (const Part& part : changed) {
    if (part.column->width != 0) continue;
    char* const ends = page.data() + part.column->ends_at;
    for (std::size_t i = replaces ? index + 1 : index; i < count(); ++i) {
      char* const end = ends + (i * sizeof(ItemEnd));
      protocol::store(end, static_cast<ItemEnd>(protocol::load<ItemEnd>(end) + part.fresh.size() -
                                                part.old_bytes));
    }
    std::array<char, sizeof(ItemEnd)> own_end{};
    protocol::store(own_end.data(), static_cast<ItemEnd>(part.from + part.fresh.size()));
    replace(part.column->ends_at + (index * sizeof(ItemEnd)), replaces ? sizeof(ItemEnd) : 0,
            {own_end.data(), entry != nullptr ? own_end.size() : 0});
  }
  if (used < used_before) std::memset(page.data() + used, 0, used_before - used);
  NodeHeader header = header_;
  header.count =
      static_cast<std::uint16_t>(count() + (entry != nullptr ? 1 : 0) - (replaces ? 1 : 0));
  std::memcpy(page.data(), &header, sizeof header);
}

NodeDraft NodeDraft::of(const Node& node) {
  NodeDraft draft{node.level(), node.low(), node.high(), {}};
  draft.entries.reserve(node.count() + 1);
  for (std::size_t i = 0; i < node.count(); ++i)
    draft.entries.push_back({node.key(i), node.value(i)});
  return draft;
}

std::size_t NodeDraft::entry_bytes(const TreeShape& shape) const {
  std::size_t bytes = 0;
  for (const NodeEntry& entry : entries) {
    bytes += bytes_of_entry(entry, shape.key_bytes, value_width_at(shape, level));
  }
  return bytes;
}

std::string NodeDraft::encode(const TreeShape& shape) const {
  const auto size_of = [](std::optional<std::string_view> bound) {
    return bound ? static_cast<std::uint16_t>(bound->size()) : NodeHeader::kUnbounded;
  };
  const NodeHeader header{.level = static_cast<std::uint16_t>(level),
                          .count = static_cast<std::uint16_t>(entries.size()),
                          .low_bytes = size_of(low),
                          .high_bytes = size_of(high),
                          .key_width = shape.key_bytes,
                          .value_width = value_width_at(shape, level)};
  // With the bounds' room rounded up, a merge seldom changes a node's size, and so needs no credit.
  constexpr std::size_t kHeadStepBytes = 64;
  const std::size_t head_bytes =
      sizeof header + bound_bytes(header.low_bytes) + bound_bytes(header.high_bytes);
  const std::size_t bytes = entry_bytes(shape);
  FARHEAP_CHECK(bytes <= kMostEntryBytes);
  std::string page(((head_bytes + kHeadStepBytes - 1) / kHeadStepBytes * kHeadStepBytes) +
                       std::max(bytes, usual_bytes(shape, level)),
                   '\0');
  std::memcpy(page.data(), &header, sizeof header);
  char* at = page.data() + sizeof header;
  const auto add = [&](std::string_view item) { at += item.copy(at, item.size()); };
  add(low.value_or(""));
  add(high.value_or(""));
  const auto add_ends = [&](std::string_view NodeEntry::* part) {
    std::size_t end = 0;
    for (const NodeEntry& entry : entries) {
      at = protocol::store(at, static_cast<ItemEnd>(end += (entry.*part).size()));
    }
  };
  if (header.key_width == 0) add_ends(&NodeEntry::key);
  if (header.value_width == 0) add_ends(&NodeEntry::value);
  for (const NodeEntry& entry : entries) add(entry.key);
  for (const NodeEntry& entry : entries) add(entry.value);
  return page;
}

// Keys that arrive in order leave full nodes behind them. Otherwise each half gets half the bytes.
std::vector<NodeDraft> NodeDraft::split(const TreeShape& shape, Growth growth) const {
  const std::size_t fewest = level == 0 ? 1 : 2;
  const std::size_t bytes = entry_bytes(shape);
  if (bytes <= usual_bytes(shape, level) || entries.size() < 2 * fewest) return {*this};
  std::size_t cut = growth == Growth::kAtBack ? entries.size() : 0;
  for (std::size_t left = 0; growth == Growth::kAnywhere && left < bytes / 2; ++cut) {
    left += bytes_of_entry(entries[cut], shape.key_bytes, value_width_at(shape, level));
  }
  const auto middle = entries.begin() +
                      static_cast<std::ptrdiff_t>(std::clamp(cut, fewest, entries.size() - fewest));
  std::vector<NodeDraft> nodes =
      NodeDraft{level, low, middle->key, {entries.begin(), middle}}.split(shape, Growth::kAnywhere);
  std::ranges::move(
      NodeDraft{level, middle->key, high, {middle, entries.end()}}.split(shape, Growth::kAnywhere),
      std::back_inserter(nodes));
  return nodes;
}

}  // namespace farheap::containers
