// A replica's connections, control messages and background work. requests.cpp has the requests.
#include "server/replica/replica.hpp"

#include "server/replica/replies.hpp"

namespace farheap::server {
namespace {

constexpr Duration kWantInterval = std::chrono::milliseconds(50);
constexpr std::size_t kMaxWantsPerInterval = 256;
constexpr std::uint32_t kTurnsPerPullWhenBusy = 8;
/// Digests wait in a line of their own.
constexpr ConnectionId kCoordinators = 0;

}  // namespace

Replica::Replica(Holdings& holdings, std::size_t worker, const agents::Registry& agents,
                 Outputs& outputs, std::size_t page_bytes)
    : holdings_(holdings),
      lane_(holdings.store().lane(worker)),
      budget_(holdings.store().budget()),
      counts_(holdings.counts(worker)),
      agents_(agents),
      outputs_(outputs),
      page_bytes_(page_bytes),
      writer_(holdings, worker, outputs),
      filler_(holdings, worker, outputs) {
  lane_.enter();
}

void Replica::on_accept(ConnectionId connection, transport::Identity identity) {
  peers_[connection] = {.identity = std::move(identity)};
}

void Replica::on_close(ConnectionId connection) {
  if (filler_.on_close(connection)) return;
  const auto peer = peers_.extract(connection);
  if (peer.empty()) return;
  jobs_.drop(connection);
  pulls_.drop(connection);
  const Owner& owner = peer.mapped().owner;
  if (owner.heap && owner.heap->disconnect_owner(owner.epoch)) outputs_.report_soon();
}

void Replica::on_control(const protocol::ControlMessage& message) {
  if (const auto* update = std::get_if<protocol::RecordUpdate>(&message)) {
    adopt(update->record);
  } else if (const auto* allowance = std::get_if<protocol::Allowance>(&message)) {
    holdings_.ledger().allow(*allowance);
  } else if (const auto* digest = std::get_if<protocol::WantDigest>(&message)) {
    start_digest(*digest);
  } else if (const auto* want = std::get_if<protocol::WantRecord>(&message)) {
    if (const auto heap = holdings_.find(want->heap)) {
      outputs_.tell_coordinators(protocol::RecordUpdate{*heap->record()});
    }
  }
}

void Replica::tick(Instant now) {
  now_ = now;
  filler_.tick(now);
}

bool Replica::work(bool streams_idle, bool with_jobs) {
  bool worked = false;
  const auto note = [&](bool did) {
    if (did) outputs_.serve_reads();
    worked = worked || did;
  };
  if (streams_idle || ++turns_without_pulls_ % kTurnsPerPullWhenBusy == 0)
    note(run_job(pulls_, true));
  if (streams_idle) note(filler_.use_idle_time());
  note(forget_tombstones());
  lane_.quiesce();
  note(lane_.tidy([this] { outputs_.serve_reads(); }));
  if (with_jobs) note(run_job(jobs_, worked));
  return worked;
}

void Replica::adopt(const protocol::HeapRecord& record) {
  const std::shared_ptr<HeapCopy> heap = holdings_.offer(lane_, record);
  if (!heap) return;
  const auto held = heap->record();
  if (held->epoch != record.epoch || held->id != record.id) {
    outputs_.tell_coordinators(protocol::RecordUpdate{*held});
    return;
  }
  for (protocol::ShardIndex shard = 0; shard < heap->shard_count(); ++shard) {
    claim_forgetting(heap, shard);
  }
  if (holdings_.fills().follow(heap, *held, holdings_.self())) outputs_.wake_workers();
}

void Replica::start_digest(const protocol::WantDigest& request) {
  const std::shared_ptr<HeapCopy> heap = holdings_.find(request.heap);
  if (!heap || request.shard >= heap->shard_count() ||
      !jobs_.add(kCoordinators, 0, make_digest_job(heap, request.shard))) {
    outputs_.tell_coordinators(protocol::Digest{.heap = request.heap, .shard = request.shard});
  }
}

void Replica::want_record(protocol::HeapId heap) {
  if (now_ - wanted_since_ >= kWantInterval) {
    wanted_lately_.clear();
    wanted_since_ = now_;
  }
  if (wanted_lately_.size() < kMaxWantsPerInterval && wanted_lately_.insert(heap).second) {
    outputs_.tell_coordinators(protocol::WantRecord{heap});
  }
}

void Replica::reply(const Call& call, protocol::DataReply::Body body) {
  outputs_.send(call.connection, encode_reply(call.id, std::move(body)));
}

void Replica::refuse(const Call& call, protocol::DataStatus status, std::string_view reason) {
  counts_.refused_requests.add(1);
  outputs_.send(call.connection, encode_refusal(call.id, status, reason));
}

void Replica::enqueue(const Call& call, std::unique_ptr<Job> job, std::size_t more_bytes) {
  if (!(call.peer.is_server ? pulls_ : jobs_)
           .add(call.connection, call.bytes + more_bytes, std::move(job))) {
    refuse(call, protocol::DataStatus::kNoSpace, "too many long requests are waiting");
  }
}

void Replica::expel(ConnectionId connection) {
  counts_.refused_connections.add(1);
  on_close(connection);
  outputs_.close(connection);
}

void Replica::claim_forgetting(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard) {
  if (heap->shard(shard).claim_forgetting()) forgetting_.push_back({heap, shard});
}

bool Replica::forget_tombstones() {
  if (forgetting_.empty()) return false;
  ShardName next = std::move(forgetting_.front());
  forgetting_.pop_front();
  const auto [more, freed_bytes] = next.heap->shard(next.shard).forget_some(lane_);
  if (freed_bytes != 0) next.heap->book_change(-static_cast<std::int64_t>(freed_bytes));
  if (more) forgetting_.push_back(std::move(next));
  return true;
}

bool Replica::run_job(JobQueue& jobs, bool other_work) {
  std::optional<JobQueue::Finished> finished;
  const bool worked = jobs.step(outputs_, other_work, finished);
  if (!finished) return worked;
  if (finished->connection != kCoordinators) {
    outputs_.send_objects(finished->connection, std::move(finished->frame));
  } else if (const auto digest = protocol::decode<protocol::Digest>(finished->frame.bytes())) {
    outputs_.tell_coordinators(*digest);
  }
  return true;
}

}  // namespace farheap::server
