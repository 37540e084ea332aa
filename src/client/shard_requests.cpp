#include "client/shard_requests.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "farheap/errors.hpp"
#include "protocol/corrupt_key.hpp"
#include "protocol/no_room.hpp"
#include "protocol/released_copy.hpp"
#include "protocol/safety_rules.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;
using protocol::DataStatus;
using protocol::ServerId;

constexpr Duration kRequestRetryPause = 5ms;
/// A server is quiet while it copies a large value out, and a second answer would double the
/// memory.
constexpr Duration kQuietPerAnswerByte = 10ns;
/// A few milliseconds of a server's work. More would tie work to a server that may turn out slow.
constexpr std::size_t kMostAgentObjects = 1024;
/// An agent call is not handed back for a shorter silence, since that moves all of its objects.
constexpr Duration kAgentPatience = 1s;

bool contains(const ServerSet& servers, ServerId server) {
  return std::ranges::find(servers, server) != servers.end();
}

bool is_long(const protocol::DataRequest::Body& request) {
  return std::holds_alternative<protocol::CallAgent>(request) ||
         std::holds_alternative<protocol::Scan>(request);
}

std::size_t agent_objects(const protocol::DataRequest::Body& request) {
  const auto* call = std::get_if<protocol::CallAgent>(&request);
  return call != nullptr ? call->keys.size() : 0;
}

}  // namespace

void ShardRequests::submit(ShardRequest request) {
  const bool is_read = std::holds_alternative<protocol::Read>(request.body);
  requests_.push_back(std::make_shared<Progress>(Progress{.request = std::move(request)}));
  if (is_read) pursue(requests_.back());
}

void ShardRequests::advance() {
  for (const auto& progress : requests_) {
    if (!progress->ended) pursue(progress);
  }
  requests_.remove_if([](const auto& progress) { return progress->ended; });
}

void ShardRequests::pursue(const std::shared_ptr<Progress>& progress) {
  const ShardRequest& request = progress->request;
  const protocol::HeapRecord& record = context_.record;
  const auto responsive = [this](ServerId server) { return links_.responsive(server); };
  if (context_.has_passed(request.deadline)) {
    fail(*progress, links_.unavailable("cannot read from heap '" + record.name + "'"));
    return;
  }
  if (request.abandoned && *request.abandoned) {
    fail(*progress, make_error<Unavailable>("the call has ended"));
    return;
  }
  if (std::ranges::any_of(progress->asked, responsive)) return overtake_if_slow(progress);
  const bool is_call = std::holds_alternative<protocol::CallAgent>(request.body);
  if (!progress->asked.empty() &&
      !context_.due(progress->asked_at + kQuietPerAnswerByte * request.expected_bytes)) {
    return;
  }

  if (context_.disputes_loss(request.shard)) return;
  const protocol::Shard& shard = record.shards[request.shard];
  const auto is_shunned = [&](ServerId copy) { return contains(request.shunned, copy); };
  // What was corrupt may have been mended from a copy that has gone since.
  const bool was_mendable = std::exchange(progress->is_mendable, may_be_mended(shard));
  if (progress->awaits_mend ||
      (was_mendable && !progress->is_mendable && !request.shunned.empty())) {
    if (may_be_mended(shard) &&
        std::ranges::all_of(shard.members, is_shunned, &protocol::Member::server)) {
      return;
    }
    progress->awaits_mend = false;
    progress->request.shunned.clear();
    if (request.forgive) request.forgive();
  }
  std::vector<ServerId> copies = protocol::readable_members(shard);
  const bool shunned = std::erase_if(copies, is_shunned) > 0 ||
                       std::ranges::any_of(shard.members, is_shunned, &protocol::Member::server);
  if (shard.lost || (shunned && copies.empty())) {
    // A fill asks the ousted copies for what its source has corrupt.
    const auto may_get_it = [&](const protocol::Member& member) {
      return !is_shunned(member.server);
    };
    if (!shard.lost && !shard.ousted.empty() && std::ranges::any_of(shard.members, may_get_it))
      return;
    progress->awaits_mend = may_be_mended(shard);
    if (progress->awaits_mend) return;
    fail(*progress,
         make_error<DataLost>(fmt::format(
             "every copy of {} shard {} of heap '{}' is {}; the rest of the heap is unaffected",
             shard.lost ? "the data in" : "an object in", request.shard, record.name,
             shard.lost ? "gone" : "corrupt")));
    return;
  }
  if (is_call && !may_send_call(*progress)) return;
  if (!replicator_.stream(request.shard).levelled()) return;

  if (!progress->refused.empty() && context_.due(progress->retry_at)) progress->refused.clear();
  if (std::ranges::all_of(copies, [this](ServerId copy) { return links_.silent(copy); })) {
    ask_filling_members(progress);
    if (is_call) return;
  }
  std::erase_if(copies, [&](ServerId copy) {
    return !links_.ready(copy) || contains(progress->asked, copy) ||
           contains(progress->refused, copy);
  });
  const auto load = [this](ServerId copy) {
    return std::pair(agent_objects_[copy], links_.unanswered_requests(copy));
  };
  if (is_long(request.body) && copies.size() > 1 && load(copies[1]) < load(copies[0])) {
    std::swap(copies[0], copies[1]);
  }
  if (copies.size() > 1 && links_.may_outpace(copies[1], copies[0]))
    std::swap(copies[0], copies[1]);
  if (const auto best = std::ranges::find_if(copies, responsive); best != copies.end()) {
    if (agent_objects(request.body) > 0 && agent_objects_[*best] >= kMostAgentObjects) return;
    copies = {*best};
  } else if (is_call) {
    return;
  }
  for (const ServerId copy : copies) ask(progress, copy);
}

