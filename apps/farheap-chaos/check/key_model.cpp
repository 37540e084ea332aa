#include "check/key_model.hpp"

#include <algorithm>
#include <utility>

namespace farheap::chaos {

template <class Visit>
void KeyModel::for_each_readable(Position began, Visit visit) {
  for (Version& version : current_) visit(version);
  for (auto at = past_.rbegin(); at != past_.rend() && at->overwritten > began; ++at) visit(*at);
}

template <class Test>
void KeyModel::overwrite(Position ended, Test test) {
  std::erase_if(current_, [&](const Version& version) {
    if (!test(version)) return false;
    past_.push_back(version);
    past_.back().overwritten = ended;
    return true;
  });
}

void KeyModel::begin_write(Position began, bool erases) {
  Position since = began;
  for (const Version& version : current_) {
    if (erases && version.absent) since = std::min(since, version.since);
  }
  current_.push_back({.began = began, .since = since, .absent = erases});
}

void KeyModel::end_write(Position began, Position ended) {
  end_doubtful_write(began, ended);
  overwrite_others(began, began, ended);
}

void KeyModel::end_doubtful_write(Position began, Position ended) {
  for (Version& version : current_) {
    if (version.began == began) version.effective = std::min(version.effective, ended);
  }
}

void KeyModel::cancel_write(Position began) {
  std::erase_if(current_, [&](const Version& version) { return version.began == began; });
}

std::optional<Violation> KeyModel::observe(Token seen, Position began, Position ended,
                                           bool replaces) {
  if (broken_) return std::nullopt;
  Version* match = nullptr;
  int matches = 0;
  bool only_inherited = true;
  for_each_readable(began, [&](Version& version) {
    only_inherited = only_inherited && (version.inherited || version.effective > began);
    if (seen == kAbsent ? version.absent : !version.absent && version.began == seen) {
      match = &version;
      ++matches;
    }
  });
  if (match == nullptr) {
    broken_ = true;
    return only_inherited ? Violation::kLostSave : Violation::kStaleRead;
  }
  if (matches > 1) {  // Any of several erasures may have been seen.
    overwrite_others(std::nullopt, began, ended);
    return std::nullopt;
  }
  if (replaces && std::exchange(match->replaced, true)) {
    broken_ = true;
    return Violation::kLostUpdate;
  }
  match->effective = std::min(match->effective, ended);
  const Position kept = match->began;
  if (match->inherited) rule_out_other_inheritance(kept);
  overwrite_others(kept, began, ended);
  // An update's own value follows the one that it saw, however late that one's call ends.
  if (replaces) overwrite(ended, [&](const Version& version) { return version.began == kept; });
  return std::nullopt;
}

void KeyModel::saved(Position began) { saved_ = std::max(saved_, began); }

void KeyModel::forget(Position oldest_call, Position flushed) {
  const Position limit = std::min(oldest_call, std::max(saved_, flushed));
  past_.erase(past_.begin(), std::ranges::lower_bound(past_, limit, {}, &Version::overwritten));
}

bool KeyModel::hand_over(Position flushed, Position fence) {
  std::vector<Version> survivors;
  bool may_be_absent = false;
  for_each_readable(std::max(saved_, flushed), [&](const Version& version) {
    if (version.since > fence || (version.absent && std::exchange(may_be_absent, true))) return;
    survivors.push_back(
        {.began = version.began, .effective = 0, .absent = version.absent, .inherited = true});
  });
  current_ = std::move(survivors);
  past_ = {};
  saved_ = 0;
  return !current_.empty() || std::exchange(broken_, true);
}

// With no `kept`, every erasure is kept.
void KeyModel::overwrite_others(std::optional<Position> kept, Position began, Position ended) {
  overwrite(ended, [&](const Version& version) {
    return version.effective < began && (kept ? version.began != *kept : !version.absent);
  });
}

void KeyModel::rule_out_other_inheritance(Position kept) {
  const auto other = [&](const Version& version) {
    return version.inherited && version.began != kept;
  };
  std::erase_if(current_, other);
  std::erase_if(past_, other);
}

}  // namespace farheap::chaos
