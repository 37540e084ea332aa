#include "client/leveller.hpp"

#include <algorithm>
#include <utility>

#include "base/units.hpp"
#include "client/soundness.hpp"
#include "protocol/container_drop.hpp"
#include "protocol/returned_copy.hpp"
#include "protocol/safety_rules.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;
using protocol::ShardIndex;

constexpr Duration kTailRetryPause = 10ms;
constexpr Duration kSetAsideRetryPause = 100ms;
constexpr std::size_t kMostKeptBytes = 4 * kMiB;
constexpr std::size_t kMostBusyBytes = 4 * kMiB;

bool is_catching_up(const protocol::Shard& copies) {
  return std::ranges::any_of(copies.members, [&](const protocol::Member& member) {
    return copies.source_completes(member) && copies.find_ousted(member.server) != nullptr;
  });
}

bool has_gap_in_a_copy(const protocol::Shard& copies) {
  const auto follows_gap = [&](const auto& span) {
    const auto is_own = [&](protocol::ServerId id) { return id == span.server; };
    return copies.reach(span.since, is_own) > earliest_held(copies, span.server);
  };
  return std::ranges::any_of(copies.members, follows_gap) ||
         std::ranges::any_of(copies.ousted, follows_gap);
}

bool has_complete_member(const protocol::Shard& copies) {
  return !protocol::readable_members(copies).empty();
}

}  // namespace

void Leveller::follow_record() {
  for (ShardIndex index = 0; index < context_.shard_count(); ++index) {
    if (replicator_.stream(index).started()) continue;
    std::shared_ptr<Survey>& survey = surveys_[index];
    if (survey == nullptr || survey->epoch != context_.record.shards[index].epoch) {
      survey = begin_survey(index);
    }
  }
}

std::shared_ptr<Leveller::Survey> Leveller::begin_survey(ShardIndex shard) const {
  const protocol::Shard& copies = context_.record.shards[shard];
  auto survey = std::make_shared<Survey>(
      Survey{copies.epoch, must_set_aside(shard), has_complete_member(copies)});
  for (const protocol::Member& member : copies.members) survey->tails.push_back({member.server});
  return survey;
}

void Leveller::advance() {
  busy_bytes_ = 0;
  for (const auto& [shard, survey] : surveys_) {
    if (survey->busy_bytes == 0) continue;
    const auto is_asked = [](const auto& entry) { return entry.second.asked; };
    if (replicator_.stream(shard).levelling_saved() &&
        std::ranges::none_of(survey->pages, is_asked)) {
      survey->busy_bytes = 0;
    }
    if (can_save(*survey)) busy_bytes_ += survey->busy_bytes;
  }
  for (auto entry = surveys_.begin(); entry != surveys_.end();) {
    entry = pursue(entry->first, entry->second) ? surveys_.erase(entry) : std::next(entry);
  }
  ask_to_set_aside();
}

void Leveller::ask_to_set_aside() {
  protocol::SetAside request{.owner = coordinator_.ownership()};
  for (const auto& [shard, survey] : surveys_) {
    if (survey->rewritten && replicator_.stream(shard).levelling_saved()) {
      request.shards.push_back(
          {shard, survey->epoch, survey->saved, context_.save_notice.saved_below_epoch[shard]});
    }
  }
  if (request.shards.empty() || !context_.due(set_aside_at_)) return;
  set_aside_at_ = Instant::max();
  coordinator_.ask(std::move(request), [this](const protocol::HeapReply& /*reply*/) {
    set_aside_at_ = context_.now + kSetAsideRetryPause;
  });
}

bool Leveller::has_doubtful_copy(ShardIndex shard) const {
  const protocol::Shard& copies = context_.record.shards[shard];
  return std::ranges::any_of(copies.ousted, [&](const protocol::OustedCopy& copy) {
    return copies.may_hold_unsaved(copy, context_.save_notice.saved_below_epoch[shard]);
  });
}

bool Leveller::must_set_aside(ShardIndex shard) const {
  return !context_.record.shards[shard].lost && has_doubtful_copy(shard);
}

