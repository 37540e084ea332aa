#include "server/replica/snapshot_readers.hpp"

#include <utility>

#include "protocol/tally.hpp"
#include "server/replica/replies.hpp"

namespace farheap::server {
namespace {

using protocol::DataStatus;

constexpr Duration kTimeBetweenReaderLooks = std::chrono::milliseconds(2);

/// A read that has come some way is answered, and the next one meets what stopped it.
std::optional<std::string> refusal_of_snapshot_read(std::uint64_t id, SnapshotRead outcome,
                                                    bool is_at_start) {
  if (outcome == SnapshotRead::kGone) return encode_refusal(id, DataStatus::kStale);
  if (outcome == SnapshotRead::kNoRoom)
    return encode_refusal(id, DataStatus::kStale, protocol::kNoRoomForSnapshot);
  if (outcome == SnapshotRead::kBlocked && is_at_start) return encode_corrupt_key_refusal(id);
  if (outcome == SnapshotRead::kUnsavedAndCorrupt && is_at_start)
    return encode_refusal(id, DataStatus::kNotServed, protocol::kUnsavedAndCorrupt);
  return std::nullopt;
}

class SnapshotJob final : public Job {
 public:
  SnapshotJob(Lane& lane, std::uint64_t id, std::shared_ptr<HeapCopy> heap, SnapshotId snapshot,
              const protocol::Scan& request, std::size_t page_bytes)
      : Job(heap->store().budget()),
        lane_(lane),
        id_(id),
        heap_(std::move(heap)),
        snapshot_(snapshot),
        request_(request),
        page_bytes_(page_bytes) {}

  std::optional<ReplyFrame> step() override {
    if (!may_use(PageEncoder::memory_for(page_bytes_)))
      return encode_refusal(id_, DataStatus::kNoSpace);
    bool is_cut_short = false;
    const auto ends_before = [&](const HashedObject& found) {
      return is_cut_short = ends_page_before(request_, found.hash, *found.object);
    };
    const auto add = [this](const Object& object) {
      page_.add_scanned(object, request_.keys_only);
      return !page_.holds(page_bytes_);
    };
    const SnapshotRead outcome = heap_->shard(request_.shard)
                                     .read_snapshot(lane_, snapshot_, request_.container, cursor_,
                                                    {ends_before, add, !request_.keys_only});
    if (auto refusal = refusal_of_snapshot_read(id_, outcome, cursor_ == request_.from_hash))
      return *std::move(refusal);
    if (outcome == SnapshotRead::kOk && cursor_ && !is_cut_short && !page_.holds(page_bytes_))
      return std::nullopt;
    return page_.finish(cursor_);
  }

 private:
  Lane& lane_;
  std::uint64_t id_;
  std::shared_ptr<HeapCopy> heap_;
  SnapshotId snapshot_;
  protocol::Scan request_;
  std::size_t page_bytes_;
  std::optional<std::uint64_t> cursor_ = request_.from_hash;
  PageEncoder page_ = PageEncoder::scan_result(heap_->store().pages(), id_);
};

class TallyJob final : public Job {
 public:
  TallyJob(Lane& lane, std::uint64_t id, std::shared_ptr<HeapCopy> heap, SnapshotId snapshot,
           const protocol::CallAgent& call, protocol::TallyFilter filter)
      : Job(heap->store().budget()),
        lane_(lane),
        id_(id),
        heap_(std::move(heap)),
        snapshot_(snapshot),
        stretch_{call.shard, call.container, call.from_hash},
        filter_(std::move(filter)) {}

  std::optional<ReplyFrame> step() override {
    const auto ends_before = [](const HashedObject& /*found*/) { return false; };
    const auto add = [this](const Object& object) {
      tally_.add(filter_, object.key(), object.value_bytes());
      return true;
    };
    const SnapshotRead outcome = heap_->shard(stretch_.shard)
                                     .read_snapshot(lane_, snapshot_, stretch_.container, cursor_,
                                                    {ends_before, add, false});
    if (auto refusal = refusal_of_snapshot_read(id_, outcome, cursor_ == stretch_.from_hash))
      return *std::move(refusal);
    if (outcome == SnapshotRead::kOk && cursor_ && ++steps_ < kMostSteps) return std::nullopt;
    const std::string result = protocol::encode(tally_);
    return encode_reply(id_, protocol::AgentResult{result, cursor_});
  }

 private:
  /// So that a large shard still answers well within the reader's timeout.
  static constexpr std::size_t kMostSteps = 256;

