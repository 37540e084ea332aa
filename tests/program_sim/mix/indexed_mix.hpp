// What `Vector` and `Queue` share.
#pragma once

#include <span>

#include "program_sim/mix/sequence_mix.hpp"

namespace farheap::sim {

template <class Sequence>
class IndexedMix : public SequenceMix<Sequence> {
 protected:
  using Base = SequenceMix<Sequence>;
  using Base::any_index, Base::attempt, Base::below, Base::call, Base::history, Base::kDone,
      Base::kOutOfRange, Base::likely_state, Base::new_tag, Base::sequence, Base::size_of;
  using T = typename Base::T;

  explicit IndexedMix(const MixSetting& setting) : Base(setting) {
    this->add_step(5, [this] { at(any_index()); });
    this->add_step(5, [this] { evict(any_index()); });
    this->add_lone_step(1, [this] { sort(); });
    this->add_lone_step(1, [this] { reverse(); });
    if constexpr (std::is_same_v<T, Block>)
      this->add_step(2, [this] { append(below(this->longest())); });
  }

  /// Each end is where it has been since the save, and each position has what it has had.
  bool may_survive(const State& seen) override {
    const auto has_same_elements = [&](const State& state) {
      return std::is_permutation(seen.begin() + 1, seen.end(), state.begin() + 1, state.end());
    };
    if (history().is_sorting() &&
        std::ranges::any_of(history().since(next_moment()), has_same_elements)) {
      return true;
    }
    const States states = history().since_saved();
    const auto has_held = [&](Tag position, Tag tag) {
      return std::ranges::any_of(states, [&](const State& state) {
        return position - state.front() < size_of(state) &&
               state[1 + position - state.front()] == tag;
      });
    };
    return std::ranges::any_of(states, [&](const State& with_front) {
      const Tag front = with_front.front();
      for (std::size_t index = 0; index < size_of(seen); ++index) {
        if (!has_held(front + index, seen[1 + index])) return false;
      }
      return std::ranges::any_of(states, [&](const State& with_end) {
        return with_end.front() + size_of(with_end) == front + size_of(seen);
      });
    });
  }

 private:
  void at(std::uint64_t index) {
    call(
        fmt::format("at {}", index),
        [=](State& state) { return index < size_of(state) ? state[1 + index] : kOutOfRange; },
        [&] { return tag_in(T(sequence().at(index))); });
  }
  void evict(std::uint64_t index) {
    call(
        fmt::format("evict {}", index), [](State&) { return kDone; },
        [&] {
          try {
            sequence().evict(index);
          } catch (const std::out_of_range&) {  // NOLINT(bugprone-empty-catch): it has been popped.
          }
          return kDone;
        });
  }
  void append(std::size_t count) {
    if (size_of(likely_state()) >= this->longest()) return;
    State tags;
    std::vector<T> values;
    while (tags.size() < count) values.push_back(value_of<T>(tags.emplace_back(new_tag())));
    call(
        fmt::format("append {}", count),
        [=](State& state) { return state.insert(state.end(), tags.begin(), tags.end()), kDone; },
        [&] { return sequence().append(values), kDone; });
  }
  // One that throws may leave any order. It has only ever left these two.
  void sort() {
    const auto effect = [](State& state) {
      return std::sort(state.begin() + 1, state.end()), kDone;
    };
    const auto less = [](const T& a, const T& b) { return tag_in(a) < tag_in(b); };
    history().note_sorting(true);
    if (call(
            "sort", effect, [&] { return sequence().sort(less), kDone; },
            Base::Timing::kPerhapsIfItThrows)) {
      note_reordered();
    }
    history().note_sorting(false);
  }
  void reverse() {
    const auto effect = [](State& state) {
      return std::reverse(state.begin() + 1, state.end()), kDone;
    };
    bool is_unknown = false;
    const auto make = [&] {
      try {
        sequence().rearrange([](auto all) { std::reverse(all.begin(), all.end()); });
      } catch (const OutcomeUnknown&) {
        is_unknown = true;
        throw;
      }
      return kDone;
    };
    if (call("reverse", effect, make)) note_reordered();
    if (!is_unknown) return;
    for (State state : history().since(next_moment())) {
      effect(state);
      history().allow_at_restart(std::move(state));
    }
  }
  void note_reordered() {
    if (size_of(likely_state()) > 1) history().note_saved(next_moment());
  }
};

}  // namespace farheap::sim
