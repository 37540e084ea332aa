// Keeps a takeover that its asker has given up from fencing the owner.
//
// A takeover is drafted only once etcd is seen to work. If its asker then hangs up before the
// record is published, a later record gives the heap back, and nobody sees the first. So does
// the next leader, if the witnesses show that the record was never published.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

class Takeovers {
 public:
  explicit Takeovers(Pool& pool) : pool_(pool) {}

  /// Runs `go_on` after a write, unless the link has closed by then.
  void when_store_works(LinkId link, std::function<void()> go_on);
  /// For each takeover that is granted, and each repeat of it, before the record changes.
  void note_request(const Heap& heap, std::uint64_t token, LinkId link);
  void link_closed(LinkId link);

 private:
  Pool& pool_;
  std::map<LinkId, int> awaiting_store_;
  std::map<HeapId, std::set<LinkId>> askers_;
};

/// For a roll that is about to be stored.
void attach_unpublished_takeovers(Pool& pool, protocol::Roll& roll);
/// For a new leader that has found the roll in etcd, and knows that it was never published.
void take_back_takeovers(Pool& pool, const protocol::Roll& roll);

}  // namespace farheap::coordinator
