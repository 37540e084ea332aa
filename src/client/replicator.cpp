#include "client/replicator.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "client/write_frame.hpp"
#include "protocol/disk_id.hpp"
#include "protocol/seen_note.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;
using protocol::DataStatus;
using protocol::ServerId;
using protocol::ShardIndex;

constexpr std::size_t kWindowBytes = std::size_t{2} << 20;
/// An answer then waits for up to two syncs, which take 40 ms on a busy disk.
constexpr std::size_t kWindowBytesWithDisk = std::size_t{6} << 20;
/// Each frame costs a send and an answer. This holds one server's usual share of a batch.
constexpr std::size_t kFrameBytes = std::size_t{512} << 10;
constexpr std::size_t kMaxSections = 512;
/// How long a watermark waits for a write to travel with. It waits longer on a pool that is slow.
constexpr Duration kWatermarkDelay = 20ms;
constexpr Duration kLongestWatermarkDelay = 1s;
constexpr Duration kFirstBackoff = 2ms;
constexpr Duration kLongestBackoff = 100ms;

/// `batch` must not be empty.
std::vector<Run> runs_of(WriteBatch batch, Done saved) {
  std::vector<RecordRun> records = batch.take_runs();
  const auto pending = std::make_shared<PendingBatch>(
      PendingBatch{std::move(batch.on_run_saved), std::move(saved), records.size()});
  std::vector<Run> runs;
  runs.reserve(records.size());
  for (RecordRun& each : records) {
    each.is_redundant = each.is_redundant || batch.is_meant_for_lost_shards;
    runs.push_back({std::make_shared<RecordRun>(std::move(each)), pending});
  }
  return runs;
}

}  // namespace

void Replicator::write(WriteBatch batch, Done saved) {
  if (batch.empty()) {
    saved(nullptr);
    return;
  }
  ++unsaved_batches_;
  for (Run& run : runs_of(std::move(batch), std::move(saved))) {
    ShardStream& stream = streams_[run.records->shard];
    stream.append(std::move(run));
  }
}

void Replicator::level(ShardIndex shard, WriteBatch levelling) {
  idle_since_[shard] = context_.record.epoch + 1;
  if (levelling.empty()) return;
  levelling.is_meant_for_lost_shards = true;  // They are an earlier owner's writes.
  ++unsaved_batches_;
  streams_[shard].level(runs_of(
      std::move(levelling), [this](const std::exception_ptr&) { context_.routes_changed = true; }));
}

void Replicator::start(ShardIndex shard) {
  streams_[shard].start();
  plan_watermarks();
  context_.routes_changed = true;
}

protocol::Version Replicator::watermark(ShardIndex shard) const {
  if (!streams_[shard].flowing() || context_.only_reads) return {};
  return {context_.record.owner_epoch, streams_[shard].saved_number()};
}

void Replicator::follow_record() {
  streams_.resize(context_.shard_count());
  idle_since_.resize(context_.shard_count(),
                     context_.record.owner_epoch == 1 ? 1 : context_.record.epoch);
  targets_.clear();
  for (ShardIndex shard = 0; shard < streams_.size(); ++shard) {
    streams_[shard].follow(context_.record.shards[shard]);
    for (const protocol::Member& member : context_.record.shards[shard].members) {
      targets_[member.server].shards.push_back(shard);
    }
  }
  plan_watermarks();
}

void Replicator::plan_watermarks() {
  watermarks_at_ =
      std::min(watermarks_at_,
               context_.now + std::clamp(8 * round_trip_, kWatermarkDelay, kLongestWatermarkDelay));
}

void Replicator::advance() {
  if (context_.due(watermarks_at_)) {
    send_watermarks();
    context_.due(watermarks_at_);
  } else if (!idle()) {
    send_frames(false);
  }
}

void Replicator::send_watermarks() {
  watermarks_at_ = Instant::max();
  send_frames(true);
}

bool Replicator::has_room(ServerId server) const {
  const std::size_t window = protocol::has_disk(server) ? kWindowBytesWithDisk : kWindowBytes;
  return links_.ready(server) && links_.unanswered_bytes(server) < window;
}

void Replicator::send_frames(bool with_bare_watermarks) {
  for (auto& [server, target] : targets_) {
    while (has_room(server) && send_frame(server, target, with_bare_watermarks)) {
    }
    if (with_bare_watermarks && !has_room(server)) plan_watermarks();
  }
}

bool Replicator::send_one_frame() {
  auto next = targets_.upper_bound(last_target_);
  for (std::size_t tried = 0; tried < targets_.size() && !idle(); ++tried, ++next) {
    if (next == targets_.end()) next = targets_.begin();
    last_target_ = next->first;
    if (has_room(last_target_) && send_frame(last_target_, next->second, false)) return true;
  }
  return false;
}

