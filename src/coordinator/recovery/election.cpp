#include "coordinator/recovery/election.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "farheap/errors.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPulseInterval = 400ms;
constexpr Duration kSyncCountsInterval = 350ms;
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kTakeOverAfter = 2s;

/// A claim reads "ADDRESS AUDIBLE RUN STEP ROLL WITNESSES RAFT_TERM RAFT_INDEX DOUBT". Until 0.6 it
/// ended at the witnesses.
struct Claimant {
  std::string name;
  std::size_t audible = 0;
  Stamp stamp;
  RaftPosition raft;
  std::string run;
  std::uint64_t step = 0;
};

Claimant parse_claim(const std::string& claim) {
  const std::vector<std::string> words = absl::StrSplit(claim, ' ');
  Claimant claimant{words.front()};
  if (words.size() < 2 || !absl::SimpleAtoi(words[1], &claimant.audible)) claimant.audible = 0;
  if (words.size() < 5 || !absl::SimpleAtoi(words[4], &claimant.stamp.number)) return claimant;
  if (absl::SimpleAtoi(words[3], &claimant.step)) claimant.run = words[2];
  if (words.size() > 5) claimant.stamp.witnesses = words[5];
  if (unsigned doubt = 0; words.size() > 8 && absl::SimpleAtoi(words[6], &claimant.raft.term) &&
                          absl::SimpleAtoi(words[7], &claimant.raft.index) &&
                          absl::SimpleAtoi(words[8], &doubt)) {
    claimant.stamp.doubt = static_cast<Doubt>(doubt);
  }
  return claimant;
}

protocol::PoolIdentity parse_identity(const std::string& value) {
  if (value.empty()) return {};
  if (auto identity = protocol::decode<protocol::PoolIdentity>(value)) return *std::move(identity);
  throw Error(
      "etcd holds the key 'pool', which this version cannot read; upgrade this coordinator, or "
      "give it an etcd prefix of its own");
}

}  // namespace

Stamp Stamp::in(const std::string& claim) { return parse_claim(claim).stamp; }

Stamp Stamp::of(const protocol::Roll& roll, Doubt doubt) {
  return {roll.number, absl::Base64Escape(protocol::encode(roll)), doubt};
}

protocol::Roll Stamp::roll() const {
  std::string bytes;
  absl::Base64Unescape(witnesses, &bytes);
  protocol::Roll roll = protocol::decode<protocol::Roll>(bytes).value_or(protocol::Roll{});
  roll.number = number;
  return roll;
}

Election::Election(std::string name, std::uint64_t run, Instant now)
    : name_(std::move(name)), run_(run), due_at_(now), claim_since_(now), outheard_since_(now) {}

std::optional<StoreRequest> Election::next_request(std::vector<StoreEntry> writes,
                                                   std::size_t audible, Instant now) {
  if (in_flight_) return std::nullopt;
  const bool claims = phase_ != Phase::kStandby || should_take_over(audible, now);
  const bool has_news = !writes.empty() || new_stamp_.has_value();
  const bool urgent = !pending_ && (has_news || (claims && phase_ != Phase::kLeading));
  if (!urgent && now < due_at_) return std::nullopt;
  if (!pending_) {
    pending_.emplace();
    if (claims) {
      const Stamp next = std::exchange(new_stamp_, std::nullopt).value_or(stamp());
      pending_->expected_claim = claim_.value_or("");
      const Doubt doubt = std::max(next.doubt, doubt_about_store());
      pending_->new_claim =
          fmt::format("{} {} {:x} {} {} {} {} {} {}", name_, audible, run_, ++steps_, next.number,
                      next.witnesses, raft_.term, last_known_index_, static_cast<unsigned>(doubt));
      pending_->writes = std::move(writes);
      if (phase_ == Phase::kLeading && new_identity_.id != 0 && new_identity_ != identity_) {
        pending_->identity = protocol::encode(new_identity_);
      }
      if (phase_ == Phase::kLeading && !new_sync_counts_.empty() && now >= sync_counts_due_at_) {
        pending_->sync_counts = std::exchange(new_sync_counts_, {});
        sync_counts_due_at_ = now + kSyncCountsInterval;
      }
    }
    if (claims && phase_ != Phase::kLeading) {
      pending_->read_from = entries_.empty() ? "" : entries_.back().key + '\0';
    }
  }
  pending_->page_entries = page_entries_;
  in_flight_ = true;
  return pending_;
}