bool Leveller::pursue(ShardIndex shard, std::shared_ptr<Survey>& survey) {
  const std::uint64_t closed_by = context_.save_notice.closed_by;
  if (closed_by != 0 && closed_by + 1 == context_.record.owner_epoch) {
    replicator_.start(shard);
    return true;
  }
  if (is_outdated(shard, *survey)) survey = begin_survey(shard);
  const protocol::Shard& copies = context_.record.shards[shard];
  // The record would not mark the ousted copies as returned, should that member turn out to live.
  if (copies.lost && !may_be_uneven(copies)) return false;
  // The leader could set nothing aside. The repair will bring the ousted copy's tail to the
  // members.
  if (survey->provisional && (copies.pulls_from_ousted() || !has_complete_member(copies))) {
    return false;
  }
  bool done = true;
  for (Tail& tail : survey->tails) {
    if (!tail.cursor) continue;
    done = false;
    if (!tail.asked && links_.ready(tail.server) && context_.due(tail.ask_at) &&
        is_turn_of(tail.server)) {
      ask(shard, survey, tail);
    }
  }
  if (!done || !settle_doubts(shard, survey) || survey->rewritten) return false;
  if (!leave_out_writes_out_of_view(shard, *survey)) return false;
  if (!std::exchange(survey->sifted, true)) replicator_.level(shard, sift(shard, *survey));
  if (!rewrite_the_rest(shard, survey)) return false;
  survey->rewritten = true;
  if (survey->provisional) return false;
  const bool is_filling = !std::ranges::all_of(copies.members, &protocol::Member::complete);
  const bool may_get_old_copies = may_be_uneven(copies) && !copies.ousted.empty();
  if (has_doubtful_copy(shard) || (is_filling && may_get_old_copies)) {
    replicator_.note_uneven(shard);
  }
  replicator_.start(shard);
  return true;
}

bool Leveller::is_outdated(ShardIndex shard, const Survey& survey) const {
  if (survey.outdated || survey.provisional != must_set_aside(shard)) return true;
  const protocol::Shard& copies = context_.record.shards[shard];
  return !survey.sifted && !survey.has_complete_member &&
         (has_complete_member(copies) ||
          copies.members.front().server != survey.tails.front().server);
}

bool Leveller::leave_out_writes_out_of_view(ShardIndex shard, Survey& survey) const {
  if (survey.has_complete_member) return true;
  const protocol::Shard& copies = context_.record.shards[shard];
  // Only the first member of a lost shard pulls from old copies. So unless a server has been away,
  // what the others alone have was sent to them, and so was every later write.
  const bool others_have_all_in_view =
      survey.has_old_server && copies.lost && !has_gap_in_a_copy(copies);
  const auto is_out_of_view = [&](const auto& entry) {
    if (others_have_all_in_view && !entry.second.is_on_first_member) return false;
    const protocol::Version version = entry.second.version;
    return version > survey.saved && version.owner_epoch < survey.first_owner_in_view;
  };
  const auto must_be_levelled = [&](const auto& entry) {
    return is_out_of_view(entry) &&
           (!copies.lost || (!entry.second.is_on_first_member && copies.has_earliest_writes()));
  };
  if (std::ranges::any_of(survey.objects, must_be_levelled)) return false;
  std::erase_if(survey.objects, is_out_of_view);
  return true;
}

// Each link may be taking in a page with the largest of values.
bool Leveller::is_turn_of(protocol::ServerId server) const {
  return std::ranges::all_of(tails_owed_, [&](const auto& entry) {
    return entry.first == server || links_.unreachable(entry.first);
  });
}

protocol::ReadTail Leveller::request_for(ShardIndex shard, const Survey& survey, PageName page) {
  const bool is_wary = survey.wary_servers.contains(page.first);
  return {shard, survey.epoch, page.second | (is_wary ? protocol::ReadTail::kWeighsView : 0)};
}

