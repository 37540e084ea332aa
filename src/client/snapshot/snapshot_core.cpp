// How a snapshot is taken. snapshot_reads.cpp reads it.
#include "client/snapshot/snapshot_core.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/units.hpp"
#include "protocol/safety_rules.hpp"
#include "protocol/unfinished_name.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;
using protocol::ServerId;
using protocol::ShardIndex;

constexpr Duration kLongestSnapshotStage = 2s;
constexpr Duration kFirstSnapshotPause = 100ms;
constexpr Duration kLongestSnapshotPause = 1s;
constexpr Duration kNamingPause = 50ms;
constexpr int kAttemptsForEveryCopy = 3;

}  // namespace

SnapshotCore::SnapshotCore(SessionIo& io, SnapshotOptions options, Instant now, Done taken)
    : context_(io, options.timeout),
      coordinator_(context_, std::move(options.coordinators), [](const protocol::HeapRecord&) {}),
      wanted_(std::move(options.heap)),
      accepts_lost_shards_(options.accepts_lost_shards),
      waiter_(std::move(taken)) {
  context_.now = now;
  context_.record.name = wanted_.name;
  deadline_ = context_.deadline();
  find_heap();
}

void SnapshotCore::find_heap() {
  coordinator_.insist(wanted_, [this](const auto& reply) { on_found(reply); });
}

void SnapshotCore::on_found(const protocol::HeapReply& reply) {
  if (reply.verdict == protocol::Verdict::kInUse)
    return context_.fail(make_error<InvalidArgument>(reply.message));
  if (reply.verdict != protocol::Verdict::kOk) return context_.fail(error_in(reply));
  if (!reply.record) return find_heap();
  const bool has_same_losses = std::ranges::equal(record_.shards, reply.record->shards, {},
                                                  &protocol::Shard::lost, &protocol::Shard::lost);
  record_ = *reply.record;
  wanted_ = {.name = record_.name, .heap = record_.heap};
  const auto lost = std::ranges::count_if(record_.shards, &protocol::Shard::lost);
  if (loss_ && (!has_same_losses || record_.owner_epoch != closed_by_)) return context_.fail(loss_);
  if (lost > 0 && !accepts_lost_shards_) {
    return context_.fail(make_error<DataLost>(
        fmt::format("every copy of {} of the {} shards of heap '{}' is gone, "
                    "so no whole copy can be made; keep any earlier export, and to save the rest, "
                    "use `farheap heap export --accept-loss`",
                    lost, record_.shards.size(), record_.name)));
  }
  is_confirmed_ = stage_ == Stage::kThawing;
  if (stage_ != Stage::kFinding) return;
  closed_by_ = record_.owner_token == 0 ? record_.owner_epoch : 0;
  greet();
}

void SnapshotCore::greet() {
  enter(Stage::kGreeting);
  for (const protocol::Shard& shard : record_.shards) {
    for (const ServerId server : protocol::readable_members(shard)) {
      const std::string* address = record_.address_of(server);
      if (address == nullptr || peers_.contains(server)) continue;
      const LinkId link = peers_[server].link = context_.dial(*address);
      const protocol::Hello hello{
          .server = server, .heap = record_.heap, .owner_token = protocol::kReadersToken};
      context_.send(link, protocol::encode(protocol::DataRequest{0, hello}));
    }
  }
}

void SnapshotCore::enter(Stage stage) {
  stage_ = stage;
  stage_began_ = context_.now;
}

// One that answers after another has been thawed could hold later writes, so it is left out.
void SnapshotCore::ask_all(Stage next, const protocol::DataRequest::Body& request) {
  for (const auto& [server, peer] : std::map(peers_)) {
    peer.passed == stage_
        ? context_.send(peer.link, protocol::encode(protocol::DataRequest{0, request}))
        : forget(server);
  }
  enter(next);
}

