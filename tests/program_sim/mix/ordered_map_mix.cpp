#include "farheap/ordered_map.hpp"
#include "program_sim/mix/keyed_mix.hpp"

namespace farheap::sim {
namespace {

class OrderedMapMix final : public KeyedMix {
 public:
  explicit OrderedMapMix(const MixSetting& setting)
      : KeyedMix(setting, 96),
        map_(heap().root<OrderedMap<std::string, std::string>>(setting.name)) {
    allow_migration<decltype(map_)>(setting.name, kCopyEntries);
    add_step(6, [this] { get(any_key()); });
    add_step(8, [this] { put(any_key(), new_tag()); });
    add_step(2, [this] { insert(any_key(), new_tag()); });
    add_step(3, [this] { update(any_key(), new_tag()); });
    add_step(3, [this] { erase(any_key()); });
    add_step(1, [this] { take(any_key()); });
    add_step(2, [this] { put_in_group(any_key(), new_tag()); });
    add_step(2, [this] { for_some_keys([&](Key key) { put(key, new_tag()); }); });
    add_step(1, [this] { for_some_keys([&](Key key) { erase(key); }); });
    add_step(1, [this] { call("clear", clears, [&] { return map_.clear(), kDone; }); });
    add_step(2, [this] { check_count([&] { return map_.size(); }); });
    add_step(2, [this] { loop_over_range(); });
    add_step(5, [this] {
      const Key key = any_key();
      check_evict(key, [&] { map_.evict(name_of(key)); });
    });
    add_standard_steps(map_, name_of, text, tag_of);
  }

 private:
  static constexpr std::size_t kValueBytes = 400;

  /// Long, so that few fit in a node and the tree has three levels.
  static std::string name_of(Key key) { return fmt::format("{:0>300}", key); }
  static std::string text(Tag tag) { return text_of(tag, kValueBytes); }
  static Tag tag_of(const std::optional<std::string>& value) {
    return value ? tag_in(*value, kValueBytes) : kAbsent;
  }

  State read_all() override {
    const std::uint64_t size = map_.size();
    State seen(keys(), kAbsent);
    loop(map_.range(), false, seen);
    for (Key key = 0; key < keys(); ++key) {
      require(tag_of(map_.get(name_of(key))) == seen[key], "a loop and a get disagree");
    }
    require(size == keys() - std::ranges::count(seen, kAbsent), "size and a loop disagree");
    return seen;
  }

  void loop(const OrderedMap<std::string, std::string>::Range& range, bool reversed, State& seen) {
    std::optional<Key> last;
    for (const auto& [name, value] : reversed ? range.reversed() : range) {
      const Key key = std::stoull(name);
      require(!last || (reversed ? key < *last : key > *last), "a loop is out of order");
      seen.at(key) = tag_of(value);
      last = key;
    }
  }
  void loop_over_range() {
    const Key first = below(keys());
    const Key end = first + 1 + below(keys() - first);
    const auto read = [&](State& seen) {
      loop(map_.range(name_of(first), name_of(end)), one_in(2), seen);
    };
    check_loop(fmt::format("range {} {}", first, end), read, first, end);
  }
  void for_some_keys(FunctionRef<void(Key)> visit) {
    const Key first = below(keys());
    const Key end = std::min<Key>(keys(), first + below(32));
    for (Key key = first; key < end && !history().is_crowded(); ++key) visit(key);
  }
  void get(Key key) {
    call(fmt::format("get {}", key), reads(key), [&] { return tag_of(map_.get(name_of(key))); });
  }
  void put(Key key, Tag tag) {
    call(fmt::format("put {} {}", key, tag), writes(key, tag),
         [&] { return map_.put(name_of(key), text(tag)), kDone; });
  }
  void insert(Key key, Tag tag) {
    call(fmt::format("insert {} {}", key, tag), inserts(key, tag),
         [&]() -> Answer { return map_.insert(name_of(key), text(tag)); });
  }
  void update(Key key, Tag tag) {
    call(fmt::format("update {} {}", key, tag), exchanges(key, tag), [&] {
      return map_.update(name_of(key), [&](std::string& value) {
        const std::string old = std::exchange(value, text(tag));
        return old.empty() ? kAbsent : tag_of(old);
      });
    });
  }
  void erase(Key key) {
    call(fmt::format("erase {}", key), erases(key),
         [&]() -> Answer { return map_.erase(name_of(key)); });
  }
  void take(Key key) {
    call(fmt::format("take {}", key), exchanges(key, kAbsent),
         [&] { return tag_of(map_.take(name_of(key))); });
  }
  void put_in_group(Key key, Tag tag) {
    call(fmt::format("put in a group {} {}", key, tag), exchanges(key, tag), [&] {
      return heap().atomically([&](Group& group) {
        const Tag old = tag_of(group.get(map_, name_of(key)));
        group.put(map_, name_of(key), text(tag));
        return old;
      });
    });
  }

  OrderedMap<std::string, std::string> map_;
};

const ListedMix<OrderedMapMix> kOrderedMap("ordered-map");

}  // namespace
}  // namespace farheap::sim