void Leveller::ask(ShardIndex shard, const std::shared_ptr<Survey>& survey, Tail& tail) {
  tail.asked = true;
  ++tails_owed_[tail.server];
  links_.request(tail.server, request_for(shard, *survey, {tail.server, tail.cursor.value_or(0)}),
                 [this, survey, &tail](const protocol::DataReply::Body* reply) {
                   tail.asked = false;
                   if (--tails_owed_[tail.server] == 0) tails_owed_.erase(tail.server);
                   if (const auto* page = answer_in<protocol::ObjectPage>(reply)) {
                     merge(*survey, {tail.server, *tail.cursor}, *page);
                     tail.cursor = page->next;
                   } else {
                     const auto* refusal = answer_in<protocol::Refusal>(reply);
                     if (refusal != nullptr && refusal->reason == protocol::ReadTail::kOutOfView)
                       survey->wary_servers.insert(tail.server);
                     if (reply != nullptr) links_.note_behind(tail.server);
                     tail.ask_at = context_.now + kTailRetryPause;
                   }
                 });
}

void Leveller::merge(Survey& survey, PageName source, const protocol::ObjectPage& page) {
  survey.saved = std::max(survey.saved, page.saved);
  if (page.next_container == 0) {
    survey.has_old_server = true;
  } else {
    survey.first_owner_in_view = std::min(survey.first_owner_in_view, page.next_container);
  }
  for (const protocol::StoredObject& object : page.objects) {
    survey.pages[source].bytes += object.key.size() + object.value.size();
    Name name(object.container, object.key);
    if (!object.erased && !is_sound(context_.record.heap, object)) {
      Doubt& doubt = survey.doubts[std::move(name)];
      doubt.version = std::max(doubt.version, object.version);
      doubt.corrupt_at.insert(source.first);
      continue;
    }
    Newest& newest = survey.objects[std::move(name)];
    if (object.version > newest.version) {
      if (kept_bytes_ + object.value.size() > kMostKeptBytes) {
        newest = {.version = object.version, .left_in = source};
      } else {
        kept_bytes_ += object.value.size();
        newest = {object.version, object.erased, std::string(object.value)};
      }
    }
    if (object.version == newest.version && source.first == survey.tails.front().server)
      newest.is_on_first_member = true;
  }
}

bool Leveller::settle_doubts(ShardIndex shard, const std::shared_ptr<Survey>& survey) {
  if (survey->doubts.empty()) return true;
  const protocol::Shard& copies = context_.record.shards[shard];
  const std::vector<protocol::ServerId> readable = protocol::readable_members(copies);
  for (auto next = survey->doubts.begin(); next != survey->doubts.end();) {
    const auto entry = next++;
    const Name& name = entry->first;
    Doubt& doubt = entry->second;
    if (doubt.asked) continue;
    const auto other = std::ranges::find_if(
        readable, [&](protocol::ServerId server) { return !doubt.corrupt_at.contains(server); });
    const auto known = survey->objects.find(name);
    const bool is_known = known != survey->objects.end();
    if (copies.lost || (is_known && known->second.version >= doubt.version)) {
      survey->doubts.erase(entry);
    } else if (other == readable.end()) {
      // An ousted copy may have it sound, and would take it back if it were set aside.
      // One that is catching up can tell that it was unsaved, but only until it is written to.
      const bool may_be_mended = survey->provisional || is_catching_up(copies);
      if (may_be_mended && protocol::needs_levelling(doubt.version, survey->saved)) continue;
      // It may have been saved, so no older version may replace it.
      if (is_known) survey->objects.erase(known);
      survey->doubts.erase(entry);
    } else if (links_.ready(*other) && context_.due(doubt.ask_at)) {
      doubt.asked = true;
      links_.request(*other, protocol::Read{shard, name.first, name.second},
                     [this, survey, name, server = *other](const protocol::DataReply::Body* reply) {
                       hear(*survey, name, server, answer_in<protocol::ReadResult>(reply));
                     });
    }
  }
  return survey->doubts.empty();
}