void SnapshotCore::on_frame(LinkId link, std::string_view frame) {
  if (coordinator_.owns(link)) return coordinator_.on_frame(frame);
  const auto peer = std::ranges::find(peers_, link, [](auto& entry) { return entry.second.link; });
  if (peer == peers_.end()) return;
  const ServerId server = peer->first;
  peer->second.heard_at = context_.now;
  peer->second.has_sent_frame = true;
  const auto reply = protocol::decode<protocol::DataReply>(frame);
  if (!reply) return forget(server);
  if (peer->second.passed != Stage::kThawing) return on_stage_answer(server, reply->body);
  reads_.remove_if([&](PageRead& read) {
    return read.id == reply->id && read.asked == server && on_page(read, reply->body, frame);
  });
}

void SnapshotCore::on_stage_answer(ServerId server, const protocol::DataReply::Body& answer) {
  Peer& peer = peers_.at(server);
  const auto* frozen = std::get_if<protocol::Frozen>(&answer);
  if (stage_ == Stage::kFreezing
          ? frozen != nullptr && frozen->shard_epochs.size() == record_.shards.size()
          : std::holds_alternative<protocol::Acknowledged>(answer)) {
    if (frozen != nullptr) peer.shard_epochs = frozen->shard_epochs;
    peer.passed = std::min(stage_, Stage::kThawing);
    return;
  }
  forget(server);
}

void SnapshotCore::on_end(LinkId link, const LinkEnd& end) {
  if (coordinator_.owns(link)) return coordinator_.on_end(end);
  context_.heed(end);
  const auto peer = std::ranges::find(peers_, link, [](auto& entry) { return entry.second.link; });
  if (peer != peers_.end()) forget(peer->first);
}

void SnapshotCore::forget(ServerId server) {
  context_.io.hang_up(peers_.extract(server).mapped().link);
}

std::vector<ServerId> SnapshotCore::copies_of(ShardIndex shard, Stage stage) const {
  std::vector<ServerId> servers = protocol::readable_members(record_.shards[shard]);
  std::erase_if(servers, [&](ServerId server) {
    const auto peer = peers_.find(server);
    return peer == peers_.end() || peer->second.passed != stage ||
           (stage != Stage::kGreeting &&
            peer->second.shard_epochs.at(shard) != record_.shards[shard].epoch);
  });
  return servers;
}

bool SnapshotCore::has_lasting_copy(ShardIndex shard) const {
  const std::vector<protocol::Member>& members = record_.shards[shard].members;
  return std::ranges::any_of(copies_of(shard, stage_), [&](ServerId server) {
    return members.size() == 2 || server != members[1].server || attempts_ > 0;
  });
}

bool SnapshotCore::has_time_for_every_copy() const {
  return attempts_ + 1 < kAttemptsForEveryCopy &&
         deadline_ - context_.now > 2 * kLongestSnapshotStage;
}

Instant SnapshotCore::advance() {
  if (ended()) return Instant::max();
  context_.wake = Instant::max();
  for (Stage before = Stage::kEnded; std::exchange(before, stage_) != stage_ && !context_.failure;)
    advance_stage();
  if (!context_.failure) coordinator_.advance();
  if (waiter_ && context_.has_passed(deadline_)) {
    const bool is_taken = stage_ == Stage::kTaken;
    const std::string what = fmt::format(
        "cannot {} of heap '{}'", is_taken ? "name the clone" : "take a snapshot", wanted_.name);
    context_.fail(is_taken || trouble_.empty() ? coordinator_.unavailable(what)
                                               : make_error<Unavailable>(fmt::format(
                                                     "{} within {}: {}", what,
                                                     format_duration(context_.timeout), trouble_)));
  }
  if (context_.failure) end();
  return ended() ? Instant::max() : context_.wake;
}