bool Election::should_take_over(std::size_t audible, Instant now) {
  if (!claim_) return false;
  const Claimant leader = parse_claim(*claim_);
  // A leader that is cut off from servers that this one hears would replace them for nothing.
  if (audible <= leader.audible || abstains_) outheard_since_ = now;
  if (abstains_) return false;
  const bool stale = answered_at_ && *answered_at_ - claim_since_ >= kTakeOverAfter;
  // A restarted coordinator need not wait for its former self. Only once, though, or two with the
  // same name would depose each other for ever.
  const bool predecessor = leader.name == name_ && steps_ == 0;
  return claim_->empty() || predecessor || stale || now - outheard_since_ >= kTakeOverAfter;
}

Election::Outcome Election::answered(std::optional<StoreReply> reply, Instant now) {
  in_flight_ = false;
  if (!reply || !pending_) {
    // The same step goes again. The leader gets a fresh term of grace after an outage.
    due_at_ = now + kRetryInterval;
    claim_since_ = now;
    // The page may have been too large for etcd's gateway, or for the time allowed.
    if (pending_ && pending_->read_from) page_entries_ = (page_entries_ + 1) / 2;
    return Outcome::kNothing;
  }
  const StoreRequest request = std::move(*pending_);
  pending_.reset();
  answered_at_ = now;
  due_at_ = now + kPulseInterval;
  if (claim_ != reply->claim) claim_since_ = now;
  claim_ = reply->claim;
  raft_ = reply->raft;
  if (raft_.index != 0) last_known_index_ = raft_.index;
  note_live_step();
  if (!reply->applied || !request.identity.empty()) {
    identity_ = parse_identity(reply->applied ? request.identity : reply->identity);
  }
  if (request.new_claim.empty()) return Outcome::kNothing;
  // Finding its own new claim means that an earlier try went through.
  // A doubt that is not yet in it ends the term, so that the next begins with that doubt.
  if (reply->claim == request.new_claim && doubt_about_store() <= stamp().doubt) {
    return step_applied(std::move(*reply), request.read_from.has_value());
  }
  entries_.clear();
  if (phase_ != Phase::kStandby) outheard_since_ = now;
  return std::exchange(phase_, Phase::kStandby) == Phase::kLeading ? Outcome::kDeposed
                                                                   : Outcome::kNothing;
}

Election::Outcome Election::step_applied(StoreReply reply, bool was_read) {
  if (!was_read) return Outcome::kCommitted;
  const bool last_page = reply.applied && reply.entries.size() < page_entries_;
  if (reply.applied)
    page_entries_ = std::min(page_entries_ + (page_entries_ / 4) + 1, kStorePageEntries);
  std::ranges::move(reply.entries, std::back_inserter(entries_));
  sync_counts_ = std::move(reply.sync_counts);
  new_sync_counts_.clear();
  phase_ = last_page ? Phase::kLeading : Phase::kLoading;
  return last_page ? Outcome::kElected : Outcome::kNothing;
}

void Election::note_live_step() {
  const Claimant last = parse_claim(claim());
  const bool has_run_since = last.raft.term != 0 && last.raft.term == raft_.term &&
                             (raft_.index == 0 || raft_.index >= last.raft.index);
  if (has_run_since) live_step_ = {last.run, last.step};
}

Doubt Election::doubt_about_store() const {
  const Claimant last = parse_claim(claim());
  if (last.stamp.roll().servers.empty()) return Doubt::kNone;  // It claims to know nothing.
  if (raft_.index != 0 && raft_.index < last.raft.index) return Doubt::kRestored;
  const bool has_restarted = last.raft.term != 0 && last.raft.term != raft_.term;
  const bool ran_meanwhile =
      live_step_ && live_step_->run == last.run && live_step_->number < last.step;
  return has_restarted && !has_note_ && !ran_meanwhile ? Doubt::kNoNote : Doubt::kNone;
}

bool Election::is_store_sound() const {
  const Stamp last = stamp();
  return std::max(last.doubt, doubt_about_store()) == Doubt::kNone && !last.roll().servers.empty();
}

std::vector<StoreEntry> Election::take_entries() { return std::exchange(entries_, {}); }

bool Election::store_reachable(Instant now) const {
  return answered_at_ && now - *answered_at_ < kTakeOverAfter + kPulseInterval;
}

std::string Election::leader() const { return parse_claim(claim_.value_or("")).name; }

Stamp Election::stamp() const { return Stamp::in(claim_.value_or("")); }

}  // namespace farheap::coordinator
