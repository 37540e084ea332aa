// A few hot values whose guards record when they are held. Writers change the size under the guard,
// which can wait for the pool, and a thread that needs nothing from the pool keeps trying to read.
#include <algorithm>
#include <optional>
#include <string>
#include <thread>

#include "farheap/hash_map.hpp"
#include "farheap/task.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kGuardedKeys = 4;
constexpr std::chrono::milliseconds kPauseBetweenReads{4};
constexpr std::chrono::milliseconds kPauseBetweenWrites{10};

/// From 16 B to 128 KiB.
std::size_t bytes_of(Token token) { return std::size_t{16} << (token % 14); }

std::string value_of(Key key, Token token) { return make_value(key, token, bytes_of(token)); }

Token token_in(Key key, std::string_view value) {
  return token_of(key, value, bytes_of(claimed_token(value)));
}

class GuardSubject final : public Subject {
 public:
  GuardSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kGuards, kGuardedKeys),
        map_(heap.root<HashMap<std::uint32_t, std::string>>("guards")) {
    lies_in(map_.space());
  }

  void watch(Dice dice, FunctionRef<bool()> running) override {
    const std::jthread reader([this](const std::stop_token& stop) {
      for (std::uint32_t turn = 0; !stop.stop_requested(); ++turn) {
        read(key_at(turn % keys()));
        std::this_thread::sleep_for(kPauseBetweenReads);
      }
    });
    for (; running(); std::this_thread::sleep_for(kPauseBetweenWrites))
      write(key_at(dice.below(keys())), dice);
  }

 private:
  void step(Key key, Dice& dice) override { dice.one_in(3) ? write(key, dice) : read(key); }

  Seen look_up(Key key) override {
    const ReadGuard<std::string> value = map_.find(key.index);
    if (!value) return kAbsent;
    const Token seen = token_in(key, *value);
    recorder().within(Call::kShare, key, [&] {
      yield();
      return token_in(key, *value);
    });
    return seen;
  }

  void write(Key key, Dice& dice) {
    const std::uint32_t roll = dice.below(7);
    if (roll == 0) {
      recorder().act(Call::kPut, key,
                     [&](Token token) { map_.put(key.index, value_of(key, token)); });
    } else if (roll == 1) {
      update(key);
    } else if (roll == 2) {
      recorder().call(Call::kPut, key, [&](Token token) { return store(key, token); });
    } else if (roll == 3) {
      recorder().call(Call::kUpdate, key, [&](Token token) {
        return map_.insert(key.index, value_of(key, token)) ? Seen(kAbsent) : std::nullopt;
      });
    } else if (roll == 4) {
      recorder().act(Call::kErase, key, [&](Token) { map_.erase(key.index); });
    } else {
      recorder().act(Call::kPut, key,
                     [&](Token token) { write_under_guard(key, token, roll == 5); });
    }
  }

  Seen store(Key key, Token token) try {
    map_.ref(key.index).store(value_of(key, token));
    return kAbsent;
  } catch (const NotFound&) {
    return std::nullopt;
  }

  void write_under_guard(Key key, Token token, bool assigns) {
    const std::string value = value_of(key, token);
    WriteGuard<std::string> guard = map_.find_for_write(key.index);
    recorder().within(Call::kExclude, key, [&] {
      assigns ? guard.assign(value) : guard.resize(value.size());
      yield();
      if (!assigns) std::ranges::copy(value, (*guard).begin());
      return kAbsent;
    });
  }

  void update(Key key) {
    std::optional<Event> claim;
    const Outcome outcome = recorder().call(Call::kUpdate, key, [&](Token token) {
      return Seen(map_.update(key.index, [&](std::string& value) {
        claim = recorder().begin(Call::kClaim, key);
        claim->seen = value.empty() ? kAbsent : token_in(key, value);
        value = value_of(key, token);
        return claim->seen;
      }));
    });
    if (claim) recorder().end(*claim, outcome == Outcome::kOk ? outcome : Outcome::kDeclined);
  }

  HashMap<std::uint32_t, std::string> map_;
};

}  // namespace

std::unique_ptr<Subject> open_guards(Heap& heap, Recorder& recorder) {
  return std::make_unique<GuardSubject>(heap, recorder);
}

}  // namespace farheap::chaos
