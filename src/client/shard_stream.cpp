#include "client/shard_stream.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "protocol/safety_rules.hpp"

namespace farheap::client {

void ShardStream::follow(const protocol::Shard& shard) {
  if (shard.epoch == epoch_) return;
  epoch_ = shard.epoch;
  if (started_) earlier_epochs_runs_ = saved_runs_ + (runs_.size() - spent_);
  copies_.clear();
  for (const protocol::Member& member : shard.members) {
    rewind(copies_.emplace_back(Copy{.server = member.server, .acknowledged = saved_runs_}));
  }
}

void ShardStream::append(Run run) {
  runs_.push_back(std::move(run));
  if (started_) number_from(runs_.size() - 1);
}

void ShardStream::start(std::vector<Run> levelling) {
  levelling_runs_ = levelling.size();
  std::ranges::move(runs_, std::back_inserter(levelling));
  runs_ = std::move(levelling);
  started_ = true;
  number_from(0);
}

void ShardStream::number_from(std::size_t index) {
  for (; index < runs_.size(); ++index) {
    runs_[index].first_number = next_number_;
    next_number_ += runs_[index].record_count;
  }
}

ShardStream::Copy* ShardStream::find_copy(protocol::ServerId server) {
  for (Copy& copy : copies_) {
    if (copy.server == server) return &copy;
  }
  return nullptr;
}

const Run* ShardStream::next_run(const Copy& copy) const {
  const std::size_t index = spent_ + (copy.sent - saved_runs_);
  return started_ && index < runs_.size() ? &runs_[index] : nullptr;
}

void ShardStream::rewind(Copy& copy) {
  copy.sent = std::max(copy.acknowledged, saved_runs_);
  copy.told_saved = 0;
  copy.attempt = ++last_attempt_;
}

void ShardStream::take_saved(std::vector<Run>& saved) {
  absl::InlinedVector<std::uint64_t, 3> acknowledged;
  for (const Copy& copy : copies_) acknowledged.push_back(copy.acknowledged);
  for (const auto prefix = protocol::saved_prefix(acknowledged); saved_runs_ < prefix;
       ++saved_runs_) {
    saved_number_ += runs_[spent_].record_count;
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
  return std::exchange(runs_, {});
}

}  // namespace farheap::client
