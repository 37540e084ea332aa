// A cache whose entries soon expire. Most keys are stored and read. The first few are only ever
// computed, so two computations of one of them must never overlap.
#include <string>

#include "base/units.hpp"
#include "farheap/cache.hpp"
#include "farheap/task.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kExpiringKeys = 500;
constexpr std::uint32_t kComputedKeys = 2;
constexpr std::chrono::milliseconds kEntryLifetime{kEntryLifetimeUs / 1000};
constexpr std::chrono::milliseconds kComputedLifetime{20};
constexpr std::chrono::milliseconds kComputingTime{1};

class ExpirySubject final : public Subject {
 public:
  ExpirySubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kExpiries, kExpiringKeys),
        cache_(heap.root<Cache<std::uint32_t, std::string>>("expiries", kGiB, kEntryLifetime)) {}

 private:
  void step(Key key, Dice& dice) override {
    if (key.index < kComputedKeys) {
      recorder().call(Call::kOther, key, [&](Token token) { return compute(key, token); });
    } else if (dice.one_in(4)) {
      recorder().act(Call::kPut, key,
                     [&](Token token) { cache_.put(key.index, make_value(key, token)); });
    } else {
      read(key);
    }
  }

  // Finding nothing is no evidence.
  Seen look_up(Key key) override {
    if (key.index < kComputedKeys) return std::nullopt;
    const auto value = cache_.get(key.index);
    return value ? token_of(key, *value) : Seen();
  }

  Seen compute(Key key, Token token) {
    const auto slowly = [&] {
      recorder().within(Call::kExclude, key, [] {
        sleep_for(kComputingTime);
        return kAbsent;
      });
      return make_value(key, token);
    };
    return token_of(key, cache_.get_or_compute(key.index, slowly, kComputedLifetime));
  }

  Cache<std::uint32_t, std::string> cache_;
};

}  // namespace

std::unique_ptr<Subject> open_expiries(Heap& heap, Recorder& recorder) {
  return std::make_unique<ExpirySubject>(heap, recorder);
}

}  // namespace farheap::chaos
