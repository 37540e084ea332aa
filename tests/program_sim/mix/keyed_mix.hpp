// What the maps and the cache share. The state has a slot for each key.
#pragma once

#include <algorithm>
#include <utility>

#include "program_sim/mix/mix.hpp"

namespace farheap::sim {

class KeyedMix : public Mix {
 protected:
  using Key = std::uint64_t;

  KeyedMix(const MixSetting& setting, std::size_t keys)
      : Mix(setting, State(keys, kAbsent)), keys_(keys) {}

  std::size_t keys() const { return keys_; }
  /// A few keys are far busier than the rest.
  Key any_key() { return below(one_in(is_narrow() ? 8 : 2) ? keys_ : 2); }

  static Effect reads(Key key);
  static Effect looks_for(Key key);
  static Effect writes(Key key, Tag tag);
  /// It answers with the old tag.
  static Effect exchanges(Key key, Tag tag);
  /// These two answer whether they changed anything.
  static Effect inserts(Key key, Tag tag);
  static Effect erases(Key key);
  static Answer clears(State& state);

  /// Whether the library may drop any entry by itself.
  virtual bool may_lack_entries() const { return false; }
  bool fits(const State& seen, const State& state) const override;
  /// Each key comes back by itself.
  bool may_survive(const State& seen) override;
  /// For loops and counts, which may see each key as it was at any moment of the call.
  void check_loop(const std::string& what, FunctionRef<void(State&)> loop, Key first, Key end);
  void check_count(FunctionRef<std::uint64_t()> count);
  /// `evict` must save the key.
  void check_evict(Key key, FunctionRef<void()> evict);

  /// For `detail::StandardMapCalls`. The last three convert keys and tags for the map, and back.
  template <class Map>
  void add_standard_steps(Map& map, auto key_of, auto value_of_tag, auto tag_of_value) {
    using V = typename Map::mapped_type;
    add_step(1, [=, this, &map] {
      const Key key = any_key();
      const auto effect = [=](State& state) {
        return state[key] == kAbsent ? kOutOfRange : state[key];
      };
      call(fmt::format("at {}", key), effect, [&] {
        const V value = map.at(key_of(key));
        return tag_of_value(value);
      });
    });
    add_step(3, [=, this, &map] {
      const Key key = any_key();
      const Tag tag = new_tag();
      const V value = value_of_tag(tag);
      if (one_in(3)) {
        call(fmt::format("[{}] = {}", key, tag), writes(key, tag),
             [&] { return map[key_of(key)] = value, kDone; });
      } else if (one_in(2)) {
        call(fmt::format("try_emplace {} {}", key, tag), inserts(key, tag),
             [&]() -> Answer { return map.try_emplace(key_of(key), value).second; });
      } else {
        call(
            fmt::format("insert_or_assign {} {}", key, tag),
            [=](State& state) -> Answer { return std::exchange(state[key], tag) == kAbsent; },
            [&]() -> Answer { return map.insert_or_assign(key_of(key), value).second; });
      }
    });
    // It is atomic for one key, and must spare a value that has replaced the one that it tested.
    add_step(2, [=, this, &map] {
      const Key key = any_key();
      const States states = history().since(next_moment());
      const Tag tag = states.begin()->at(key);
      const auto has_tag = [&](const State& state) { return state[key] == tag; };
      if (tag == kAbsent || !std::ranges::all_of(states, has_tag)) return;
      const auto effect = [=](State& state) { return state[key] == tag ? erases(key)(state) : 0; };
      call(fmt::format("erase_if {} is {}", key, tag), effect, [&] {
        Answer erased = kNotMade;
        attempt("erase_if", [&] {
          try {
            erased = map.erase_if([&](const auto& entry) {
              return tag_of_value(entry.second) == tag && (linger(), true);
            });
          } catch (const PartlyDone& error) {
            erased = error.steps();
            throw;
          }
        });
        return erased;
      });
    });
  }

 private:
  std::size_t keys_;
};

}  // namespace farheap::sim