bool Replicator::send_frame(ServerId server, Target& target, bool with_bare_watermarks) {
  std::vector<PlannedSection> plan;
  std::vector<SentSection> sent;
  std::size_t bytes = 0;
  // One run from each shard in turn, so that the oldest batch is the first to be whole.
  for (std::size_t passed = 0;
       passed < target.shards.size() && bytes < kFrameBytes && plan.size() < kMaxSections;) {
    const ShardIndex shard = target.shards[target.turn];
    target.turn = target.turn + 1 == target.shards.size() ? 0 : target.turn + 1;
    ++passed;
    ShardStream& stream = streams_[shard];
    ShardStream::Copy* copy = stream.find_copy(server);
    if (copy == nullptr || context_.disputes_loss(shard)) continue;
    const Run* run = stream.next_run(*copy);
    const protocol::Version saved = watermark(shard);
    // Even before any write, it frees what the members keep for the last owner.
    const bool is_news = copy->told_saved < saved && (saved.number > 0 || stream.levelled());
    if (run == nullptr && !(with_bare_watermarks && is_news)) continue;
    if (!context_.due(copy->resume_at)) {
      if (with_bare_watermarks) plan_watermarks();
      continue;
    }
    if (plan.empty()) {
      plan.reserve(target.shards.size());
      sent.reserve(target.shards.size());
    }
    if (run != nullptr && std::exchange(copy->is_owed_note, false)) {
      plan.push_back({{shard, stream.epoch(), saved, protocol::seen_note(stream.seen_by_all())}});
      sent.push_back({shard, copy->attempt, copy->sent, saved.number});
    }
    const auto first_number = run == nullptr ? stream.next_number() : run->first_number;
    // So a member that says OK has stored the run: it may skip only what the watermark covers.
    FARHEAP_CHECK(first_number > saved.number);
    plan.push_back(
        {{shard, stream.epoch(), saved, first_number}, run != nullptr ? run->records : nullptr});
    copy->told_saved = saved;
    if (run != nullptr) {
      ++copy->sent;
      bytes += run->records->bytes;
      passed = 0;
    }
    sent.push_back(
        {shard, copy->attempt, copy->sent, saved.number, run != nullptr ? run->last_number() : 0});
  }
  if (plan.empty()) return false;

  const std::uint64_t id = links_.next_request_id();
  const std::vector<transport::SharedBytes> frame = encode_write(id, std::move(plan));
  // The frame is kept until its answer, so that it is freed by the core that made it.
  links_.request(server, id, frame,
                 [this, server, sent = std::move(sent), kept = frame.back().owner,
                  at = context_.now](const protocol::DataReply::Body* reply) {
                   round_trip_ = context_.now - at;
                   on_written(server, sent, reply);
                 });
  return true;
}

void Replicator::on_written(ServerId server, const std::vector<SentSection>& sections,
                            const protocol::DataReply::Body* reply) {
  const auto* written = answer_in<protocol::Written>(reply);
  if (written != nullptr && written->sections.size() != sections.size()) written = nullptr;
  if (written != nullptr) credit_.on_balance(server, written->balance);

  for (std::size_t index = 0; index < sections.size(); ++index) {
    const SentSection& section = sections[index];
    ShardStream::Copy* copy = streams_[section.shard].find_copy(server);
    if (copy == nullptr || copy->attempt != section.attempt) continue;
    const DataStatus status =
        written == nullptr ? DataStatus::kBadRequest : written->sections[index];
    if (status == DataStatus::kOk || status == DataStatus::kHeld || status == DataStatus::kKept) {
      streams_[section.shard].note_answer(*copy, status, section.position, section.last_number);
      copy->knows_saved = std::max(copy->knows_saved, section.watermark);
      copy->backoff = {};
      if (section.last_number != 0) copy->setbacks = 0;
      report_saved(section.shard);
    } else {
      on_refused(section.shard, *copy, status);
    }
  }
}

void Replicator::on_refused(ShardIndex shard, ShardStream::Copy& copy, DataStatus status) {
  context_.heed(status);
  if (status == DataStatus::kBehind) links_.note_behind(copy.server);
  if (status == DataStatus::kNoSpace) credit_.on_no_space(copy.server, shard);
  streams_[shard].rewind(copy);
  copy.backoff = std::clamp(2 * copy.backoff, kFirstBackoff, kLongestBackoff);
  copy.resume_at = context_.now + copy.backoff;
  if (streams_[shard].has_unsaved()) ++copy.setbacks;
  plan_watermarks();
}

void Replicator::report_saved(ShardIndex shard) {
  streams_[shard].take_saved(just_saved_);
  if (!just_saved_.empty()) idle_since_[shard] = context_.record.epoch + 1;
  for (Run& run : just_saved_) {
    if (context_.record.shards[shard].lost && !run.records->is_redundant) {
      ++context_.runs_to_lost_shards;
    }
    credit_.settle(shard, run.records->charged_bytes);
    plan_watermarks();
    if (run.awaits_watermark) watermarks_at_ = context_.now;
    if (run.awaits_watermark || unreported_.contains(shard)) {
      unreported_[shard].push_back(std::move(run));
    } else {
      report(run);
    }
  }
  just_saved_.clear();
  const auto waiting = unreported_.find(shard);
  if (waiting == unreported_.end()) return;
  for (std::deque<Run>& runs = waiting->second; !runs.empty(); runs.pop_front()) {
    const Run& run = runs.front();
    if (run.awaits_watermark && !streams_[shard].members_know_saved(run.last_number())) return;
    report(run);
  }
  unreported_.erase(waiting);
}

void Replicator::report(const Run& run) {
  if (run.batch->on_run_saved) run.batch->on_run_saved(run.records->shard);
  if (--run.batch->unsaved_runs > 0) return;
  --unsaved_batches_;
  std::exchange(run.batch->saved, nullptr)(nullptr);
}

void Replicator::fail_all(const std::exception_ptr& error) {
  unsaved_batches_ = 0;
  const auto fail = [&](const Run& run) {
    if (run.batch->saved) std::exchange(run.batch->saved, nullptr)(error);
  };
  for (const auto& [shard, runs] : std::exchange(unreported_, {}))
    std::ranges::for_each(runs, fail);
  for (ShardStream& stream : streams_) std::ranges::for_each(stream.take_all(), fail);
}

}  // namespace farheap::client
