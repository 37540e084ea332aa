// The calls of a `HashMap` whose values are of this type.
#pragma once

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "farheap/hash_map.hpp"
#include "program_sim/mix/keyed_mix.hpp"

namespace farheap::sim {

template <class V>
class HashMapMix : public KeyedMix {
 public:
  explicit HashMapMix(const MixSetting& setting)
      : KeyedMix(setting, 24), map_(heap().template root<HashMap<Key, V>>(setting.name)) {
    allow_migration<HashMap<Key, V>>(setting.name, kCopyEntries);
    add_step(8, [this] { get(any_key()); });
    add_step(8, [this] { put(any_key(), new_tag()); });
    add_step(2, [this] { insert(any_key(), new_tag()); });
    add_step(4, [this] { update(any_key(), new_tag()); });
    add_step(3, [this] { erase(any_key()); });
    add_step(1, [this] { discard(any_key()); });
    add_step(1, [this] { take(any_key()); });
    add_step(2, [this] { read_under_guard(any_key()); });
    add_step(2, [this] { write_under_guard(any_key(), new_tag()); });
    add_step(2, [this] { put_in_group(any_key(), new_tag()); });
    add_step(1, [this] { call("clear", clears, [&] { return map_.clear(), kDone; }); });
    add_step(2, [this] { check_count([&] { return map_.size(); }); });
    add_step(1, [this] { check_loop("loop", [&](State& seen) { loop(seen); }, 0, keys()); });
    add_step(1, [this] { get_many(below(keys())); });
    add_step(6, [this] {
      const Key key = any_key();
      check_evict(key, [&] { map_.ref(key).evict(); });
    });
    add_step(2, [this] { attempt("prefetch", [&] { map_.ref(any_key()).prefetch(); }); });
    add_standard_steps(map_, std::identity(), value_of<V>,
                       [](const V& value) { return tag_in(value); });
  }

 protected:
  HashMap<Key, V>& map() { return map_; }

 private:
  State read_all() override {
    State seen(keys(), kAbsent);
    loop(seen);
    for (Key key = 0; key < keys(); ++key) {
      require(tag_or_absent(map_.get(key)) == seen[key], "a loop and a get disagree");
    }
    require(map_.size() == keys() - std::ranges::count(seen, kAbsent), "size and a loop disagree");
    return seen;
  }

  void loop(State& seen) {
    for (const auto& [key, value] : map_) {
      require(std::exchange(seen.at(key), tag_in(value)) == kAbsent, "a loop gave a key twice");
    }
  }
  void get(Key key) {
    call(fmt::format("get {}", key), reads(key), [&] { return tag_or_absent(map_.get(key)); });
  }
  void get_many(Key first) {
    std::vector<Key> wanted;
    for (Key key = first; key < keys(); ++key) wanted.push_back(key);
    const auto read = [&](State& seen) {
      Key key = first;
      for (const auto& value : map_.get_many(wanted)) seen[key++] = tag_or_absent(value);
    };
    check_loop("get_many", read, first, keys());
  }
  void put(Key key, Tag tag) {
    call(fmt::format("put {} {}", key, tag), writes(key, tag),
         [&] { return map_.put(key, value_of<V>(tag)), kDone; });
  }
  void insert(Key key, Tag tag) {
    call(fmt::format("insert {} {}", key, tag), inserts(key, tag),
         [&]() -> Answer { return map_.insert(key, value_of<V>(tag)); });
  }
  void update(Key key, Tag tag) {
    call(fmt::format("update {} {}", key, tag), exchanges(key, tag), [&] {
      return map_.update(key, [&](V& value) {
        linger();
        const V old = std::exchange(value, value_of<V>(tag));
        return old == V{} ? kAbsent : tag_in(old);
      });
    });
  }
  void erase(Key key) {
    call(fmt::format("erase {}", key), erases(key), [&]() -> Answer { return map_.erase(key); });
  }
  void discard(Key key) {
    call(fmt::format("discard {}", key), writes(key, kAbsent),
         [&] { return map_.discard(key), kDone; });
  }
  void take(Key key) {
    call(fmt::format("take {}", key), exchanges(key, kAbsent),
         [&] { return tag_or_absent(map_.take(key)); });
  }
  void read_under_guard(Key key) {
    call(fmt::format("find {}", key), reads(key), [&] {
      const auto guard = map_.find(key);
      const Tag tag = tag_or_absent(guard);
      linger();
      require(tag_or_absent(guard) == tag, "a value changed under a read guard");
      return tag;
    });
  }
  void write_under_guard(Key key, Tag tag) {
    call(fmt::format("find_for_write {} {}", key, tag), writes(key, tag), [&] {
      auto guard = map_.find_for_write(key);
      if constexpr (std::is_same_v<V, Block>) {
        if (guard) guard->words.front() = tag;  // Half written, which nobody else may see.
      }
      linger();
      guard.assign(value_of<V>(tag));
      return kDone;
    });
  }
  void put_in_group(Key key, Tag tag) {
    call(fmt::format("put in a group {} {}", key, tag), exchanges(key, tag), [&] {
      return heap().atomically([&](Group& group) {
        const Tag old = tag_or_absent(group.get(map_, key));
        group.put(map_, key, value_of<V>(tag));
        return old;
      });
    });
  }

  HashMap<Key, V> map_;
};

}  // namespace farheap::sim
