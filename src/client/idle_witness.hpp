// Tells the leader in which epochs this owner has saved nothing to a shard. A copy that was ousted
// before them has then missed no write, and stays whole even if the members die. Only the owner
// can know that, since a write is saved when it says so.
#pragma once

#include <utility>
#include <vector>

#include "client/coordinator_link.hpp"
#include "client/replicator.hpp"

namespace farheap::client {

class IdleWitness {
 public:
  IdleWitness(SessionContext& context, CoordinatorLink& coordinator, const Replicator& replicator)
      : context_(context), coordinator_(coordinator), replicator_(replicator) {}

  void follow_record();
  void advance();

 private:
  SessionContext& context_;
  CoordinatorLink& coordinator_;
  const Replicator& replicator_;
  /// Each shard's epoch in the last record, and its members' IDs in one word.
  std::vector<std::pair<protocol::Epoch, protocol::ServerId>> last_seen_;
  std::vector<protocol::IdleEpochs> untold_;
  Instant tell_at_;  // The maximum while an answer is awaited.
};

}  // namespace farheap::client