void ShardRequests::overtake_if_slow(const std::shared_ptr<Progress>& progress) {
  const ShardRequest& request = progress->request;
  const ServerSet& asked = progress->asked;
  if (std::holds_alternative<protocol::CallAgent>(request.body) ||
      !std::ranges::all_of(asked, [this](ServerId server) { return links_.crawls(server); })) {
    return;
  }
  if (asked.size() > 1) {
    // The slow link is this process's own, and two answers would only share it.
    if (links_.unanswered_requests(asked.back()) == 1) links_.redial(asked.back());
    return;
  }
  const protocol::Shard& shard = context_.record.shards[request.shard];
  if (shard.lost || !replicator_.stream(request.shard).levelled()) return;
  for (const ServerId copy : protocol::readable_members(shard)) {
    if (links_.may_outpace(copy, asked.front()) && !contains(request.shunned, copy) &&
        !contains(progress->refused, copy)) {
      return ask(progress, copy);
    }
  }
}

bool ShardRequests::may_send_call(Progress& progress) {
  const ShardRequest& request = progress.request;
  const auto& members = context_.record.shards[request.shard].members;
  const auto is_replaced = [&](ServerId server) {
    return std::ranges::count(members, server, &protocol::Member::server) == 0;
  };
  const auto is_silent = [this](ServerId server) { return links_.silent(server); };
  // A server that starts again has a new ID, so one that is back has not died.
  ServerSet& cut_off = progress.cut_off;
  const auto back =
      std::ranges::remove_if(cut_off, [this](ServerId server) { return links_.ready(server); });
  cut_off.erase(back.begin(), back.end());

  const auto replaced = std::ranges::count_if(cut_off, is_replaced);
  const bool in_doubt = !cut_off.empty() || std::ranges::any_of(progress.asked, is_silent) ||
                        std::ranges::any_of(progress.relaying, is_silent);
  if (request.hand_back && in_doubt &&
      (replaced > 0 || context_.due(progress.asked_at + kAgentPatience))) {
    progress.ended = true;
    std::exchange(progress.request, {}).hand_back();
    return false;
  }
  const std::ptrdiff_t earlier = request.awaits_repair ? 1 : 0;
  if (earlier + replaced > 1) {
    fail(progress, make_error<Unavailable>(
                       "two servers were lost while they ran this agent call, so it is not sent to "
                       "a third; see their logs before you try again"));
    return false;
  }
  if (!progress.asked.empty() || !progress.relaying.empty()) return false;
  const std::ptrdiff_t deaths = earlier + std::ssize(cut_off);
  return deaths == 0 || (deaths == 1 && !request.hand_back && every_shard_has_two_copies());
}

// The server that takes a call may hold the last copy of another shard.
bool ShardRequests::every_shard_has_two_copies() const {
  const auto is_sound = [this](const protocol::Member& member) {
    return member.complete() && links_.responsive(member.server);
  };
  return std::ranges::all_of(context_.record.shards, [&](const protocol::Shard& shard) {
    return shard.lost || std::ranges::count_if(shard.members, is_sound) > 1;
  });
}

void ShardRequests::ask(const std::shared_ptr<Progress>& progress, ServerId server) {
  progress->asked.push_back(server);
  progress->asked_at = context_.now;
  const std::size_t objects = agent_objects(progress->request.body);
  agent_objects_[server] += objects;
  links_.request(server, progress->request.body,
                 [this, progress, server, objects](const protocol::DataReply::Body* reply) {
                   agent_objects_[server] -= objects;
                   progress->asked.erase(std::ranges::find(progress->asked, server));
                   if (!progress->ended) on_reply(*progress, server, reply);
                 });
  links_.responsive(server);  // For the wake-up.
}

