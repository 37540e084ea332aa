// Writes the records that empty a container, one in each shard's stream.
//
// A drop names the last write before it, so it waits until every stream has its numbers.
#pragma once

#include <vector>

#include "client/replicator.hpp"

namespace farheap::client {

class Dropper {
 public:
  Dropper(SessionContext& context, Replicator& replicator)
      : context_(context), replicator_(replicator) {}

  void drop(protocol::ContainerId container, Done saved);
  void advance();
  void fail_all(const std::exception_ptr& error);

 private:
  struct Waiting {
    protocol::ContainerId container;
    Done saved;
  };

  SessionContext& context_;
  Replicator& replicator_;
  std::vector<Waiting> waiting_;
};

}  // namespace farheap::client