  Lane& lane_;
  std::uint64_t id_;
  std::shared_ptr<HeapCopy> heap_;
  SnapshotId snapshot_;
  protocol::Scan stretch_;
  protocol::TallyFilter filter_;
  std::optional<std::uint64_t> cursor_ = stretch_.from_hash;
  protocol::Tally tally_;
  std::size_t steps_ = 0;
};

/// Empty unless the call is a sound request for a tally.
std::optional<protocol::TallyFilter> tally_filter_of(const protocol::CallAgent& call) {
  if (call.agent != protocol::kTallyAgent || !call.keys.empty() ||
      call.arguments.size() > protocol::kMaxKeyBytes) {
    return std::nullopt;
  }
  return protocol::decode<protocol::TallyFilter>(call.arguments);
}

}  // namespace

DataStatus SnapshotReaders::greet(ConnectionId connection, const transport::Identity& identity,
                                  protocol::HeapId heap) {
  std::shared_ptr<HeapCopy> found = holdings_.find(heap);
  if (!found) return DataStatus::kBehind;
  if (!identity.may_act_for(found->tenant())) return DataStatus::kDenied;
  readers_[connection] = {.heap = std::move(found), .heard_at = now_};
  return DataStatus::kOk;
}

SnapshotReaders::Answer SnapshotReaders::serve(ConnectionId connection,
                                               const protocol::DataRequest& request) {
  Reader& reader = readers_.at(connection);
  reader.heard_at = now_;
  const auto& [id, body] = request;
  const std::uint32_t shard_count = reader.heap->shard_count();
  const auto* scan = std::get_if<protocol::Scan>(&body);
  const auto* release = std::get_if<protocol::ReleaseShard>(&body);
  if (scan != nullptr && scan->shard < shard_count) {
    if (reader.lacked_room)
      return encode_refusal(id, DataStatus::kStale, protocol::kNoRoomForSnapshot);
    reader.heap->count_page();
    return std::make_unique<SnapshotJob>(lane_, id, reader.heap, reader.snapshot, *scan,
                                         page_bytes_);
  }
  const auto* call = std::get_if<protocol::CallAgent>(&body);
  if (auto filter =
          call != nullptr && call->shard < shard_count ? tally_filter_of(*call) : std::nullopt) {
    if (reader.lacked_room)
      return encode_refusal(id, DataStatus::kStale, protocol::kNoRoomForSnapshot);
    return std::make_unique<TallyJob>(lane_, id, reader.heap, reader.snapshot, *call,
                                      *std::move(filter));
  }
  if (std::holds_alternative<protocol::Freeze>(body)) return encode_reply(id, freeze(reader));
  if (release != nullptr && release->shard < shard_count) {
    reader.heap->shard(release->shard).end_snapshot(lane_, reader.snapshot);
  } else if (std::holds_alternative<protocol::Thaw>(body)) {
    if (!thaw(reader)) return encode_refusal(id, DataStatus::kStale);
  } else if (!std::holds_alternative<protocol::Ping>(body)) {
    return encode_refusal(id, DataStatus::kBadRequest);
  }
  return encode_reply(id, protocol::Acknowledged{});
}

void SnapshotReaders::drop(ConnectionId connection) {
  if (const auto gone = readers_.extract(connection)) end(gone.mapped());
}

void SnapshotReaders::tick(Instant now) {
  now_ = now;
  if (readers_.empty() || now < next_look_) return;
  next_look_ = now + kTimeBetweenReaderLooks;
  for (auto& [connection, reader] : readers_) {
    if (reader.snapshot == 0) continue;
    reader.lacked_room = holdings_.ledger().needs_lent_room() &&
                         holdings_.store().borrowers().largest() == reader.snapshot;
    const bool holds_up_owner = now - reader.frozen_at.value_or(now) >= protocol::kLongestFreeze &&
                                reader.heap->report().owner_connected;
    if (reader.lacked_room || now - reader.heard_at >= protocol::kLongestReaderSilence ||
        holds_up_owner) {
      end(reader);
    }
  }
}

protocol::Frozen SnapshotReaders::freeze(Reader& reader) {
  end(reader);
  reader.snapshot = last_id_ += holdings_.worker_count();
  reader.frozen_at = now_;
  reader.lacked_room = false;
  protocol::Frozen frozen;
  for (protocol::ShardIndex shard = 0; shard < reader.heap->shard_count(); ++shard)
    frozen.shard_epochs.push_back(reader.heap->shard(shard).freeze(reader.snapshot));
  return frozen;
}

bool SnapshotReaders::thaw(Reader& reader) {
  for (protocol::ShardIndex shard = 0; shard < reader.heap->shard_count(); ++shard)
    reader.heap->shard(shard).thaw(reader.snapshot);
  reader.frozen_at.reset();
  return reader.snapshot != 0;
}

void SnapshotReaders::end(Reader& reader) {
  const SnapshotId snapshot = std::exchange(reader.snapshot, 0);
  for (protocol::ShardIndex shard = 0; snapshot != 0 && shard < reader.heap->shard_count(); ++shard)
    reader.heap->shard(shard).end_snapshot(lane_, snapshot);
  reader.frozen_at.reset();
}

}  // namespace farheap::server