void ShardRequests::ask_filling_members(const std::shared_ptr<Progress>& progress) {
  const ShardRequest& request = progress->request;
  const protocol::Shard& shard = context_.record.shards[request.shard];
  const auto may_answer = [&](const protocol::Member& member) {
    return shard.source_completes(member) && links_.responsive(member.server) &&
           !contains(progress->refused, member.server) && !contains(request.shunned, member.server);
  };
  const auto member = std::ranges::find_if(shard.members, may_answer);
  if (member == shard.members.end()) return;
  const ServerId server = member->server;
  if (contains(progress->relaying, server) || !holds_epoch(server, request.shard)) return;
  progress->relaying.push_back(server);
  if (progress->asked.empty()) progress->asked_at = context_.now;
  links_.request_relayed(server, request.body,
                         [this, progress, server](const protocol::DataReply::Body* reply) {
                           progress->relaying.erase(std::ranges::find(progress->relaying, server));
                           if (!progress->ended) on_reply(*progress, server, reply);
                         });
}

bool ShardRequests::holds_epoch(ServerId server, protocol::ShardIndex shard) {
  if (context_.only_reads) return true;  // No epoch has brought a write.
  const protocol::Epoch epoch = context_.record.shards[shard].epoch;
  const std::pair name(shard, server);
  if (const auto known = epoch_checks_.find(name);
      known != epoch_checks_.end() && known->second.epoch == epoch) {
    if (known->second.passed || !context_.due(known->second.ask_at)) return known->second.passed;
  }
  std::erase_if(epoch_checks_, [this](const auto& entry) {
    return entry.second.epoch != context_.record.shards[entry.first.first].epoch;
  });
  epoch_checks_[name] = {.epoch = epoch, .ask_at = Instant::max()};
  // A tail is given only at exactly the epoch, and past its end it is empty.
  links_.request(server, protocol::ReadTail{shard, epoch, UINT64_MAX},
                 [this, name, epoch](const protocol::DataReply::Body* reply) {
                   const auto check = epoch_checks_.find(name);
                   if (check == epoch_checks_.end() || check->second.epoch != epoch) return;
                   check->second.passed = answer_in<protocol::ObjectPage>(reply) != nullptr;
                   check->second.ask_at = context_.now + kRequestRetryPause;
                 });
  return false;
}

void ShardRequests::on_reply(Progress& progress, ServerId server,
                             const protocol::DataReply::Body* reply) const {
  const auto* refusal = answer_in<protocol::Refusal>(reply);
  if (refusal != nullptr && refusal->status == DataStatus::kBadRequest) {
    fail(progress, make_error<InvalidArgument>(std::string(refusal->reason)));
  } else if (refusal != nullptr && refusal->reason == protocol::kCorruptKeyReason) {
    progress.request.shunned.push_back(server);
  } else if (reply != nullptr && refusal == nullptr && progress.request.on_answer(server, *reply)) {
    progress.ended = true;
    progress.request = {};
  } else {
    if (reply == nullptr && !contains(progress.cut_off, server)) progress.cut_off.push_back(server);
    progress.refused.push_back(server);
    progress.retry_at = context_.now + kRequestRetryPause;
    if (refusal != nullptr && refusal->reason == protocol::kNoRoomForAgentReason) {
      note_no_room(progress, server);
    } else {
      progress.without_room.clear();
    }
  }
}

// A server holds some things only until a write is saved, so one round of refusals is not final.
void ShardRequests::note_no_room(Progress& progress, ServerId server) const {
  ServerSet& without_room = progress.without_room;
  if (without_room.empty()) progress.without_room_since = context_.now;
  if (!contains(without_room, server)) without_room.push_back(server);
  const auto has_refused = [&](ServerId copy) {
    return contains(without_room, copy) || contains(progress.request.shunned, copy);
  };
  const protocol::Shard& shard = context_.record.shards[progress.request.shard];
  if (context_.now < progress.without_room_since + kAgentPatience ||
      !std::ranges::all_of(protocol::readable_members(shard), has_refused)) {
    return;
  }
  if (progress.request.hand_back) {
    progress.ended = true;
    return std::exchange(progress.request, {}).hand_back();
  }
  fail(progress, make_error<PoolFull>(
                     "no server with a copy has the memory to run this plug-in, which needs twice "
                     "its largest value and twice its result; free some space or add servers"));
}

void ShardRequests::fail(Progress& progress, const std::exception_ptr& error) {
  progress.ended = true;
  std::exchange(progress.request, {}).on_error(error);
}

void ShardRequests::fail_all(const std::exception_ptr& error) {
  for (const auto& progress : std::exchange(requests_, {})) {
    if (!progress->ended) fail(*progress, error);
  }
}

}  // namespace farheap::client
