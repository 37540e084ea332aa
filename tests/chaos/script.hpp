// Writes a history by hand, for tests of the checker.
#pragma once

#include <map>
#include <vector>

#include "check/check.hpp"

namespace farheap::chaos {

class Script {
 public:
  Script() { restart(); }

  /// Later calls are a new owner's, whose open has succeeded.
  void restart() {
    owner = ++last_owner_;
    call(Call::kOpen);
  }

  Position begin(Call call) {
    events_.push_back({0, kAbsent, now_us, key, owner, call, Outcome::kBegun});
    return events_.size() - 1;
  }
  void end(Position began, Token seen = kAbsent, Outcome outcome = Outcome::kOk) {
    Event event = events_[began];
    event.began = began;
    event.seen = seen;
    event.time = now_us;
    event.outcome = outcome;
    events_.push_back(event);
  }
  Position call(Call call, Token seen = kAbsent, Outcome outcome = Outcome::kOk) {
    const Position began = begin(call);
    end(began, seen, outcome);
    return began;
  }
  Token put() { return call(Call::kPut); }
  void read(Token seen) { call(Call::kRead, seen); }
  void flush() { call(Call::kFlush); }

  Report check() const {
    Report report;
    check_history("heap", events_, episodes, report);
    return report;
  }
  std::vector<Violation> violations() const {
    std::vector<Violation> found;
    for (const auto& [kind, count] : check().counts) found.insert(found.end(), count, kind);
    return found;
  }

  Key key;
  Owner owner = 0;
  WallTime now_us = 0;
  std::vector<Episode> episodes;

 private:
  std::vector<Event> events_{Event{}};
  Owner last_owner_ = 0;
};

}  // namespace farheap::chaos
