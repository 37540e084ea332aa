// Follows the pointers in the values that one datagram read has found, and adds what they lead to.
//
// It adds only what a plain read of the same key, in the same request, would have been given at
// once. A pointer to anything else ends its path: another server's shard, an object that is absent
// or damaged, or one that is on flash. Paths advance together, so their cache misses overlap.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/following.hpp"
#include "server/replica/holdings.hpp"
#include "server/store/lookup.hpp"

namespace farheap::server {

class PointerWalk {
 public:
  /// Starts a request's walk, given what follows its keys. False if that is no plan.
  bool begin(std::string_view plan, std::size_t key_count);
  /// For each of the request's keys, in order. `object` is null, or the key's, or a stray.
  void add_key(protocol::ContainerId container, std::string_view key, std::uint64_t hash,
               const Object* object);
  /// For a reply that has all of its items. Returns how many objects it has added.
  std::size_t finish(HeapCopy& heap, protocol::ReadReplyBuilder& reply);

 private:
  struct Key {
    protocol::ContainerId container;
    /// Null unless its pointers are to be followed.
    const Object* object;
    std::size_t followed = 0;
  };
  struct Step {
    std::string_view key() const { return {reinterpret_cast<const char*>(&number), sizeof number}; }

    std::uint64_t number;
    std::uint8_t from;
    float chance;
  };

  void plan_steps(HeapCopy& heap, std::string_view value, std::uint8_t from, float chance);

  protocol::FollowPlan plan_;
  std::vector<Key> keys_;
  /// Of the keys and the steps, so that no object is sent twice and a cycle ends.
  std::vector<std::uint64_t> hashes_;
  std::vector<Step> steps_;
  std::vector<Lookup> lookups_;  // One for each.
  std::string gathered_;
};

}  // namespace farheap::server
