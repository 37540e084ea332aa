#include "server/replica/copy_check.hpp"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "protocol/returned_copy.hpp"

namespace farheap::server {

using protocol::Epoch;
using protocol::ServerId;
using protocol::Version;

namespace {

constexpr Version kNothingSaved{1, 0};

/// Whether a new owner would set the copy aside, unless it knew all its writes to be saved.
bool is_as_ousted(const protocol::Shard& shard, ServerId holder) {
  return std::ranges::any_of(shard.ousted, [&](const protocol::OustedCopy& copy) {
    return copy.server == holder && shard.may_hold_unsaved(copy, 0);
  });
}

}  // namespace

CopyCheck::CopyCheck(protocol::Shard shard, ServerId self, const protocol::CopyState& own,
                     Epoch briefed_in)
    : shard_(std::move(shard)), self_(self), own_(own) {
  const Epoch end = std::min(briefed_in, shard_.epoch);
  std::set<Epoch> later_starts;
  if (const protocol::Member* member = shard_.find_member(self)) {
    add_doubt(member->since, end);
    later_starts.insert(member->since);
  }
  // Idle epochs can lengthen a span into the server's next one, which answers for those epochs.
  for (const protocol::OustedCopy& copy : std::views::reverse(shard_.ousted)) {
    if (copy.server != self) continue;
    const auto next = later_starts.upper_bound(copy.since);
    add_doubt(copy.since, std::min({copy.until, end, next != later_starts.end() ? *next : end}));
    later_starts.insert(copy.since);
  }
}

void CopyCheck::add_doubt(Epoch since, Epoch until) {
  const protocol::Extent& own = own_.extent;
  if (std::max(since, own.sure_in) >= until) return;
  if (since < own.since) {
    // The record credits it with a fill that it does not remember. Earlier spans may rest on that.
    doubts_.push_back({span_before(self_, since), until});
  } else {
    doubts_.push_back({std::max(since, own.sure_in), until, std::max(own.through, own_.saved)});
  }
}

void CopyCheck::hear(ServerId holder, const protocol::CopyState& state) {
  Answer& answer = answers_[holder];
  const bool is_merged = answer.is_pulled && answer.state.newest == state.newest;
  answer = {.state = state, .is_pulled = is_merged, .is_merged = is_merged};
}

void CopyCheck::await(ServerId holder) {
  if (earliest_held(shard_, holder) < shard_.epoch) awaited_.insert(holder);
}

void CopyCheck::note_broken_link(ServerId holder) { out_of_reach_.insert(holder); }

bool CopyCheck::has_all_under_watermark(const Doubt& doubt, const protocol::Extent& other) {
  return doubt.reach >= other.last_saved || other.saved_in < doubt.from;
}

bool CopyCheck::has_all(const Doubt& doubt, const Answer& answer) {
  const protocol::Extent& other = answer.state.extent;
  return has_all_under_watermark(doubt, other) &&
         (answer.is_merged || doubt.reach >= answer.state.newest || other.written_in < doubt.from);
}

Epoch CopyCheck::span_before(ServerId holder, Epoch until) const {
  const protocol::Member* member = shard_.find_member(holder);
  if (member != nullptr) until = std::min(until, member->since);
  return shard_.reach(until, [&](ServerId id) { return id == holder; });
}

bool CopyCheck::shares_epochs(const Doubt& doubt, ServerId holder) const {
  const protocol::Member* member = shard_.find_member(holder);
  return (member != nullptr && member->since < doubt.until) ||
         std::ranges::any_of(shard_.ousted, [&](const protocol::OustedCopy& copy) {
           return copy.server == holder && copy.since < doubt.until && copy.until > doubt.from;
         });
}

// Unsaved writes may go only where the next owner will find them or set them aside, and may not
// come back once one has levelled the members without them.
bool CopyCheck::may_take_tail(ServerId holder) const {
  if (shard_.is_set_aside(self_) || shard_.is_set_aside(holder)) return false;
  const protocol::Member* own = shard_.find_member(self_);
  const bool is_in_play = shard_.find_member(holder) != nullptr || is_as_ousted(shard_, holder);
  if (own == nullptr) {
    const auto can_refill = [this](const protocol::Member& member) {
      const auto answer = answers_.find(member.server);
      return member.complete() && answer != answers_.end() && answer->second.state.is_checked;
    };
    const auto settled = [this](const Doubt& doubt) { return is_settled(doubt); };
    return std::ranges::none_of(shard_.members, can_refill) &&
           !std::ranges::all_of(doubts_, settled) &&
           (may_be_uneven(shard_) || is_as_ousted(shard_, self_) || !is_in_play);
  }
  if (shard_.find_member(holder) != nullptr) return true;
  // With no complete member, the shard may be unable to do without a filling one.
  if (!own->complete() && std::ranges::any_of(shard_.members, &protocol::Member::complete))
    return false;
  if (!may_be_uneven(shard_) || (own->complete() && is_in_play)) return true;
  // The others have yet to pull all that the first one holds.
  if (own == shard_.members.data() && !own->complete()) return true;
  const Epoch writer = answers_.at(holder).state.newest.owner_epoch;
  return std::ranges::all_of(shard_.members, [&](const protocol::Member& member) {
    const auto answer = answers_.find(member.server);
    return &member == own ||
           (answer != answers_.end() && answer->second.state.saved.owner_epoch <= writer);
  });
}

std::optional<Version> CopyCheck::wanted_tail(ServerId holder) const {
  if (!answers_.contains(holder) || !may_take_tail(holder)) return std::nullopt;
  const Answer& answer = answers_.at(holder);
  std::optional<Version> above;
  for (const Doubt& doubt : doubts_) {
    if (shares_epochs(doubt, holder) && has_all_under_watermark(doubt, answer.state.extent) &&
        !has_all(doubt, answer)) {
      above = std::min(above.value_or(doubt.reach), doubt.reach);
    }
  }
  return above;
}

// No ousted span can grow over an epoch in which a write was saved. So whoever pulls from this copy
// must first have all that one of the present members holds.
Epoch CopyCheck::superseded_since() const {
  Epoch since = 0;
  Epoch saved_in = 0;
  for (const protocol::Member& member : shard_.members) {
    const auto answer = answers_.find(member.server);
    if (member.complete() || answer == answers_.end() || !answer->second.state.is_checked)
      return UINT64_MAX;
    const protocol::Extent& other = answer->second.state.extent;
    since = std::max({since, other.since, span_before(member.server, UINT64_MAX)});
    if (other.last_saved.number != 0 && other.undated_before == 0)
      saved_in = std::max(saved_in, other.saved_in);
  }
  const auto has_ended = [&](const protocol::OustedCopy& copy) {
    return copy.until <= saved_in || shard_.find_member(copy.server) != nullptr;
  };
  return std::ranges::all_of(shard_.ousted, has_ended) ? since : UINT64_MAX;
}

bool CopyCheck::is_settled(const Doubt& doubt) const {
  if (owners_word_ != Version{} && doubt.reach >= owners_word_) return true;
  // All that was saved above a cutoff has been written again without this copy.
  const protocol::OustedCopy* ousted = shard_.find_ousted(self_);
  if (ousted != nullptr && ousted->cutoff && ousted->until >= doubt.until &&
      doubt.reach >= *ousted->cutoff) {
    return true;
  }
  Epoch until = std::min(doubt.until, superseded_since());
  for (Epoch before = 0; std::exchange(before, until) != until;) {
    for (const auto& [holder, answer] : answers_) {
      if (trust_ == Trust::kOld && !answer.state.is_checked) continue;
      const protocol::Extent& other = answer.state.extent;
      if (other.first_word_in >= until && std::max(doubt.reach, kNothingSaved) >= other.first_word)
        return true;
      if (other.first_word_in >= until && other.has_idle_start())
        until = std::min(until, other.since);
      if (has_all(doubt, answer)) until = span_before(holder, until);
    }
  }
  return until <= doubt.from;
}

bool CopyCheck::seems_behind() const {
  return is_behind_owner() || std::ranges::any_of(doubts_, [&](const Doubt& doubt) {
           return std::ranges::any_of(answers_, [&](const auto& entry) {
             const protocol::Extent& other = entry.second.state.extent;
             return other.last_saved.number != 0 && other.saved_in < doubt.until &&
                    !has_all_under_watermark(doubt, other);
           });
         });
}

bool CopyCheck::is_behind_owner() const {
  if (!is_complete(self_) || owners_word_.number == 0) return false;
  // Until an owner has sent it a watermark, it does not know how much of a pulled tail was saved.
  const bool knows_its_reach = own_.extent.first_word_in != 0;
  return std::ranges::any_of(doubts_, [&](const Doubt& doubt) {
    return (knows_its_reach ? doubt.reach : std::max(doubt.reach, own_.newest)) < owners_word_;
  });
}

Epoch CopyCheck::end_of_other_span(ServerId holder, Epoch before) const {
  Epoch last = 0;
  const auto consider = [&](Epoch since, Epoch until) {
    if (since < span_before(self_, until)) last = std::max(last, until);
  };
  if (const protocol::Member* member = shard_.find_member(holder)) consider(member->since, before);
  for (const protocol::OustedCopy& copy : shard_.ousted) {
    if (copy.server == holder) consider(copy.since, std::min(copy.until, before));
  }
  return last;
}

CopyCheck::Verdict CopyCheck::weigh_watermark(const Doubt& doubt,
                                              const protocol::Extent& other) const {
  if (other.last_saved.number == 0 || has_all_under_watermark(doubt, other)) return Verdict::kSound;
  if (other.undated_before != 0) {
    // A fill brings saved writes above its source's watermark too, which the reach leaves out.
    const bool was_pulled =
        own_.extent.since == 0 && own_.extent.earlier_newest >= other.last_saved;
    return was_pulled || is_settled(doubt) ? Verdict::kSound : weigh_undated(other);
  }
  return other.saved_in < doubt.until ? Verdict::kBehind : Verdict::kSound;
}

CopyCheck::Verdict CopyCheck::weigh_first_word(const Doubt& doubt,
                                               const protocol::Extent& other) const {
  if (!other.has_idle_start()) return Verdict::kSound;
  return weigh_watermark(
      doubt,
      {.last_saved = other.first_word, .saved_in = other.since - 1, .undated_before = other.since});
}

CopyCheck::Verdict CopyCheck::weigh_undated(const protocol::Extent& other) const {
  const auto word_of = [&](ServerId holder) {
    const Epoch end = end_of_other_span(holder, other.undated_before);
    if (end == 0) return Verdict::kBehind;
    const auto answer = answers_.find(holder);
    if (answer == answers_.end()) return Verdict::kOpen;
    const protocol::CopyState& state = answer->second.state;
    const Version newest = end > state.extent.since ? std::max(state.newest, state.extent.through)
                                                    : state.extent.earlier_newest;
    return newest >= other.last_saved ? Verdict::kSound : Verdict::kBehind;
  };
  Verdict best = Verdict::kBehind;
  for (const protocol::Member& member : shard_.members)
    best = std::min(best, word_of(member.server));
  for (const protocol::OustedCopy& copy : shard_.ousted)
    best = std::min(best, word_of(copy.server));
  return best;
}

CopyCheck::Verdict CopyCheck::verdict_when_waived() const {
  if (!has_heard_every_twin()) return Verdict::kOpen;
  const bool takes_any_proof = trust_ == Trust::kRecent;
  Verdict worst = takes_any_proof && is_behind_owner() ? Verdict::kBehind : Verdict::kSound;
  if (trust_ == Trust::kOld ||
      !std::ranges::all_of(awaited_, [this](ServerId id) { return answers_.contains(id); }))
    worst = std::max(worst, Verdict::kOpen);
  for (const Doubt& doubt : doubts_) {
    for (const auto& [holder, answer] : answers_) {
      if (!takes_any_proof && !has_more_to_clone(holder)) continue;
      const protocol::Extent& other = answer.state.extent;
      worst = std::max({worst, weigh_watermark(doubt, other), weigh_first_word(doubt, other)});
    }
  }
  return worst;
}

bool CopyCheck::is_complete(ServerId holder) const {
  const protocol::Member* member = shard_.find_member(holder);
  return member != nullptr && member->complete();
}

// The record's word is not enough, since an old disk may be from before its fill had ended. The
// order is total, so that no two copies wait for each other.
bool CopyCheck::has_more_to_clone(ServerId holder) const {
  const protocol::CopyState& other = answers_.at(holder).state;
  const auto rank = [](const protocol::Extent& extent, ServerId id) {
    return std::tuple(extent.since == 0, extent.last_saved, id);
  };
  return is_complete(holder) &&
         (other.is_checked || rank(other.extent, holder) > rank(own_.extent, self_));
}

bool CopyCheck::is_replaceable() const {
  const auto has_passed = [this](ServerId id) {
    const auto found = answers_.find(id);
    return found != answers_.end() && found->second.state.is_checked && !wanted_tail(id) &&
           !shard_.is_set_aside(id);
  };
  const auto may_yet_vouch = [this](const auto& copy) {
    return !has_nothing_to_add(copy.server) &&
           (answers_.contains(copy.server) || !out_of_reach_.contains(copy.server));
  };
  const bool is_hopeless = seems_behind() || (std::ranges::none_of(shard_.members, may_yet_vouch) &&
                                              std::ranges::none_of(shard_.ousted, may_yet_vouch));
  return std::ranges::any_of(shard_.members, [&](const protocol::Member& other) {
    return has_passed(other.server) &&
           (other.complete() || (is_hopeless && shard_.reach(other.since, has_passed) == 0));
  });
}

bool CopyCheck::has_nothing_to_add(ServerId holder) const {
  return holder == self_ || shard_.is_set_aside(holder) ||
         (answers_.contains(holder) && !wanted_tail(holder));
}

bool CopyCheck::has_heard_every_holder() const {
  const auto is_heard = [this](const auto& copy) { return has_nothing_to_add(copy.server); };
  return std::ranges::all_of(shard_.members, is_heard) &&
         std::ranges::all_of(shard_.ousted, is_heard);
}

bool CopyCheck::has_heard_every_twin() const {
  const auto is_heard = [&](const auto& copy) {
    const auto is_shared = [&](const Doubt& doubt) { return shares_epochs(doubt, copy.server); };
    return has_nothing_to_add(copy.server) || std::ranges::none_of(doubts_, is_shared);
  };
  return std::ranges::all_of(shard_.members, is_heard) &&
         std::ranges::all_of(shard_.ousted, is_heard);
}

CopyCheck::Verdict CopyCheck::verdict() const {
  const auto settled = [this](const Doubt& doubt) { return is_settled(doubt); };
  if (std::ranges::all_of(doubts_, settled)) return Verdict::kSound;
  // An old copy stays until another has passed, which may need its word to do so.
  const Verdict kept = is_waived_ ? verdict_when_waived() : Verdict::kOpen;
  const bool may_go = kept == Verdict::kBehind || shard_.find_member(self_) != nullptr;
  return may_go && is_replaceable() ? Verdict::kOld : kept;
}

const protocol::CopyState* CopyCheck::find_twin_with_later_watermark() const {
  const Version reach = std::max(own_.extent.through, own_.saved);
  for (const auto& [holder, answer] : answers_) {
    const protocol::CopyState& twin = answer.state;
    if (is_complete(self_) && is_complete(holder) && twin.saved > own_.saved &&
        twin.extent.last_saved > own_.extent.last_saved &&
        reach >= std::max(twin.extent.last_saved, twin.newest)) {
      return &twin;
    }
  }
  return nullptr;
}

protocol::Extent CopyCheck::extent() const {
  protocol::Extent extent = own_.extent;
  const Version reach = std::max(extent.through, own_.saved);
  for (const auto& [holder, answer] : answers_) {
    if (!answer.is_merged) continue;
    const protocol::Extent& other = answer.state.extent;
    extent.written_in = std::max(extent.written_in, other.written_in);
    if (reach >= other.last_saved) extent.through = std::max(extent.through, other.through);
  }
  return extent;
}

}  // namespace farheap::server
