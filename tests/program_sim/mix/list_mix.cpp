#include "farheap/list.hpp"
#include "program_sim/mix/sequence_mix.hpp"

namespace farheap::sim {
namespace {

class ListMix final : public SequenceMix<List<std::string>> {
  using Iterator = List<std::string>::iterator;

 public:
  explicit ListMix(const MixSetting& setting) : SequenceMix(setting) {
    add_step(4, [this] { with_any_element(&ListMix::revise); });
    add_step(4, [this] { with_any_element(&ListMix::insert); });
    add_step(4, [this] { with_any_element(&ListMix::erase); });
    add_step(5, [this] { with_any_element(&ListMix::evict); });
  }

 private:
  /// Nothing that was not written, and in order all that has been there since the save.
  bool may_survive(const State& seen) override {
    const States states = history().since_saved();
    std::set<Tag> written;
    std::map<Tag, std::size_t> states_with;
    for (const State& state : states) {
      written.insert(state.begin() + 1, state.end());
      for (const Tag tag : state | std::views::drop(1)) ++states_with[identity_of(tag)];
    }
    const auto lasting = [&](const State& state) {
      State identities;
      for (const Tag tag : state | std::views::drop(1)) {
        if (states_with[identity_of(tag)] == states.size()) identities.push_back(identity_of(tag));
      }
      return identities;
    };
    return std::all_of(seen.begin() + 1, seen.end(),
                       [&](Tag tag) { return written.erase(tag) == 1; }) &&
           std::ranges::any_of(states,
                               [&](const State& state) { return lasting(state) == lasting(seen); });
  }

  void with_any_element(void (ListMix::*use)(Iterator, Tag)) {
    const std::uint64_t index = any_index();
    Iterator at;
    Answer tag = kOutOfRange;
    attempt("walk", [&] {
      tag = unless_erased([&] {
        at = std::ranges::next(sequence().begin(), static_cast<std::int64_t>(index),
                               sequence().end());
        return at == sequence().end() ? kOutOfRange : tag_in(std::string(*at));
      });
    });
    if (tag != kOutOfRange) (this->*use)(at, identity_of(tag));
  }
  static Answer unless_erased(FunctionRef<Answer()> use) try {
    return use();
  } catch (const NotFound&) {
    return kOutOfRange;
  }

  void revise(Iterator at, Tag identity) {
    call(fmt::format("revise {}", identity), revises(identity), [&] {
      return unless_erased([&] {
        Tag old = kAbsent;
        sequence().update(at, [&](std::string& value) {
          linger();
          old = tag_in(value);
          value = text_of(revised(old));
        });
        return old;
      });
    });
  }
  void insert(Iterator at, Tag identity) {
    const Tag tag = new_tag();
    const auto effect = [=](State& state) {
      const auto before = find(state, identity);
      return before == state.end() ? kOutOfRange : (state.insert(before, tag), kDone);
    };
    call(fmt::format("insert {} before {}", tag, identity), effect,
         [&] { return unless_erased([&] { return sequence().insert(at, text_of(tag)), kDone; }); });
  }
  void erase(Iterator at, Tag identity) {
    const auto effect = [=](State& state) {
      const auto found = find(state, identity);
      return found == state.end() ? kOutOfRange : (state.erase(found), kDone);
    };
    call(fmt::format("erase {}", identity), effect,
         [&] { return unless_erased([&] { return sequence().erase(at), kDone; }); });
  }
  void evict(Iterator at, Tag /*identity*/) {
    attempt("evict", [&] { unless_erased([&] { return sequence().evict(at), kDone; }); });
  }
};

const ListedMix<ListMix> kList("list");

}  // namespace
}  // namespace farheap::sim
