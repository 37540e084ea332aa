// Lists the keys that a container has in the pool, in the order of their hashes, from any hash on.
//
// Unlike a `Scan` it saves nothing first, so it may miss new objects and list erased ones. It lists
// every object that is in the pool throughout. Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "client/heap_session.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::runtime {

class Space;

class KeyWalk {
 public:
  struct Key {
    std::uint64_t hash = 0;
    std::string_view bytes;
  };

  /// Asks for the first page.
  KeyWalk(Space& space, std::uint64_t from_hash);
  KeyWalk(Space& space, protocol::ShardIndex shard, std::uint64_t from_hash);

  bool has_more() const { return asked_.has_value(); }
  /// The next keys, which may be none, and last until the next call. Keys with one hash share a
  /// page. If it throws, it may be called again.
  std::span<const Key> next_page();
  /// Where the next page is. The hash is zero at the start of any shard.
  protocol::ShardIndex shard() const { return request_.shard; }
  std::uint64_t from_hash() const { return request_.from_hash; }
  void skip_shard() { go_on_from(std::nullopt); }

 private:
  void ask();
  void go_on_from(std::optional<std::uint64_t> next_hash);

  Space& space_;
  client::ScanRequest request_;
  std::optional<Pending<client::ScanPage>> asked_;
  client::ScanPage page_;
  std::vector<Key> keys_;
};

}  // namespace farheap::runtime
