#include "workload/recorder.hpp"

#include <fmt/format.h>

#include <charconv>
#include <string_view>

#include "farheap/errors.hpp"

namespace farheap::chaos {
namespace {

Outcome outcome_of(const std::exception& error) {
  if (dynamic_cast<const Unavailable*>(&error) != nullptr) return Outcome::kUnavailable;
  if (dynamic_cast<const OutcomeUnknown*>(&error) != nullptr) return Outcome::kUnavailable;
  if (dynamic_cast<const PoolFull*>(&error) != nullptr) return Outcome::kPoolFull;
  if (dynamic_cast<const HeapInUse*>(&error) != nullptr) return Outcome::kHeapInUse;
  if (dynamic_cast<const Fenced*>(&error) != nullptr) return Outcome::kFenced;
  if (dynamic_cast<const DataLost*>(&error) != nullptr) return Outcome::kDataLost;
  return Outcome::kOtherError;
}

// One more than the number after "shard", if there is one.
Token place_named_in(std::string_view message) {
  constexpr std::string_view kWord = " shard ";
  const std::size_t at = message.find(kWord);
  if (at == std::string_view::npos) return kAbsent;
  const char* const end = message.data() + message.size();
  Token shard = 0;
  return std::from_chars(message.data() + at + kWord.size(), end, shard).ec == std::errc()
             ? shard + 1
             : kAbsent;
}

}  // namespace

Event Recorder::begin(Call call, Key key) {
  Event event{
      .time = wall_time(), .key = key, .owner = owner_, .call = call, .outcome = Outcome::kBegun};
  event.began = history_.append(event);
  return event;
}

void Recorder::end(Event event, Outcome outcome) {
  event.outcome = outcome;
  event.time = wall_time();
  history_.append(event);
  if (outcome == Outcome::kFenced) fenced_ = true;
}

Outcome Recorder::call(Call call, Key key, FunctionRef<Seen(Token)> body) {
  Event event = begin(call, key);
  try {
    const Seen seen = body(event.began);
    event.seen = seen.value_or(kAbsent);
    event.outcome = seen ? Outcome::kOk : Outcome::kDeclined;
  } catch (const std::exception& error) {
    event.outcome = outcome_of(error);
    event.seen = detail_of(error, event);
    if (event.outcome != Outcome::kFenced || !fenced_)
      fmt::print(stderr, "{}: {}\n", describe(event.began, event), error.what());
  }
  end(event, event.outcome);
  return event.outcome;
}

Token Recorder::detail_of(const std::exception& error, const Event& event) const {
  if (dynamic_cast<const HandedOver*>(&error) != nullptr) return kHandedOver;
  if (dynamic_cast<const Unavailable*>(&error) != nullptr || event.outcome == Outcome::kPoolFull)
    return kChangedNothing;
  if (event.outcome != Outcome::kDataLost) return kAbsent;
  const bool has_one_key =
      event.call == Call::kRead || event.call == Call::kSave || writes(event.call);
  const auto locator = locators_.find(event.key.container);
  return has_one_key && locator != locators_.end() ? locator->second(event.key) + 1
                                                   : place_named_in(error.what());
}

Outcome Recorder::act(Call call, Key key, FunctionRef<void(Token)> body) {
  return this->call(call, key, [&](Token token) {
    body(token);
    return Seen(kAbsent);
  });
}

void Recorder::within(Call call, Key key, FunctionRef<Token()> body) {
  Event event = begin(call, key);
  try {
    event.seen = body();
  } catch (...) {
    end(event, Outcome::kDeclined);
    throw;
  }
  end(event, Outcome::kOk);
}

void Recorder::scanned(Token scan, Key key, Token seen) {
  history_.append({scan, seen, wall_time(), key, owner_, Call::kScanned, Outcome::kOk});
}

}  // namespace farheap::chaos
