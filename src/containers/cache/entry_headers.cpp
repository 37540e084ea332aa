#include "containers/cache/entry_headers.hpp"

#include <atomic>
#include <chrono>
#include <mutex>
#include <string>
#include <utility>

#include "agents/slice_agent.hpp"
#include "base/pause_point.hpp"
#include "client/heap_session.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/freshness.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {
namespace {

// More than the pending puts and the line look ahead together.
constexpr std::size_t kMostQuestions = 512;
// A fetch can turn to the other copy, and a question cannot.
constexpr std::chrono::milliseconds kLongestAnswerTime{5};
// A server of release 0.4 refuses every question.
constexpr std::chrono::seconds kRestAfterRefusal{1};

std::optional<EntryOutline> outline_in(const client::AgentPage& page) {
  const auto slices = protocol::decode<agents::SliceResult>(page.result);
  if (page.handed_back || !slices) return std::nullopt;
  if (slices->empty()) return EntryOutline();
  if (slices->front().bytes.size() != sizeof(EntryOutline)) return std::nullopt;
  return Stored<EntryOutline>::load(slices->front().bytes);
}

}  // namespace

HeldEntry& HeldEntry::operator=(HeldEntry&& other) noexcept {
  reset();
  pin_ = std::move(other.pin_);
  unread_ = std::exchange(other.unread_, std::nullopt);
  return *this;
}

bool HeldEntry::try_resize(runtime::Headroom& headroom) {
  if (pin_.exists() && pin_.view().size() == headroom.value_bytes()) return true;
  const EntryHeader kept = header();
  std::string scratch;
  if (!unwrap(pin_).try_resize(pin_, headroom, Stored<EntryHeader>::bytes(kept, scratch))) {
    return false;
  }
  unread_.reset();
  return true;
}

void HeldEntry::erase() {
  pin_.erase();
  unread_.reset();
}

void HeldEntry::reset() noexcept {
  if (std::exchange(unread_, std::nullopt)) unwrap(pin_).leave_unread(pin_);
  pin_.reset();
}

struct EntryHeaders::Question {
  std::string key;
  std::uint64_t hash = 0;
  Instant asked_at;
  std::atomic<bool> has_ended{false};
  std::optional<EntryOutline> answer;
};

void EntryHeaders::look_ahead(std::span<const std::string_view> keys, Access access) {
  if (!should_ask()) return void(space_.prefetch(keys, access));
  for (const std::string_view key : keys) {
    if (!space_.is_local(key)) ask(key);
  }
}

EntryOutline EntryHeaders::read(std::string_view key) {
  if (are_large_() && !space_.is_local(key) && should_ask()) {
    const std::shared_ptr<Question> question = ask(key);
    const std::optional<EntryOutline> answer = await(question);
    if (answer && !space_.read_if_resident(key) && is_current(*question)) return *answer;
  }
  return EntryOutline::of(space_.read(key, Access::kNormal).bytes());
}

HeldEntry EntryHeaders::hold(std::string_view key, Access access) {
  if (are_large_() && !space_.is_local(key) && should_ask()) {
    const std::shared_ptr<Question> question = ask(key);
    const std::optional<EntryOutline> answer = await(question);
    if (WritePin pin = answer ? space_.pin_unread(key) : WritePin(); pin.is_held()) {
      HeldEntry entry(std::move(pin), answer);
      if (is_current(*question)) return entry;
    }
  }
  return HeldEntry(space_.write(key, access));
}

bool EntryHeaders::should_ask() {
  if (!are_large_() || space_.is_wholly_resident() || space_.heap().lost_shards().any()) {
    return false;
  }
  const Instant now = Clock::now();
  const std::lock_guard lock(mutex_);
  return now >= resume_at_ && (!overdue_ || overdue_->has_ended);
}

bool EntryHeaders::is_current(const Question& question) const {
  return runtime::is_fresh({.asked = question.asked_at,
                            .slot = runtime::Provenance::Slot::kEmpty,
                            .departures = departures_.get(),
                            .hash = question.hash},
                           space_.drop_gate());
}

std::shared_ptr<EntryHeaders::Question> EntryHeaders::ask(std::string_view key) {
  std::unique_lock lock(mutex_);
  if (const auto found = by_key_.find(key); found != by_key_.end()) {
    const Question& earlier = *found->second;
    if (is_current(earlier) && (!earlier.has_ended || earlier.answer)) return found->second;
    by_key_.erase(found);
  }
  if (asked_.size() == kMostQuestions) {
    const auto oldest = by_key_.find(asked_.front()->key);
    if (oldest != by_key_.end() && oldest->second == asked_.front()) by_key_.erase(oldest);
    asked_.pop_front();
  }
  if (!departures_) departures_ = space_.departures();
  std::shared_ptr<Question> question = asked_.emplace_back(std::make_shared<Question>());
  question->key = key;
  question->hash = space_.hash(key);
  question->asked_at = Clock::now();
  by_key_.emplace(question->key, question);
  lock.unlock();

  space_.heap().session().call_agent(
      {.container = space_.id(),
       .shard = space_.heap().shard_of(question->hash),
       .agent = std::string(agents::kSliceAgent),
       .arguments = protocol::encode(agents::OutlineArguments{sizeof(EntryHeader)}),
       .keys = {question->key},
       .may_hand_back = true},
      [question](const std::exception_ptr& error, const client::AgentPage& page) {
        if (!error) question->answer = outline_in(page);
        question->has_ended = true;
      });
  return question;
}

std::optional<EntryOutline> EntryHeaders::await(const std::shared_ptr<Question>& question) {
  const auto has_ended = [&] { return question->has_ended.load(); };
  const bool is_in_time =
      has_ended() || runtime::wait_no_later_than(Clock::now() + kLongestAnswerTime, has_ended);
  pause_point("cache.outlined");
  if (is_in_time && question->answer) return question->answer;
  const Instant now = Clock::now();
  const std::lock_guard lock(mutex_);
  overdue_ = question;
  if (is_in_time) resume_at_ = now + kRestAfterRefusal;
  return std::nullopt;
}

}  // namespace farheap::containers
