// Pipelines' visits, among all of a map's other calls.
#pragma once

#include <algorithm>
#include <array>
#include <exception>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "farheap/pipeline.hpp"
#include "program_sim/mix/hash_map_mix.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"

namespace farheap::sim {

struct RunNote {
  using Note = const std::function<void(std::span<char> value)>*;
  static void read(std::uint64_t /*key*/, std::string_view value, Note& note) {
    (*note)({const_cast<char*>(value.data()), value.size()});
  }
  static void update(std::uint64_t /*key*/, std::span<char> value, Note& note) { (*note)(value); }
};

class PipelineMix : public HashMapMix<std::string> {
 public:
  explicit PipelineMix(const MixSetting& setting) : HashMapMix(setting) {
    add_step(20, [this] { read(any_key()); });
    add_step(8, [this] { change(any_key(), new_tag()); });
    add_step(2, [this] { change_and_throw(any_key()); });
  }

 protected:
  using Visits = Pipeline<Key, std::string, RunNote>;
  using Visit = Visits::Visit;
  using Action = std::function<void(std::span<char>)>;

  static Effect replaces(Key key, Tag fresh) {
    return [=](State& state) {
      const Tag old = state[key];
      if (old != kAbsent) state[key] = tag_to_replace(old, fresh);
      return old;
    };
  }
  void replace(std::span<char> value, Tag fresh) {
    const std::string text = text_of(tag_to_replace(tag_of(value), fresh));
    std::ranges::fill(value, 0);
    block();
    text.copy(value.data(), value.size());
  }

  /// Returns the last one's outcome.
  virtual VisitOutcome run(std::span<const Visit> visits, std::exception_ptr& error) {
    VisitOutcome outcome = VisitOutcome::kFailed;
    Visits pipeline(map());
    pipeline.start(visits, [&](std::span<Visit> done, const std::exception_ptr& why) {
      outcome = done.back().outcome;
      error = why;
    });
    if (!one_in(4)) let_pass(visits.back().key);
    pipeline.poll();
    if (one_in(2)) linger();
    pipeline.wait();
    return outcome;
  }
  /// For a moment, its read would run on the reply, as in a full cache with no reuse.
  void let_pass(Key key) {
    runtime::CoreSpace& space = runtime::core_of(map().space());
    runtime::Store& store = space.heap().engine().store();
    const std::uint64_t hash = space.hash({reinterpret_cast<const char*>(&key), sizeof key});
    store.index.ghosts_of(hash).forget(hash);
    for (int i = 0; i < 10; ++i) store.admission.probation.note_swept(0, 100'000, 0);
    store.admission.note_main_full(true);
  }

 private:
  static Tag tag_of(std::span<const char> value) {
    return tag_in(std::string_view(value.data(), value.size()));
  }
  /// An update cannot resize, so it stores a tag whose text is as long as the old one's.
  static Tag tag_to_replace(Tag old, Tag fresh) {
    Tag tag = fresh << 32;
    for (const std::size_t length = length_of_text(old); length_of_text(tag) != length;) ++tag;
    return tag;
  }

  void read(Key key) {
    if (one_in(2)) check_evict(key, [&] { map().ref(key).evict(); });
    call(fmt::format("visit {}", key), reads(key), [&] {
      return visit(key, false, [&](std::span<char> value) {
        const Tag tag = tag_of(value);
        block();
        require(tag_of(value) == tag, "a value changed under its visitor");
      });
    });
  }
  void change(Key key, Tag fresh) {
    call(fmt::format("visit {} to store {}", key, fresh), replaces(key, fresh),
         [&] { return visit(key, true, [&](std::span<char> value) { replace(value, fresh); }); });
  }
  void change_and_throw(Key key) {
    abandon(fmt::format("visit {} and throw", key), [&] {
      visit(key, true, [&](std::span<char> value) {
        std::ranges::fill(value, 0);
        block();
        throw GivenUp{};  // NOLINT(*-exception-baseclass)
      });
      throw GivenUp{};  // NOLINT(*-exception-baseclass): the key is absent.
    });
  }

  /// Returns the tag that the visitor found.
  Tag visit(Key key, bool writes, FunctionRef<void(std::span<char>)> action) {
    Tag found = kAbsent;
    const Action note = [&](std::span<char> value) {
      const InLibrary as_model(false);
      require(std::exchange(found, tag_of(value)) == kAbsent, "a visitor ran twice");
      action(value);
      require(may_still_hold(key, found), "a write ended before a visitor of the old value did");
    };
    // The first is for a key which the map never has.
    const std::array visits{Visit{new_tag(), &note}, Visit{key, &note, writes}};
    std::exception_ptr error;
    const VisitOutcome outcome = run(visits, error);
    if (outcome == VisitOutcome::kExpired && found == kAbsent) return kNotMade;
    if (outcome == VisitOutcome::kFailed) std::rethrow_exception(error);
    require(outcome == (found == kAbsent ? VisitOutcome::kAbsent : VisitOutcome::kVisited),
            "a visit has the wrong outcome");
    return found;
  }

  /// It may also be absent, since a `clear` waits for nobody.
  bool may_still_hold(Key key, Tag tag) {
    return std::ranges::any_of(history().since(next_moment()), [&](const State& state) {
      return state[key] == tag || state[key] == kAbsent;
    });
  }
  /// A visitor may not call the library, so its whole thread waits.
  void block() {
    if (one_in(2)) return;
    Machine::get().threads.sleep(std::chrono::microseconds(below(one_in(4) ? 10'000 : 200)));
  }
};

}  // namespace farheap::sim
