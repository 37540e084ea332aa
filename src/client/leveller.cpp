#include "client/leveller.hpp"

#include <algorithm>

#include "client/soundness.hpp"
#include "protocol/container_drop.hpp"
#include "protocol/safety_rules.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;
using protocol::ShardIndex;

constexpr Duration kTailRetryPause = 10ms;
/// An open may already have waited 3 s for the last owner, and must take under 5.
constexpr Duration kRepairPatience = 500ms;
constexpr Duration kDropRetryPause = 100ms;

}  // namespace

void Leveller::follow_record() {
  for (ShardIndex index = 0; index < context_.shard_count(); ++index) {
    if (replicator_.stream(index).started()) continue;
    const protocol::Shard& shard = context_.record.shards[index];
    std::shared_ptr<Survey>& survey = surveys_[index];
    if (survey == nullptr || survey->epoch != shard.epoch) {
      survey = std::make_shared<Survey>(Survey{.epoch = shard.epoch});
      for (const protocol::Member& member : shard.members) survey->tails.push_back({member.server});
    }
  }
}

void Leveller::advance() {
  std::erase_if(surveys_, [this](const auto& entry) { return pursue(entry.first, entry.second); });
  ask_to_drop_ousted();
}

void Leveller::ask_to_drop_ousted() {
  protocol::DropOusted request{.owner = coordinator_.ownership()};
  const auto answers = [this](protocol::ServerId server) { return links_.responsive(server); };
  for (const auto& [shard, survey] : surveys_) {
    if (!may_survey(shard) &&
        std::ranges::any_of(protocol::readable_members(context_.record.shards[shard]), answers)) {
      request.shards.push_back(shard);
    }
  }
  if (request.shards.empty() || drop_pending_) return;
  if (!drop_ousted_at_) drop_ousted_at_ = context_.now + kRepairPatience;
  if (!context_.due(*drop_ousted_at_)) return;
  drop_pending_ = true;
  coordinator_.insist(std::move(request), [this](const protocol::HeapReply& /*reply*/) {
    drop_pending_ = false;
    drop_ousted_at_ = context_.now + kDropRetryPause;
  });
}

bool Leveller::may_survey(ShardIndex shard) const {
  const protocol::Shard& copies = context_.record.shards[shard];
  return copies.lost || std::ranges::all_of(copies.ousted, [&](const protocol::OustedCopy& copy) {
           return copies.find_member(copy.server) != nullptr ||
                  copy.until <= context_.save_notice.saved_below_epoch[shard];
         });
}

bool Leveller::pursue(ShardIndex shard, const std::shared_ptr<Survey>& survey) {
  const std::uint64_t closed_by = context_.save_notice.closed_by;
  if (closed_by != 0 && closed_by + 1 == context_.record.owner_epoch) {
    replicator_.start(shard, rewrite(shard, {}));
    return true;
  }
  if (!may_survey(shard)) return false;
  bool done = true;
  for (Tail& tail : survey->tails) {
    if (!tail.cursor) continue;
    done = false;
    if (!tail.asked && links_.ready(tail.server) && context_.due(tail.ask_at)) {
      ask(shard, survey, tail);
    }
  }
  if (done) replicator_.start(shard, rewrite(shard, *survey));
  return done;
}

void Leveller::ask(ShardIndex shard, const std::shared_ptr<Survey>& survey, Tail& tail) {
  tail.asked = true;
  links_.request(tail.server, protocol::ReadTail{shard, survey->epoch, tail.cursor.value_or(0)},
                 [this, survey, &tail](const protocol::DataReply::Body* reply) {
                   tail.asked = false;
                   if (const auto* page = answer_in<protocol::ObjectPage>(reply)) {
                     merge(*survey, *page);
                     tail.cursor = page->next;
                   } else {
                     if (reply != nullptr) links_.note_behind(tail.server);
                     tail.ask_at = context_.now + kTailRetryPause;
                   }
                 });
}

void Leveller::merge(Survey& survey, const protocol::ObjectPage& page) const {
  survey.saved = std::max(survey.saved, page.saved);
  for (const protocol::StoredObject& object : page.objects) {
    // A corrupt copy can never be read, so it needs no levelling. The first read of it mends it.
    if (!object.erased && !is_sound(context_.record.heap, object)) continue;
    Newest& newest = survey.objects[{object.container, std::string(object.key)}];
    if (object.version > newest.version) {
      newest = {object.version, object.erased, std::string(object.value)};
    }
  }
}

WriteBatch Leveller::rewrite(ShardIndex shard, const Survey& survey) const {
  WriteBatch batch(context_.record.heap, context_.shard_count());
  // A rewrite would bring back what a drop has erased on the other copy.
  std::map<protocol::ContainerId, protocol::Version> dropped_through;
  for (const auto& [name, newest] : survey.objects) {
    if (const auto drop = protocol::ContainerDrop::of(name.first, name.second)) {
      dropped_through[drop->container] = std::max(dropped_through[drop->container], drop->through);
    }
  }
  for (const auto& [name, newest] : survey.objects) {
    if (!protocol::needs_levelling(newest.version, survey.saved)) continue;
    if (newest.version <= dropped_through[name.first]) continue;
    if (newest.erased) {
      batch.erase(shard, name.first, name.second);
    } else {
      batch.put(shard, name.first, name.second, newest.value, 0);
    }
  }
  return batch;
}

}  // namespace farheap::client
