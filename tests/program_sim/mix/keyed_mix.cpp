#include "program_sim/mix/keyed_mix.hpp"

namespace farheap::sim {
namespace {

bool has_held(const States& states, std::size_t slot, Tag tag) {
  return std::ranges::any_of(states, [&](const State& state) { return state[slot] == tag; });
}

}  // namespace

Effect KeyedMix::reads(Key key) {
  return [=](State& state) { return state[key]; };
}

Effect KeyedMix::looks_for(Key key) {
  return [=](State& state) -> Answer { return state[key] != kAbsent; };
}

Effect KeyedMix::writes(Key key, Tag tag) {
  return [=](State& state) {
    state[key] = tag;
    return kDone;
  };
}

Effect KeyedMix::exchanges(Key key, Tag tag) {
  return [=](State& state) { return std::exchange(state[key], tag); };
}

Effect KeyedMix::inserts(Key key, Tag tag) {
  return [=](State& state) -> Answer {
    if (state[key] != kAbsent) return 0;
    state[key] = tag;
    return 1;
  };
}

Effect KeyedMix::erases(Key key) {
  return [=](State& state) -> Answer { return std::exchange(state[key], kAbsent) != kAbsent; };
}

Answer KeyedMix::clears(State& state) {
  std::ranges::fill(state, kAbsent);
  return kDone;
}

bool KeyedMix::fits(const State& seen, const State& state) const {
  return std::ranges::equal(seen, state, [&](Tag seen_tag, Tag tag) {
    return seen_tag == tag || (seen_tag == kAbsent && may_lack_entries());
  });
}

bool KeyedMix::may_survive(const State& seen) {
  for (Key key = 0; key < keys_; ++key) {
    if (seen[key] == kAbsent && may_lack_entries()) continue;
    if (has_held(history().since_saved(key), key, seen[key])) continue;
    model().world().trace("key {} cannot be {}", key, seen[key]);
    return false;
  }
  return true;
}

void KeyedMix::check_loop(const std::string& what, FunctionRef<void(State&)> loop, Key first,
                          Key end) {
  const Moment began = next_moment();
  model().world().trace("#{} {}", began, what);
  State seen(keys_, kAbsent);
  if (!attempt(what, [&] { loop(seen); })) return;
  const States states = history().since(began);
  for (Key key = 0; key < keys_; ++key) {
    require(key >= first && key < end ? has_held(states, key, seen[key]) : seen[key] == kAbsent,
            fmt::format("#{} {} gave {} for key {}", began, what, seen[key], key));
  }
}

void KeyedMix::check_count(FunctionRef<std::uint64_t()> count) {
  const Moment began = next_moment();
  model().world().trace("#{} size", began);
  std::uint64_t size = 0;
  if (!attempt("size", [&] { size = count(); })) return;
  const States states = history().since(began);
  std::uint64_t least = 0;
  std::uint64_t most = 0;
  for (Key key = 0; key < keys_; ++key) {
    const auto is_there = [&](const State& state) { return state[key] != kAbsent; };
    least += std::ranges::all_of(states, is_there);
    most += std::ranges::any_of(states, is_there);
  }
  require(size >= least && size <= most,
          fmt::format("#{} size gave {}, and not {} to {}", began, size, least, most));
}

void KeyedMix::check_evict(Key key, FunctionRef<void()> evict) {
  const Moment began = next_moment();
  if (!attempt("evict", evict)) return;
  model().world().trace("#{} evicted key {}", began, key);
  history().note_saved(began, key);
}

}  // namespace farheap::sim
