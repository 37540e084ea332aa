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

 private:
  std::size_t keys_;
};

}  // namespace farheap::sim
