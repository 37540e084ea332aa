// Leaves word with the servers that spares the next owner a wait: that an ousted copy holds nothing
// unsaved, or that the heap was closed with everything saved. Word that is lost costs only that
// wait.
#pragma once

#include <set>

#include "client/replicator.hpp"

namespace farheap::client {

class SaveNotifier {
 public:
  SaveNotifier(SessionContext& context, ServerLinks& links, const Replicator& replicator)
      : context_(context), links_(links), replicator_(replicator) {}

  void follow_record();
  void advance();
  /// No write may be sent after this.
  void close();

 private:
  void publish();

  SessionContext& context_;
  ServerLinks& links_;
  const Replicator& replicator_;
  /// The shards with an ousted copy that the save notice does not cover yet.
  std::set<protocol::ShardIndex> uncovered_;
};

}  // namespace farheap::client
