// Cells that never change size, and a thread that reads and rewrites whichever of them are local.
//
// A second thread times those calls by counting its own short sleeps, and only while the cell is
// still local. So neither a paused process nor an eviction just after `is_local()` counts as a
// wait.
#include <algorithm>
#include <atomic>
#include <string>
#include <thread>

#include "farheap/errors.hpp"
#include "farheap/hash_map.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kLocalKeys = 1200;
/// Together they exceed the budget, so while nothing is saved they take all the room.
constexpr std::size_t kCellBytes = 8000;
constexpr std::chrono::milliseconds kTick{10};
constexpr std::chrono::milliseconds kPauseBetweenUses{2};

class LocalSubject final : public Subject {
 public:
  LocalSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kLocals, kLocalKeys), cells_(heap.root<Cells>("locals")) {}

  void watch(Dice dice, FunctionRef<bool()> running) override {
    recorder().act(Call::kOther, key_at(0), [&](Token) { fill(); });
    const std::jthread fetcher([this](const std::stop_token& stop) { fetch_wanted(stop); });
    const std::jthread timer([this](const std::stop_token& stop) { count_ticks(stop); });
    for (; running(); std::this_thread::sleep_for(kPauseBetweenUses)) {
      const Key key = key_at(dice.one_in(2) ? wanted_.load() : dice.key(keys()));
      recorder().call(Call::kLocal, key, [&](Token) { return use_if_local(key, dice); });
    }
  }

 private:
  using Cells = HashMap<std::uint32_t, std::string>;

  /// The call that is being timed.
  struct Use {
    std::uint32_t index = 0;
    std::uint16_t number = 0;
    std::uint16_t ticks = 0;
  };

  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (roll < 50) {
      read(key);
    } else if (roll < 85) {
      put(key);
    } else {
      save(key, cells_.ref(key.index), dice);
    }
  }

  Outcome put(Key key) {
    return recorder().act(Call::kPut, key, [&](Token token) {
      cells_.put(key.index, make_value(key, token, kCellBytes));
    });
  }

  void fill() {
    if (cells_.contains(keys() - 1)) return;
    for (std::uint32_t index = 0; index < keys() && put(key_at(index)) == Outcome::kOk;) ++index;
  }

  Seen look_up(Key key) override {
    const ReadGuard<std::string> cell = cells_.find(key.index);
    return cell ? token_of(key, *cell, kCellBytes) : kAbsent;
  }

  Seen use_if_local(Key key, Dice& dice) {
    if (!cells_.ref(key.index).is_local()) {
      wanted_ = key.index;
      return std::nullopt;
    }
    use_ = {key.index, ++uses_, 0};
    const bool writing = dice.one_in(2);
    bool absent = false;
    recorder().call(writing ? Call::kUpdate : Call::kRead, key, [&](Token token) {
      const Seen seen = writing ? rewrite(key, token) : look_up(key);
      absent = seen.value_or(kAbsent) == kAbsent;
      return seen;
    });
    // The promise is for objects. A write guard on an absent key needs room.
    return absent ? Seen() : Seen(use_.load().ticks * kTick.count());
  }

  Seen rewrite(Key key, Token token) {
    WriteGuard<std::string> cell = cells_.find_for_write(key.index);
    if (!cell) return std::nullopt;
    const Token seen = token_of(key, {(*cell).data(), (*cell).size()}, kCellBytes);
    std::ranges::copy(make_value(key, token, kCellBytes), (*cell).begin());
    return seen;
  }

  // So that some cells arrive while local memory is full of what cannot be saved.
  void fetch_wanted(const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kPauseBetweenUses))
      read(key_at(wanted_));
  }

  void count_ticks(const std::stop_token& stop) try {
    while (!stop.stop_requested()) {
      Use use = use_;
      std::this_thread::sleep_for(kTick);
      Use later = use;
      ++later.ticks;
      if (cells_.ref(use.index).is_local()) use_.compare_exchange_strong(use, later);
    }
  } catch (const Fenced&) {  // NOLINT(bugprone-empty-catch): the other threads record it.
  }

  Cells cells_;
  std::atomic<Use> use_;
  std::uint16_t uses_ = 0;
  std::atomic<std::uint32_t> wanted_{0};
};

}  // namespace

std::unique_ptr<Subject> open_locals(Heap& heap, Recorder& recorder) {
  return std::make_unique<LocalSubject>(heap, recorder);
}

}  // namespace farheap::chaos
