// A key's slot has a digest of the appends that its list holds. Each adds as many elements as its
// tag says.
#include "farheap/list_map.hpp"
#include "program_sim/mix/keyed_mix.hpp"

namespace farheap::sim {
namespace {

class ListMapMix final : public KeyedMix {
 public:
  explicit ListMapMix(const MixSetting& setting)
      : KeyedMix(setting, 8), lists_(heap().root<ListMap<Key, std::string>>(setting.name)) {
    allow_migration<decltype(lists_)>(setting.name, [this](const auto& old, auto& fresh) {
      for (Key key = 0; key < keys(); ++key) {
        for (const std::string& text : old.get(key)) fresh.push_back(key, text);
      }
    });
    add_step(10, [this] { append(any_key(), new_tag()); });
    add_step(6, [this] { get(any_key()); });
    add_step(3, [this] { for_each(any_key()); });
    add_step(2, [this] { count(any_key()); });
    add_step(4, [this] { erase(any_key()); });
    add_step(1, [this] { check_count([&] { return lists_.size(); }); });
    add_lone_step(1, [this] { clear(); });
    add_step(4, [this] {
      const Key key = any_key();
      check_evict(key, [&] { lists_.evict(key); });
    });
  }

 private:
  /// A digest ends in the number of elements.
  static constexpr Tag kLengths = 1 << 16;

  static std::uint64_t elements_of(Tag tag) { return tag % 4 == 0 ? 3 : 1; }
  static Tag extended(Tag digest, Tag tag) {
    const Tag mixed = ((digest / kLengths * 1'000'003) + tag) % (Tag{1} << 32);
    return (mixed * kLengths) + (digest % kLengths) + 1;
  }

  State read_all() override {
    State seen;
    for (Key key = 0; key < keys(); ++key) seen.push_back(read(key));
    require(lists_.size() == keys() - std::ranges::count(seen, kAbsent),
            "size and the gets disagree");
    return seen;
  }
  Tag read(Key key) {
    Tag digest = kAbsent;
    for (const std::string& text : lists_.get(key)) digest = extended(digest, tag_in(text));
    return digest;
  }

  void append(Key key, Tag tag) {
    constexpr Tag kLongest = 40;  // Each read takes them all.
    if (likely_state()[key] % kLengths >= kLongest) return erase(key);
    const std::vector texts(elements_of(tag), text_of(tag));
    const auto effect = [=](State& state) {
      for (std::uint64_t i = 0; i < elements_of(tag); ++i) state[key] = extended(state[key], tag);
      return kDone;
    };
    call(fmt::format("append {} {}", key, tag), effect, [&] {
      if (texts.size() > 1) return lists_.append(key, texts), kDone;
      one_in(4) ? lists_.push_back_to_each({&key, 1}, texts[0]) : lists_.push_back(key, texts[0]);
      return kDone;
    });
  }
  void get(Key key) {
    call(fmt::format("get {}", key), reads(key), [&] { return read(key); });
  }
  void for_each(Key key) {
    const Moment began = next_moment();
    bool was_cut_short = false;
    call(fmt::format("for_each {}", key), reads(key), [&] {
      Tag digest = kAbsent;
      try {
        lists_.for_each(key, [&](const std::string& text) {
          if (digest == kAbsent) linger();
          digest = extended(digest, tag_in(text));
        });
      } catch (const NotFound&) {
        was_cut_short = true;
      }
      return was_cut_short ? kUnchecked : digest;
    });
    const auto lacks_key = [&](const State& state) { return state[key] == kAbsent; };
    require(!was_cut_short || std::ranges::any_of(history().since(began), lacks_key),
            "for_each missed a list that nobody erased");
  }
  void count(Key key) {
    call(
        fmt::format("count {}", key), [=](State& state) { return state[key] % kLengths; },
        [&] { return lists_.count(key); });
  }
  void erase(Key key) {
    call(fmt::format("erase {}", key), erases(key), [&]() -> Answer { return lists_.erase(key); });
  }
  // It is a call for each list, and may stop between them.
  void clear() {
    const States states = history().since(next_moment());
    std::vector<Moment> calls;
    for (Key key = 0; key < keys(); ++key) {
      if (std::ranges::all_of(states, [&](const State& state) { return state[key] == kAbsent; }))
        continue;
      calls.push_back(history().begin(erases(key)));
    }
    model().world().trace("clear");
    const Result result = model().result_of("clear", [&] { lists_.clear(); }, &history());
    std::set<Answer> allowed;
    for (const Moment each : calls) {
      if (result == Result::kReturned) history().end(each, std::nullopt, allowed);
      if (result == Result::kFailed) history().end_in_doubt(each);
      if (result == Result::kRefused)
        require(history().cancel(each), "a refused clear had an effect");
    }
  }

  ListMap<Key, std::string> lists_;
};

const ListedMix<ListMapMix> kListMap("list-map");

}  // namespace
}  // namespace farheap::sim
