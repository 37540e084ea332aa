// Makes each shard's copies agree before a new owner reads from it.
//
// A crashed owner may have left a write on some members only. Every such write is in that member's
// tail. So this reads all the members' tails within one shard epoch, and starts the new stream by
// rewriting the newest state of each object named.
//
// An ousted copy cannot be fenced or levelled, yet a repair may fall back on it. Unless a
// save_notice shows that it can hold nothing unsaved, it must therefore go before the shard is
// read. A short repair is waited for, and otherwise the leader is asked to drop the copy. After a
// clean close there is nothing to level at all.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "client/replicator.hpp"
#include "client/server_links.hpp"

namespace farheap::client {

class Leveller {
 public:
  Leveller(SessionContext& context, ServerLinks& links, CoordinatorLink& coordinator,
           Replicator& replicator)
      : context_(context), links_(links), coordinator_(coordinator), replicator_(replicator) {}

  void follow_record();
  void advance();

 private:
  struct Newest {
    protocol::Version version;
    bool erased = false;
    std::string value;
  };

  struct Tail {
    protocol::ServerId server = 0;
    std::optional<std::uint64_t> cursor = 0;  // Empty once it has all been read.
    bool asked = false;
    Instant ask_at;
  };

  struct Survey {
    protocol::Epoch epoch = 0;
    std::vector<Tail> tails;
    protocol::Version saved;
    std::map<std::pair<protocol::ContainerId, std::string>, Newest> objects;
  };

  bool may_survey(protocol::ShardIndex shard) const;
  void ask_to_drop_ousted();
  /// Returns whether the shard's stream has started.
  bool pursue(protocol::ShardIndex shard, const std::shared_ptr<Survey>& survey);
  void ask(protocol::ShardIndex shard, const std::shared_ptr<Survey>& survey, Tail& tail);
  void merge(Survey& survey, const protocol::ObjectPage& page) const;
  WriteBatch rewrite(protocol::ShardIndex shard, const Survey& survey) const;

  SessionContext& context_;
  ServerLinks& links_;
  CoordinatorLink& coordinator_;
  Replicator& replicator_;
  std::optional<Instant> drop_ousted_at_;
  bool drop_pending_ = false;
  /// The shards whose streams have not started. Replies keep a replaced survey alive.
  std::map<protocol::ShardIndex, std::shared_ptr<Survey>> surveys_;
};

}  // namespace farheap::client
