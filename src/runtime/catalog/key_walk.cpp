#include "runtime/catalog/key_walk.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/traces.hpp"

namespace farheap::runtime {

// Each shard holds one range of hashes, and their order is that of the shards.
KeyWalk::KeyWalk(Space& space, std::uint64_t from_hash)
    : KeyWalk(space, space.heap().shard_of(from_hash), from_hash) {}

KeyWalk::KeyWalk(Space& space, protocol::ShardIndex shard, std::uint64_t from_hash)
    : space_(space),
      request_{.container = space.id(), .shard = shard, .from_hash = from_hash, .keys_only = true} {
  ask();
}

void KeyWalk::ask() { space_.heap().session().scan(request_, asked_.emplace().callback()); }

void KeyWalk::go_on_from(std::optional<std::uint64_t> next_hash) {
  request_.from_hash = next_hash.value_or(0);
  if (!next_hash) ++request_.shard;
  request_.shard < space_.heap().shard_count() ? ask() : asked_.reset();
}

std::span<const KeyWalk::Key> KeyWalk::next_page() {
  FARHEAP_CHECK(asked_.has_value());
  space_.check_open();
  try {
    const TracedWait traced(space_, 1);
    page_ = asked_->take();
  } catch (...) {
    ask();
    throw;
  }
  go_on_from(page_.next_hash);
  keys_.clear();
  for (const client::ScannedObject& object : page_.objects) {
    keys_.push_back({space_.hash(object.key), object.key});
  }
  std::ranges::sort(keys_, {}, &Key::hash);
  return keys_;
}

}  // namespace farheap::runtime
