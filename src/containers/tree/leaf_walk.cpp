#include "containers/tree/leaf_walk.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "containers/tree/descent.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::containers {
namespace {

constexpr std::size_t kMostLeavesAhead = 64;
/// A range with a far end is fetched this far ahead from the start.
constexpr std::size_t kFirstLeavesAhead = 4;
/// After so many, it is a scan, and leaves what is resident alone.
constexpr std::size_t kLeavesOfShortRange = 16;

}  // namespace

bool LeafWalk::next(std::string_view& key, std::string_view& value) {
  unwrap(space_).check_open();
  if (std::exchange(is_within_leaf_, false) && *version_ != copied_version_) [[unlikely]] {
    drop_rest_of_leaf();
    copy_leaf(/*fetches_ahead=*/false);
  }
  while (first_ >= end_) {
    if (!next_leaf()) return false;
  }
  is_within_leaf_ = true;
  const std::size_t index = rest_.reversed ? --end_ : first_++;
  key = leaf_->key(index);
  value = leaf_->value(index);
  return true;
}

void LeafWalk::drop_rest_of_leaf() {
  const std::string_view last_given = leaf_->key(rest_.reversed ? end_ : first_ - 1);
  (rest_.reversed ? rest_.high : rest_.low) = detail::TreeBound{std::string(last_given), false};
  has_rest_ = true;
  first_ = end_ = 0;
}

Access LeafWalk::access() const {
  return leaves_ < kLeavesOfShortRange ? Access::kNormal : Access::kOnce;
}

TreePlace LeafWalk::start() const {
  using Kind = TreePlace::Kind;
  const auto& bound = rest_.reversed ? rest_.high : rest_.low;
  if (!bound) return {rest_.reversed ? Kind::kLast : Kind::kFirst, {}};
  return {rest_.reversed && !bound->inclusive ? Kind::kJustBelow : Kind::kAt, bound->key};
}

bool LeafWalk::next_leaf() {
  const bool exists = has_rest_ && copy_leaf(/*fetches_ahead=*/true);
  ++leaves_;
  return exists;
}

bool LeafWalk::copy_leaf(bool fetches_ahead) {
  TreePlace place = start();
  place.key = start_key_.assign(place.key);
  const auto look = [&](NodeId id, auto visit) {
    return look_in(space_)(id, [&](std::string_view bytes) {
      if (const Node node(bytes, shape_); fetches_ahead && node.level() == 1)
        prefetch_after(node, place);
      visit(bytes);
    });
  };
  return finder_.find(place, look, [&](NodeId id) {
    // Before the pin, which does not keep a clear out.
    version_ = &versions_.of(id);
    copied_version_ = *version_;
    const ReadPin pin = space_.read(bytes_of(id), access());
    const std::optional<Node> leaf = node_covering(pin.bytes(), shape_, place, 0);
    if (leaf) take(leaf_.emplace(bytes_.assign(leaf->bytes()), shape_));
    return leaf.has_value();
  });
}

// It asks for more when half of what it asked for has been used, so that requests share packets.
void LeafWalk::prefetch_after(const Node& parent, TreePlace place) {
  const auto& far_end = rest_.reversed ? rest_.low : rest_.high;
  const std::size_t wanted =
      std::min(kMostLeavesAhead, (2 * leaves_) + (far_end ? kFirstLeavesAhead : 0));
  ahead_ -= std::min<std::size_t>(ahead_, 1);
  if (wanted == 0 || ahead_ > wanted / 2) return;
  const std::size_t index = parent.child_index(place);
  const TreePlace end =
      far_end ? TreePlace::at(far_end->key)
              : TreePlace{rest_.reversed ? TreePlace::Kind::kFirst : TreePlace::Kind::kLast, {}};
  const std::size_t last = parent.child_index(end);
  const std::size_t beyond =
      rest_.reversed ? index - std::min(index, last) : last - std::min(index, last);
  const std::size_t reach = std::min(wanted, beyond);
  std::array<std::string_view, kMostLeavesAhead + 1> ids;
  std::size_t count = 0;
  for (std::size_t step = ahead_ == 0 ? 0 : ahead_ + 1; step <= reach; ++step) {
    ids[count++] = parent.value(rest_.reversed ? index - step : index + step);
  }
  space_.prefetch(std::span(ids).first(count), access());
  ahead_ = std::max(ahead_, reach);
}

void LeafWalk::take(const Node& leaf) {
  const auto& [low, high, reversed, is_lookup] = rest_;
  first_ = low ? leaf.rank(TreePlace::at(low->key), !low->inclusive) : 0;
  end_ = high ? leaf.rank(TreePlace::at(high->key), high->inclusive) : leaf.count();
  const auto is_less = shape_.is_less;
  if (reversed) {
    const auto edge = leaf.low();
    has_rest_ = edge && (!low || is_less(low->key, *edge));
    if (has_rest_) rest_.high = {std::string(*edge), false};
  } else {
    const auto edge = leaf.high();
    has_rest_ =
        edge &&
        (!high || (high->inclusive ? !is_less(high->key, *edge) : is_less(*edge, high->key)));
    if (has_rest_) rest_.low = {std::string(*edge), true};
  }
}

}  // namespace farheap::containers
