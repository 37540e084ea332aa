// A replica's connections, control messages and background work. requests.cpp has the requests.
#include "server/replica/replica.hpp"

#include "protocol/handed_record.hpp"
#include "protocol/owner_lifeline.hpp"
#include "server/replica/replies.hpp"

namespace farheap::server {
namespace {

constexpr Duration kWantInterval = std::chrono::milliseconds(50);
constexpr std::size_t kMaxWantsPerInterval = 256;
constexpr std::uint32_t kTurnsPerPullWhenBusy = 8;
constexpr std::size_t kHeldReplyBytes = 256;
/// Digests wait in a line of their own.
constexpr ConnectionId kCoordinators = 0;

}  // namespace

Replica::Replica(Holdings& holdings, std::size_t worker, const agents::Registry& agents,
                 Outputs& outputs, std::size_t page_bytes, const ScrubPace& scrub_pace)
    : holdings_(holdings),
      lane_(holdings.store().lane(worker)),
      budget_(holdings.store().budget()),
      counts_(holdings.counts(worker)),
      agents_(agents),
      outputs_(outputs),
      page_bytes_(page_bytes),
      writer_(holdings, worker, outputs),
      merger_(holdings, worker, outputs, upkeep_),
      filler_(holdings, outputs, merger_),
      scrubber_(holdings, worker, outputs, filler_, scrub_pace),
      read_through_(holdings, outputs, merger_),
      readers_(holdings, worker, page_bytes),
      follows_restored_heaps_(worker == 0 && holdings.archive() != nullptr) {
  if (Archive* archive = holdings.archive()) {
    checkpointer_.emplace(archive->log(), holdings, lane_, outputs, upkeep_, merger_);
  }
  if (lane_.flash() != nullptr) spiller_.emplace(holdings, worker, outputs);
  lane_.enter();
}

void Replica::on_accept(ConnectionId connection, transport::Identity identity,
                        protocol::ChannelOffer seen) {
  peers_[connection] = {.identity = std::move(identity), .seen = seen};
}

void Replica::on_close(ConnectionId connection) {
  if (filler_.on_close(connection) || releaser_.on_close(connection) ||
      comparer_.on_close(connection))
    return;
  if (read_through_.on_close(connection)) return resume_reads();
  const auto peer = peers_.extract(connection);
  if (peer.empty()) return;
  jobs_.drop(connection);
  plug_in_jobs_.drop(connection);
  pulls_.drop(connection);
  read_through_.drop(connection);
  readers_.drop(connection);
  const Owner& owner = peer.mapped().owner;
  if (!owner.heap || owner.only_reads) return;
  if (owner.heap->disconnect_owner(owner.epoch)) outputs_.report_soon();
  if (peer.mapped().told_fenced) outputs_.wake_workers();  // One may hold a greeting for this.
}

void Replica::on_host_closed(ConnectionId connection) {
  const auto found = peers_.find(connection);
  if (found == peers_.end()) return;
  const Peer& peer = found->second;
  if (!peer.lifeline || !protocol::is_lifeline_segment(peer.seen.id)) return;
  const std::shared_ptr<HeapCopy> heap = holdings_.find(peer.lifeline->heap);
  if (heap && heap->end_lifeline(peer.lifeline->owner_token)) outputs_.report_soon();
}

void Replica::on_control(const protocol::ControlMessage& message) {
  if (const auto* update = std::get_if<protocol::RecordUpdate>(&message)) {
    adopt(update->record);
  } else if (const auto* allowance = std::get_if<protocol::Allowance>(&message)) {
    holdings_.allow(*allowance);
  } else if (const auto* digest = std::get_if<protocol::WantDigest>(&message)) {
    start_digest(*digest);
  } else if (const auto* briefing = std::get_if<protocol::Briefing>(&message)) {
    comparer_.begin(*briefing);
  } else if (const auto* waiver = std::get_if<protocol::WaiveCheck>(&message)) {
    comparer_.waive(*waiver);
  } else if (const auto* want = std::get_if<protocol::WantRecord>(&message)) {
    if (const auto heap = holdings_.find(want->heap)) {
      outputs_.tell_coordinators(protocol::RecordUpdate{*heap->record()});
    }
  }
}

void Replica::tick(Instant now) {
  now_ = now;
  if (std::exchange(follows_restored_heaps_, false)) {
    releaser_.tick(now);
    for (const auto heaps = holdings_.heaps(); const auto& heap : *heaps)
      follow(heap, *heap->record());
  }
  if (checkpointer_) checkpointer_->tick(now);
  if (spiller_) spiller_->tick(now);
  filler_.tick(now);
  scrubber_.tick(now);
  releaser_.tick(now);
  comparer_.tick(now);
  read_through_.tick(now);
  readers_.tick(now);
  resume_reads();
}

bool Replica::work(bool streams_idle, bool with_jobs) {
  bool worked = false;
  const auto note = [&](bool did) {
    if (did) outputs_.serve_reads();
    worked = worked || did;
  };
  tell_deposed_owners();
  answer_held_greetings();
  note(gate_.release());
  if (streams_idle || ++turns_without_pulls_ % kTurnsPerPullWhenBusy == 0)
    note(run_job(pulls_, true));
  if (streams_idle) note(filler_.use_idle_time());
  note(upkeep_.step(lane_));
  if (checkpointer_) note(checkpointer_->step());
  if (spiller_) {
    note(spiller_->step());
    note(resume_after_flash());
  }
  lane_.quiesce();
  note(lane_.tidy([this] { outputs_.serve_reads(); }));
  if (with_jobs) note(run_job(jobs_, worked));
  if (with_jobs) note(run_job(plug_in_jobs_, worked));
  if (with_jobs) note(scrubber_.step());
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
  follow(heap, *held);
}

void Replica::follow(const std::shared_ptr<HeapCopy>& heap, const protocol::HeapRecord& record) {
  for (protocol::ShardIndex shard = 0; shard < heap->shard_count(); ++shard) {
    upkeep_.offer(heap, shard);
  }
  releaser_.follow(heap, record);
  const bool began_fills = holdings_.fills().follow(heap, record, holdings_.self());
  if (began_fills || holdings_.depositions() != depositions_seen_) outputs_.wake_workers();
}

void Replica::start_digest(const protocol::WantDigest& request) {
  const std::shared_ptr<HeapCopy> heap = holdings_.find(request.heap);
  if (!heap || request.shard >= heap->shard_count() ||
      !jobs_.add(kCoordinators, 0, make_digest_job(lane_, filler_, heap, request))) {
    outputs_.tell_coordinators(empty_digest(request));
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

void Replica::send(ConnectionId connection, ReplyFrame frame, bool skips_gate) {
  if (skips_gate || gate_.is_open() || answers_read(frame.bytes()))
    return outputs_.send_objects(connection, std::move(frame));
  Peer& peer = peers_.at(connection);
  // A server of 0.7 pairs pages with pulls by their order, so none may follow one that was dropped.
  if (gate_.spares_nodes() && peer.is_server && peer.withheld_answers == 0)
    return outputs_.send_objects(connection, std::move(frame));
  const std::size_t count = peer.has_pulled ? 1 : 0;
  peer.withheld_answers += count;
  frame.charges().push_back(budget_.charge(frame.own_bytes() + kHeldReplyBytes));
  gate_.pass([this, connection, count, frame = std::move(frame)]() mutable {
    if (const auto asker = peers_.find(connection); asker != peers_.end()) {
      asker->second.withheld_answers -= count;
      outputs_.send_objects(connection, std::move(frame));
    }
    outputs_.serve_reads();
  });
}

void Replica::reply(const Call& call, protocol::DataReply::Body body) {
  send(call.connection, encode_reply(call.id, std::move(body)), call.skips_gate);
}

void Replica::refuse(const Call& call, protocol::DataStatus status, std::string_view reason) {
  counts_.refused_requests.add(1);
  hand_over_record(call, status);
  send(call.connection, encode_refusal(call.id, status, reason), call.skips_gate);
}

void Replica::hand_over_record(const Call& call, protocol::DataStatus status) {
  using protocol::DataStatus;
  const Owner& owner = call.peer.owner;
  if (!owner.heap || (status != DataStatus::kStale && status != DataStatus::kNotServed)) return;
  const auto record = owner.heap->record();
  if (std::exchange(call.peer.handed_epoch, record->epoch) == record->epoch) return;
  // A reader writes nothing, so it does not matter which records it has seen.
  if (record->owner_epoch != owner.epoch || !(owner.only_reads || may_be_handed_over(*record)))
    return;
  send(call.connection, encode_refusal(0, DataStatus::kStale, protocol::encode(*record)));
}

void Replica::enqueue(const Call& call, std::unique_ptr<Job> job, std::size_t more_bytes,
                      bool is_plug_in) {
  JobQueue& own_jobs = is_plug_in ? plug_in_jobs_ : jobs_;
  if (!(call.peer.is_server ? pulls_ : own_jobs)
           .add(call.connection, call.frame.size() + more_bytes, std::move(job))) {
    refuse(call, protocol::DataStatus::kNoSpace, "too many long requests are waiting");
  }
}

void Replica::expel(ConnectionId connection) {
  counts_.refused_connections.add(1);
  on_close(connection);
  outputs_.close(connection);
}

// An owner that cannot hear the coordinator would otherwise go on answering from its own memory.
void Replica::tell_deposed_owners() {
  const std::uint64_t depositions = holdings_.depositions();
  if (std::exchange(depositions_seen_, depositions) == depositions) return;
  for (auto& [connection, peer] : peers_) {
    if (!peer.owner.heap || peer.owner.heap->is_owner(peer.owner.epoch)) continue;
    if (std::exchange(peer.told_fenced, true)) continue;
    send(connection, encode_refusal(0, protocol::DataStatus::kFenced));
  }
}

void Replica::answer_held_greetings() {
  std::erase_if(held_greetings_, [this](const HeldGreeting& held) {
    const auto peer = peers_.find(held.connection);
    if (peer == peers_.end()) return true;
    HeapCopy& heap = *peer->second.owner.heap;
    if (now_ >= held.until) heap.give_up_on_deposed_owner();
    if (heap.has_deposed_owner()) return false;
    welcome({held.connection, peer->second, held.id});
    return true;
  });
}

bool Replica::run_job(JobQueue& jobs, bool other_work) {
  std::optional<JobQueue::Finished> finished;
  // Flash is polled, and what it has given is freed, only between slices.
  const bool worked = jobs.step(outputs_, other_work || spiller_, finished);
  if (!finished) return worked;
  if (finished->connection != kCoordinators) {
    // Every job of an owner is a read.
    const bool is_owners = peers_.at(finished->connection).owner.heap != nullptr;
    send(finished->connection, std::move(finished->frame), is_owners);
  } else if (const auto digest = protocol::decode_control(finished->frame.bytes())) {
    outputs_.tell_coordinators(*digest);
  }
  return true;
}

}  // namespace farheap::server