void SnapshotCore::advance_stage() {
  if (stage_ == Stage::kFinding) return;
  if (stage_ == Stage::kTaken) {
    keep_alive();
    if (context_.due(ask_for_name_at_)) ask_for_name();
    reads_.remove_if(
        [this](PageRead& read) { return stage_ == Stage::kTaken && advance_read(read); });
    return;
  }
  if (stage_ == Stage::kPausing) {
    const Duration rest = std::min(kFirstSnapshotPause * (1 + attempts_), kLongestSnapshotPause);
    if (!context_.due(stage_began_ + rest)) return;
    enter(Stage::kFinding);
    return find_heap();
  }
  if (stage_ == Stage::kThawing && !is_confirmed_) return;
  const bool have_all_answered =
      std::ranges::all_of(peers_, [this](auto& entry) { return entry.second.passed == stage_; });
  for (ShardIndex shard = 0; shard < record_.shards.size(); ++shard) {
    if (record_.shards[shard].lost || has_lasting_copy(shard)) continue;
    if (have_all_answered || context_.due(stage_began_ + kLongestSnapshotStage)) try_again(shard);
    return;
  }
  // A second copy is worth a wait, but only a short one while the owner cannot save.
  const Duration patience =
      stage_ == Stage::kFreezing ? protocol::kLongestFreeze / 2 : kLongestSnapshotStage / 2;
  if (!have_all_answered && !context_.due(stage_began_ + patience)) return;
  if (stage_ == Stage::kGreeting) {
    ask_all(Stage::kFreezing, protocol::Freeze{});
    greeted_ = peers_.size();
    return;
  }
  if ((!have_all_answered || peers_.size() < greeted_) && has_time_for_every_copy()) {
    ++attempts_;
    return pause();
  }
  if (stage_ == Stage::kFreezing) {
    ask_all(Stage::kThawing, protocol::Thaw{});
    return find_heap();
  }
  enter(Stage::kTaken);
  context_.opening = false;
  std::exchange(waiter_, nullptr)(nullptr);
}

void SnapshotCore::try_again(ShardIndex uncovered) {
  trouble_ = fmt::format(
      "no server with a whole copy of shard {} answers in time, or {} clones and exports of the "
      "heap are under way already",
      uncovered, protocol::kMostSnapshots);
  ++attempts_;
  pause();
}

void SnapshotCore::pause() {
  while (!peers_.empty()) forget(peers_.begin()->first);
  enter(Stage::kPausing);
}

void SnapshotCore::take_again(std::exception_ptr loss, Instant deadline) {
  loss_ = std::move(loss);
  waiter_ = [](const std::exception_ptr& /*error*/) {};
  deadline_ = deadline;
  for (PageRead& read : reads_) read.asked = 0;
  pause();
}

void SnapshotCore::name_heap(protocol::NameHeap request, Done done) {
  if (context_.failure) return done(context_.failure);
  waiter_ = std::move(done);
  deadline_ = context_.deadline();
  context_.record.name = request.name;
  naming_ = std::move(request);
  ask_for_name();
}

void SnapshotCore::ask_for_name() {
  ask_for_name_at_ = Instant::max();
  coordinator_.ask(naming_, [this](const protocol::HeapReply& reply) {
    if (reply.message == protocol::kUnderRepair)
      return std::exchange(waiter_, nullptr)(make_error<Unavailable>(reply.message));
    if (reply.verdict == protocol::Verdict::kRetry) {
      ask_for_name_at_ = context_.now + kNamingPause;
      return;
    }
    const bool is_taken = reply.verdict == protocol::Verdict::kInUse;
    std::exchange(waiter_,
                  nullptr)(is_taken ? make_error<InvalidArgument>(reply.message) : error_in(reply));
  });
}

void SnapshotCore::close() {
  context_.fail(make_error<UsageError>("the snapshot has been closed"));
  if (!ended()) end();
}

void SnapshotCore::end() {
  enter(Stage::kEnded);
  while (!peers_.empty()) forget(peers_.begin()->first);
  coordinator_.forget_requests();
  coordinator_.hang_up();
  context_.io.release();
  for (const PageRead& read : std::exchange(reads_, {})) read.reply(context_.failure, {});
  if (waiter_) std::exchange(waiter_, nullptr)(context_.failure);
}

}  // namespace farheap::client
