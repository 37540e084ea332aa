// Makes each shard's copies agree before a new owner reads from it.
//
// A crashed owner may have left a write on some members only. Every such write is in that member's
// tail. So this reads all the members' tails within one shard epoch, and starts the new stream by
// rewriting the newest state of each object named. One that is only there corrupt gets the state
// that another member has. If none has it sound, no copy is set aside, and the repair is awaited.
//
// An ousted copy cannot be fenced or levelled, yet a repair may fall back on it. Unless a save
// notice shows that it can hold nothing unsaved, the members are first levelled without it, and the
// leader then sets it aside to take back whatever they lacked. That changes the shard's epoch, and
// levelling starts over. After a clean close there is nothing to level at all.
//
// A tail can be older than writes that were saved on other servers, and a rewrite would put it
// above those. So only writes that some member has in view (`protocol::ReadTail`) are rewritten.
// For any other, this waits until a member is complete.
//
// Tails can outgrow the program's memory. So they are read from one server at a time, and only a
// few MiB of values are kept. The pages that have the others are read again, a few at a time.
//
// A lost shard has no watermark to go back to. If its copies return, the repair makes the members
// equal, and nothing is read until it has ended. It passes on all that the first member holds, so a
// write that is out of view can be left there.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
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
  /// A page of a tail: its server and cursor.
  using PageName = std::pair<protocol::ServerId, std::uint64_t>;

  struct Newest {
    protocol::Version version;
    bool erased = false;
    std::string value;
    std::optional<PageName> left_in;  // Where the value is, unless it was kept.
    bool is_on_first_member = false;
  };

  struct Page {
    std::size_t bytes = 0;
    std::size_t wanted = 0;  // The objects that are still to be rewritten from it.
    bool asked = false;
  };

  struct Tail {
    protocol::ServerId server = 0;
    std::optional<std::uint64_t> cursor = 0;  // Empty once it has all been read.
    bool asked = false;
    Instant ask_at;
  };

  using Name = std::pair<protocol::ContainerId, std::string>;

  /// An object that is corrupt in some member's tail.
  struct Doubt {
    protocol::Version version;
    std::set<protocol::ServerId> corrupt_at;
    bool asked = false;
    Instant ask_at;
  };

  struct Survey {
    protocol::Epoch epoch = 0;
    /// It began while an ousted copy could hold unsaved writes, and so cannot start the stream.
    bool provisional = false;
    bool has_complete_member = false;
    protocol::Epoch first_owner_in_view = UINT64_MAX;
    bool has_old_server = false;                // A member does not say what it has in view.
    std::set<protocol::ServerId> wary_servers;  // They have refused a page as out of view.
    bool sifted = false;  // Of `objects`, only those that were left in `pages` remain.
    bool rewritten = false;
    bool outdated = false;  // A page no longer has what it had.
    /// Of the pages that are being read again, or whose rewrites may be unsaved.
    std::size_t busy_bytes = 0;
    std::map<PageName, Page> pages;
    std::vector<Tail> tails;
    protocol::Version saved;
    std::map<Name, Newest> objects;
    std::map<Name, Doubt> doubts;
  };

  std::shared_ptr<Survey> begin_survey(protocol::ShardIndex shard) const;
  bool has_doubtful_copy(protocol::ShardIndex shard) const;
  bool must_set_aside(protocol::ShardIndex shard) const;
  void ask_to_set_aside();
  /// Returns whether the shard's stream has started.
  bool pursue(protocol::ShardIndex shard, std::shared_ptr<Survey>& survey);
  void ask(protocol::ShardIndex shard, const std::shared_ptr<Survey>& survey, Tail& tail);
  static protocol::ReadTail request_for(protocol::ShardIndex shard, const Survey& survey,
                                        PageName page);
  bool is_turn_of(protocol::ServerId server) const;
  void merge(Survey& survey, PageName source, const protocol::ObjectPage& page);
  /// Returns whether none is left.
  bool settle_doubts(protocol::ShardIndex shard, const std::shared_ptr<Survey>& survey);
  void hear(Survey& survey, const Name& name, protocol::ServerId server,
            const protocol::ReadResult* result) const;
  bool is_outdated(protocol::ShardIndex shard, const Survey& survey) const;
  /// Returns false if the repair could leave the members unequal in one of them.
  bool leave_out_writes_out_of_view(protocol::ShardIndex shard, Survey& survey) const;
  /// Returns the rewrite of the objects whose values were kept.
  WriteBatch sift(protocol::ShardIndex shard, Survey& survey) const;
  bool can_save(const Survey& survey) const;
  /// Returns whether all of them are saved.
  bool rewrite_the_rest(protocol::ShardIndex shard, const std::shared_ptr<Survey>& survey);
  void rewrite_page(protocol::ShardIndex shard, Survey& survey, PageName name,
                    const protocol::ObjectPage* page);

  SessionContext& context_;
  ServerLinks& links_;
  CoordinatorLink& coordinator_;
  Replicator& replicator_;
  Instant set_aside_at_;  // The maximum while an answer is awaited.
  std::map<protocol::ServerId, std::size_t> tails_owed_;
  std::size_t kept_bytes_ = 0;
  std::size_t busy_bytes_ = 0;
  /// The shards whose streams have not started. Replies keep a replaced survey alive.
  std::map<protocol::ShardIndex, std::shared_ptr<Survey>> surveys_;
};

}  // namespace farheap::client
