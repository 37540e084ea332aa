#include "client/shard_stream.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.hpp"
#include "protocol/safety_rules.hpp"

namespace farheap::client {
namespace {

// Each has a frame sent again from its start, so past this many, moving bytes prove nothing.
constexpr std::uint64_t kMostSetbacks = 4;

}  // namespace

void ShardStream::follow(const protocol::Shard& shard) {
  const bool lost_for_good = shard.lost && shard.ousted.empty();
  if (lost_for_good || std::ranges::all_of(shard.members, &protocol::Member::complete)) {
    uneven_ = false;
  }
  if (shard.epoch == epoch_) return;
  epoch_ = shard.epoch;
  earlier_epochs_runs_ = saved_runs_ + (runs_.size() - spent_);
  copies_.clear();
  for (const protocol::Member& member : shard.members) {
    rewind(copies_.emplace_back(Copy{.server = member.server, .acknowledged = saved_runs_}));
  }
}

void ShardStream::append(Run run) {
  started_ ? number(std::move(run)) : held_back_.push_back(std::move(run));
}

void ShardStream::level(std::vector<Run> levelling) {
  levelling_runs_ += levelling.size();
  for (Run& run : levelling) number(std::move(run));
}

void ShardStream::start() {
  started_ = true;
  for (Run& run : std::exchange(held_back_, {})) number(std::move(run));
}

void ShardStream::number(Run run) {
  run.first_number = std::exchange(next_number_, next_number_ + run.records->record_count);
  runs_.push_back(std::move(run));
}

ShardStream::Copy* ShardStream::find_copy(protocol::ServerId server) {
  for (Copy& copy : copies_) {
    if (copy.server == server) return &copy;
  }
  return nullptr;
}

const Run* ShardStream::next_run(const Copy& copy) const {
  const std::size_t index = spent_ + (copy.sent - saved_runs_);
  if (index >= runs_.size()) return nullptr;
  const Run& run = runs_[index];
  return copy.holds_through == 0 || run.first_number <= copy.holds_through ? &run : nullptr;
}

bool ShardStream::awaits_only(FunctionRef<bool(protocol::ServerId)> matches) const {
  const auto is_awaited = [this](const Copy& copy) { return copy.acknowledged <= saved_runs_; };
  const auto is_in_the_way = [&](const Copy& copy) {
    return is_awaited(copy) &&
           (copy.setbacks > kMostSetbacks || copy.holds_through != 0 || !matches(copy.server));
  };
  return spent_ != runs_.size() && copies_.size() > 1 && std::ranges::any_of(copies_, is_awaited) &&
         std::ranges::none_of(copies_, is_in_the_way);
}

void ShardStream::rewind(Copy& copy) {
  copy.sent = std::max(copy.acknowledged, saved_runs_);
  copy.told_saved = {};
  copy.is_owed_note = true;
  copy.holds_through = 0;
  copy.attempt = ++last_attempt_;
}

void ShardStream::note_answer(Copy& copy, protocol::DataStatus status, std::uint64_t position,
                              std::uint64_t number) {
  FARHEAP_CHECK(position <= copy.sent && number < next_number_);
  copy.seen = std::max(copy.seen, number);
  if (status == protocol::DataStatus::kHeld && copy.holds_through == 0)
    copy.holds_through = next_number_ - 1;
  if (copy.holds_through == 0) copy.acknowledged = position;
  // No watermark is sent before the stream flows.
  if (status == protocol::DataStatus::kKept && position > saved_runs_ && flowing())
    runs_[spent_ + (position - saved_runs_) - 1].awaits_watermark = true;
  for (Copy& each : copies_) {
    if (each.holds_through != 0 && each.holds_through <= seen_by_all()) rewind(each);
  }
}

std::uint64_t ShardStream::seen_by_all() const {
  return std::ranges::min_element(copies_, {}, &Copy::seen)->seen;
}

void ShardStream::take_saved(std::vector<Run>& saved) {
  absl::InlinedVector<std::uint64_t, 3> acknowledged;
  for (const Copy& copy : copies_) acknowledged.push_back(copy.acknowledged);
  for (const auto prefix = protocol::saved_prefix(acknowledged); saved_runs_ < prefix;
       ++saved_runs_) {
    FARHEAP_CHECK(spent_ < runs_.size() && runs_[spent_].first_number == saved_number_ + 1);
    saved_number_ += runs_[spent_].records->record_count;
    saved.push_back(std::move(runs_[spent_++]));
  }
  for (Copy& copy : copies_) copy.sent = std::max(copy.sent, saved_runs_);
  if (2 * spent_ >= runs_.size()) {
    runs_.erase(runs_.begin(), runs_.begin() + static_cast<std::ptrdiff_t>(spent_));
    spent_ = 0;
  }
}

std::vector<Run> ShardStream::take_all() {
  runs_.erase(runs_.begin(), runs_.begin() + static_cast<std::ptrdiff_t>(spent_));
  spent_ = 0;
  std::ranges::move(std::exchange(held_back_, {}), std::back_inserter(runs_));
  return std::exchange(runs_, {});
}

}  // namespace farheap::client
