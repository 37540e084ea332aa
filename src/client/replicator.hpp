// Sends every shard's stream to its members, and reports each batch once all of it is saved.
//
// One frame carries runs of many shards. Each server has a window of its own, so a slow one holds
// back only the saves that need it. Frames refer to their records, and keep them alive.
#pragma once

#include <deque>
#include <exception>
#include <map>
#include <vector>

#include "client/credit_book.hpp"
#include "client/server_links.hpp"
#include "client/shard_stream.hpp"
#include "client/write_batch.hpp"

namespace farheap::client {

class Replicator {
 public:
  Replicator(SessionContext& context, ServerLinks& links, CreditBook& credit)
      : context_(context), links_(links), credit_(credit) {}

  void write(WriteBatch batch, Done saved);
  void level(protocol::ShardIndex shard, WriteBatch levelling);
  /// Lets the shard's other writes go.
  void start(protocol::ShardIndex shard);
  void note_uneven(protocol::ShardIndex shard) { streams_[shard].note_uneven(); }

  const ShardStream& stream(protocol::ShardIndex shard) const { return streams_[shard]; }
  bool idle() const { return unsaved_batches_ == 0; }
  /// The first of the record's epochs since the shard was last levelled or saved to.
  protocol::Epoch idle_since(protocol::ShardIndex shard) const { return idle_since_[shard]; }
  /// All up to this version are saved. It stays out of this owner's epoch until the shard is level:
  /// the tails that it would trim are the only evidence of what a crashed owner left uneven.
  protocol::Version watermark(protocol::ShardIndex shard) const;

  void follow_record();
  void advance();
  /// A small part of what `advance` would do. False if there was no frame to send.
  bool send_one_frame();
  /// Tells the members what is saved now, rather than shortly.
  void send_watermarks();
  void fail_all(const std::exception_ptr& error);

 private:
  struct SentSection {
    protocol::ShardIndex shard = 0;
    std::uint64_t attempt = 0;
    std::uint64_t position = 0;  // What the member will have acknowledged.
    std::uint64_t watermark = 0;
    std::uint64_t last_number = 0;  // Zero if it has no records.
  };

  struct Target {
    std::vector<protocol::ShardIndex> shards;
    std::size_t turn = 0;  // The shard that the next frame starts with.
  };

  bool has_room(protocol::ServerId server) const;
  void send_frames(bool with_bare_watermarks);
  bool send_frame(protocol::ServerId server, Target& target, bool with_bare_watermarks);
  void on_written(protocol::ServerId server, const std::vector<SentSection>& sections,
                  const protocol::DataReply::Body* reply);
  void on_refused(protocol::ShardIndex shard, ShardStream::Copy& copy, protocol::DataStatus status);
  void report_saved(protocol::ShardIndex shard);
  void report(const Run& run);
  void plan_watermarks();

  SessionContext& context_;
  ServerLinks& links_;
  CreditBook& credit_;
  std::vector<ShardStream> streams_;
  std::vector<protocol::Epoch> idle_since_;
  std::map<protocol::ServerId, Target> targets_;
  protocol::ServerId last_target_ = 0;
  std::size_t unsaved_batches_ = 0;
  Duration round_trip_{};  // Of the last frame answered.
  Instant watermarks_at_ = Instant::max();
  /// Each shard's saved runs, from the first that awaits its watermark.
  std::map<protocol::ShardIndex, std::deque<Run>> unreported_;
  std::vector<Run> just_saved_;  // Kept for its capacity.
};

}  // namespace farheap::client
