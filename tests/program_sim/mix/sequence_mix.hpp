// What `Vector`, `Queue` and `List` share. The state is the position of the first element, and
// then the elements.
#pragma once

#include <algorithm>
#include <utility>

#include "program_sim/mix/mix.hpp"

namespace farheap::sim {

template <class Sequence>
class SequenceMix : public Mix {
 protected:
  using T = typename Sequence::value_type;
  static constexpr Tag kOrigin = 500'000;
  static constexpr bool kHasFront = requires(Sequence sequence) { sequence.pop_front(); };

  explicit SequenceMix(const MixSetting& setting)
      : Mix(setting, {kOrigin}), sequence_(heap().template root<Sequence>(setting.name)) {
    allow_migration<Sequence>(setting.name,
                              [this](const Sequence& old, Sequence& fresh) { copy(old, fresh); });
    add_step(10,
             [this] { size_of(likely_state()) < longest() ? push_back(new_tag()) : pop_any(); });
    add_step(5, [this] { pop_back(); });
    add_step(3, [this] { call("size", size_of, [&] { return sequence_.size(); }); });
    add_step(2, [this] { check_empty(); });
    add_step(2, [this] { read_end(one_in(2)); });
    add_step(1, [this] { read_end_by_stand_in(one_in(2)); });
    add_step(1, [this] {
      call("clear", resizes(0, kAbsent), [&] { return sequence_.clear(), kDone; });
    });
    if constexpr (kHasFront) {
      add_step(5,
               [this] { size_of(likely_state()) < longest() ? push_front(new_tag()) : pop_any(); });
      add_step(6, [this] { pop_front(); });
    }
  }

  Sequence& sequence() { return sequence_; }
  std::size_t longest() const { return is_narrow() ? 3 : 60; }
  static Answer size_of(const State& state) { return state.size() - 1; }
  /// Often near an end, where pushes and pops are, and now and then beyond it.
  std::uint64_t any_index() {
    const std::uint64_t size = size_of(likely_state());
    if (one_in(2)) return below(size + 1);
    return one_in(2) ? 0 : size - std::min(size, below(3));
  }

  static Effect resizes(std::uint64_t size, Tag tag) {
    return [=](State& state) { return state.resize(1 + size, tag), kDone; };
  }
  /// For sequences in which no tag comes twice. It answers with the old tag.
  static Effect revises(Tag identity) {
    return [=](State& state) {
      const auto at = find(state, identity);
      return at == state.end() ? kOutOfRange : std::exchange(*at, revised(*at));
    };
  }
  static State::iterator find(State& state, Tag identity) {
    return std::ranges::find(state.begin() + 1, state.end(), identity, identity_of);
  }

  /// The position of the first element cannot be read.
  bool fits(const State& seen, const State& state) const override {
    return std::equal(seen.begin() + 1, seen.end(), state.begin() + 1, state.end());
  }
  State read_all() override {
    State seen{kOrigin};
    for (const T& value : sequence_.scan()) seen.push_back(tag_in(value));
    require(sequence_.size() == size_of(seen), "size and a scan disagree");
    const Sequence& constant = sequence_;
    auto tag = seen.rbegin();
    for (auto at = constant.end(); at != constant.begin(); ++tag) {
      require(tag + 1 != seen.rend() && tag_in(T(*--at)) == *tag, "a loop backwards disagrees");
    }
    return seen;
  }

 private:
  void copy(const Sequence& old, Sequence& fresh) {
    if constexpr (requires { old.at(0); }) {
      if (one_in(2)) {  // Unlike a scan, these reads do not wait for a sort.
        for (std::uint64_t at = 0; at < old.size(); ++at) fresh.push_back(T(old.at(at)));
        return;
      }
    }
    for (const T& value : old.scan()) fresh.push_back(value);
  }
  void check_empty() {
    call(
        "empty", [](State& state) -> Answer { return size_of(state) == 0; },
        [&]() -> Answer { return sequence_.empty(); });
  }
  void read_end(bool is_back) {
    const auto effect = [=](State& state) {
      return size_of(state) == 0 ? kOutOfRange : state[is_back ? size_of(state) : 1];
    };
    const Sequence& constant = sequence_;
    call(is_back ? "back" : "front", effect,
         [&] { return tag_in(T(is_back ? constant.back() : constant.front())); });
  }
  // A stand-in may give an element that has taken its own one's place, so any whole one will do.
  void read_end_by_stand_in(bool is_back) {
    call(
        is_back ? "back, by a stand-in" : "front, by a stand-in",
        [](State& state) { return size_of(state) == 0 ? kOutOfRange : kDone; },
        [&] {
          const T value = is_back ? T(sequence_.back()) : T(sequence_.front());
          return tag_in(value) == kTorn ? kTorn : kDone;
        });
  }
  void push_back(Tag tag) {
    call(
        fmt::format("push_back {}", tag), [=](State& state) { return state.push_back(tag), kDone; },
        [&] { return sequence_.push_back(value_of<T>(tag)), kDone; });
  }
  void push_front(Tag tag) {
    const auto effect = [=](State& state) {
      state.insert(state.begin() + 1, tag);
      --state.front();
      return kDone;
    };
    call(fmt::format("push_front {}", tag), effect,
         [&] { return sequence_.push_front(value_of<T>(tag)), kDone; });
  }
  void pop_any() {
    if constexpr (kHasFront) {
      if (one_in(2)) return pop_front();
    }
    pop_back();
  }
  void pop_back() {
    const auto effect = [](State& state) {
      if (size_of(state) == 0) return kAbsent;
      const Tag tag = state.back();
      state.pop_back();
      return tag;
    };
    call("pop_back", effect, [&] { return tag_or_absent(sequence_.pop_back()); });
  }
  void pop_front() {
    const auto effect = [](State& state) {
      if (size_of(state) == 0) return kAbsent;
      const Tag tag = state[1];
      state.erase(state.begin() + 1);
      ++state.front();
      return tag;
    };
    call("pop_front", effect, [&] { return tag_or_absent(sequence_.pop_front()); });
  }

  Sequence sequence_;
};

}  // namespace farheap::sim
