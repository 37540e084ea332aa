#include "runtime/catalog/object_ids.hpp"

namespace farheap::runtime {
namespace {

// As far back as a miss brings its neighbours.
constexpr std::uint64_t kObjectsJustMade = 16;

}  // namespace

ObjectIds::Next ObjectIds::next(std::uint32_t thread, const Object& object, TakeRun take_run) {
  if (const std::optional<std::uint64_t> id = next_near(thread, object, take_run))
    return {*id, *id};
  const bool is_plain = object.value_bytes > kLargestNeighbourBytes || try_scatter();
  const MakingOrder order = is_plain ? MakingOrder::plain() : order_;
  const std::uint64_t position = (is_plain ? plain_ : by_shard_).next(thread, take_run);
  return {order.id_at(position), order.id_at(position + 1)};
}

// A structure that is made in a row keeps that order, which lets a walk over it be streamed.
std::optional<std::uint64_t> ObjectIds::next_near(std::uint32_t thread, const Object& object,
                                                  TakeRun take_run) {
  if (object.value_bytes > protocol::kMaxFollowedValueBytes) return std::nullopt;
  const auto next_to = [&](std::uint64_t other) {
    return near_.next(thread, other, object.pointers.kind, take_run);
  };
  if (object.near != 0) return next_to(object.near);
  const auto is_just_made = [&](std::uint64_t id) { return has_just_made(thread, id); };
  if (std::ranges::any_of(object.pointers.all(), is_just_made)) return std::nullopt;
  for (const std::uint64_t other : object.pointers.all()) {
    if (const std::optional<std::uint64_t> id = next_to(other)) return id;
  }
  return std::nullopt;
}

bool ObjectIds::has_just_made(std::uint32_t thread, std::uint64_t id) const {
  if (plain_.peek(thread) - id - 1 < kObjectsJustMade) return true;
  const std::uint64_t next = by_shard_.peek(thread);
  const std::uint64_t page = id / MakingOrder::kPageIds;
  const bool is_in_page = page == (next - 1) / MakingOrder::kPageIds ||
                          page == (next - kObjectsJustMade) / MakingOrder::kPageIds;
  return is_in_page && next - order_.position_of(id) - 1 < kObjectsJustMade;
}

}  // namespace farheap::runtime