void Leveller::hear(Survey& survey, const Name& name, protocol::ServerId server,
                    const protocol::ReadResult* result) const {
  Doubt& doubt = survey.doubts.at(name);
  doubt.asked = false;
  if (result == nullptr) {
    doubt.ask_at = context_.now + kTailRetryPause;
    return;
  }
  protocol::StoredObject object = result->object.value_or(protocol::StoredObject{.erased = true});
  object.container = name.first;
  object.key = name.second;
  if (!object.erased && !is_sound(context_.record.heap, object)) {
    doubt.corrupt_at.insert(server);
    return;
  }
  survey.objects[name] = {doubt.version, object.erased, std::string(object.value)};
  survey.doubts.erase(name);
}

WriteBatch Leveller::sift(ShardIndex shard, Survey& survey) const {
  WriteBatch batch(context_.record.heap, context_.shard_count());
  // A rewrite would bring back what a drop has erased on the other copy.
  std::map<protocol::ContainerId, protocol::Version> dropped_through;
  for (const auto& [name, newest] : survey.objects) {
    if (const auto drop = protocol::ContainerDrop::of(name.first, name.second)) {
      dropped_through[drop->container] = std::max(dropped_through[drop->container], drop->through);
    }
  }
  std::map<Name, Newest> rest;
  for (const auto& [name, newest] : survey.objects) {
    if (!protocol::needs_levelling(newest.version, survey.saved)) continue;
    if (newest.version <= dropped_through[name.first]) continue;
    if (newest.left_in) {
      ++survey.pages.at(*newest.left_in).wanted;
      rest.emplace_hint(rest.end(), name, newest);
    } else if (newest.erased) {
      batch.erase(shard, name.first, name.second);
    } else {
      batch.put(shard, name.first, name.second, newest.value, 0);
    }
  }
  survey.objects = std::move(rest);
  std::erase_if(survey.pages, [](const auto& entry) { return entry.second.wanted == 0; });
  return batch;
}

// A shard that waits for a server must not keep the others waiting.
bool Leveller::can_save(const Survey& survey) const {
  return std::ranges::all_of(survey.tails, [this](const Tail& tail) {
    return links_.ready(tail.server) && !links_.unreachable(tail.server);
  });
}

bool Leveller::rewrite_the_rest(ShardIndex shard, const std::shared_ptr<Survey>& survey) {
  if (survey->pages.empty()) return survey->busy_bytes == 0;
  if (!can_save(*survey)) return false;
  for (auto& [name, page] : survey->pages) {
    if (page.asked) continue;
    if (busy_bytes_ > 0 && busy_bytes_ + page.bytes > kMostBusyBytes) break;
    page.asked = true;
    busy_bytes_ += page.bytes;
    survey->busy_bytes += page.bytes;
    links_.request(name.first, request_for(shard, *survey, name),
                   [this, shard, survey, name](const protocol::DataReply::Body* reply) {
                     const auto current = surveys_.find(shard);
                     if (current == surveys_.end() || current->second != survey) return;
                     rewrite_page(shard, *survey, name, answer_in<protocol::ObjectPage>(reply));
                   });
  }
  return false;
}

void Leveller::rewrite_page(ShardIndex shard, Survey& survey, PageName name,
                            const protocol::ObjectPage* page) {
  std::size_t wanted = survey.pages.extract(name).mapped().wanted;
  WriteBatch batch(context_.record.heap, context_.shard_count());
  for (std::size_t index = 0; page != nullptr && index < page->objects.size(); ++index) {
    const protocol::StoredObject& object = page->objects[index];
    const auto found = survey.objects.find({object.container, std::string(object.key)});
    if (found == survey.objects.end() || found->second.left_in != name ||
        found->second.version != object.version || !is_sound(context_.record.heap, object)) {
      continue;
    }
    batch.put(shard, object.container, object.key, object.value, 0);
    survey.objects.erase(found);
    --wanted;
  }
  survey.outdated = survey.outdated || wanted > 0;
  replicator_.level(shard, std::move(batch));
}

}  // namespace farheap::client
