// Keeps a takeover that its asker has given up from fencing the owner.
//
// A takeover is drafted only once etcd is seen to work. If its asker then hangs up before the
// record is published, a later record gives the heap back, and nobody sees the first.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "coordinator/pool.hpp"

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
  struct Takeover {
    std::uint64_t token = 0;
    std::set<LinkId> links;  // On which it has been asked for.
    // Of the owner that it deposes.
    Epoch owner_epoch = 0;
    std::uint64_t owner_token = 0;
    std::string owner_label;
  };

  void take_back(HeapId id, const Takeover& takeover);

  Pool& pool_;
  std::map<LinkId, int> awaiting_store_;
  std::map<HeapId, Takeover> granted_;
};

}  // namespace farheap::coordinator
