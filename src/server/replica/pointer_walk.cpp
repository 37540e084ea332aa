#include "server/replica/pointer_walk.hpp"

#include <algorithm>
#include <span>

namespace farheap::server {
namespace {

// Whether the object is the key's, and its value is small and in memory.
bool is_at_hand(const Object* object, std::string_view key) {
  if (object == nullptr) return false;
  const Object::Header is = object->header();
  return !is.erased && !is.spilled && is.value_bytes <= protocol::kMaxFollowedValueBytes &&
         are_same_key(object->key(is), key);
}

}  // namespace

bool PointerWalk::begin(std::string_view plan, std::size_t key_count) {
  keys_.clear();
  hashes_.clear();
  steps_.clear();
  lookups_.clear();
  return plan_.parse(plan, key_count);
}

void PointerWalk::add_key(protocol::ContainerId container, std::string_view key, std::uint64_t hash,
                          const Object* object) {
  const bool follows = plan_.keys[keys_.size()] && is_at_hand(object, key);
  keys_.push_back({container, follows ? object : nullptr});
  hashes_.push_back(hash);
}

void PointerWalk::plan_steps(HeapCopy& heap, std::string_view value, std::uint8_t from,
                             float chance) {
  const protocol::ValuePointers pointers(value, plan_.heaps);
  const protocol::FollowRule rule = plan_.rule_for(pointers.kind);
  Key& key = keys_[from];
  for (std::size_t i = 0; i < pointers.count; ++i) {
    if (key.followed == protocol::kMaxFollowedForKey ||
        steps_.size() == protocol::kMaxFollowedForRequest) {
      return;
    }
    const Step step{pointers.numbers[i], from, chance * rule.chance(i)};
    if (step.chance < protocol::FollowRule::kLeastChance) continue;
    ++key.followed;
    const std::uint64_t hash =
        protocol::key_hash(protocol::container_seed(heap.id(), key.container), step.key());
    const TableMap* tables = heap.shard(protocol::shard_of(hash, heap.shard_count())).readable();
    if (tables == nullptr || std::ranges::find(hashes_, hash) != hashes_.end()) continue;
    hashes_.push_back(hash);
    steps_.push_back(step);
    lookups_.push_back({tables->find(key.container), hash, value.size() + kCacheLineBytes});
  }
}

std::size_t PointerWalk::finish(HeapCopy& heap, protocol::ReadReplyBuilder& reply) {
  // With less room, a key may have been deferred.
  if (reply.room() < 2 * protocol::kMaxFollowedValueBytes) return 0;
  for (std::size_t i = 0; i < keys_.size(); ++i) {
    if (const Object* object = keys_[i].object)
      plan_steps(heap, object->value(object->header(), gathered_), static_cast<std::uint8_t>(i), 1);
  }
  std::size_t added = 0;
  for (std::size_t next = 0, looked_up = 0; next < steps_.size(); ++next) {
    if (next == looked_up) {
      look_up(std::span(lookups_).subspan(next), LookupFor::kReading);
      looked_up = lookups_.size();
    }
    const Step step = steps_[next];
    const Lookup& lookup = lookups_[next];
    if (lookup.table == nullptr) continue;
    const Object* object = lookup.object;
    if (object == nullptr || !are_same_key(object->key(), step.key()) ||
        lookup.table->has_had_strays())
      object = lookup.table->find_or_stray(lookup.hash, step.key());
    if (!is_at_hand(object, step.key())) continue;
    const protocol::FollowedObject found{step.from, step.number, object->checksum(),
                                         object->value(object->header(), gathered_)};
    if (!found.add_to(reply)) break;
    ++added;
    plan_steps(heap, found.value, step.from, step.chance);
  }
  return added;
}

}  // namespace farheap::server
