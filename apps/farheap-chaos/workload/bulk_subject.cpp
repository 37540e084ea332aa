// A `HashMap` of gigabytes, under batched queries at millions of accesses a second. It keeps the
// pool's buffers, the write-back and the repairs as busy as a real program would.
#include <algorithm>
#include <array>
#include <cmath>
#include <string>
#include <thread>
#include <vector>

#include "farheap/hash_map.hpp"
#include "farheap/task.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint64_t kMeanValueBytes = 450;
constexpr std::size_t kKeysPerQuery = 16;
constexpr unsigned kQueriesPerThread = 16;

class BulkSubject final : public Subject {
 public:
  BulkSubject(Heap& heap, Recorder& recorder, const BulkOptions& options)
      : Subject(recorder, Container::kBulk,
                std::clamp<std::uint64_t>(options.bytes / kMeanValueBytes, 1, Key::kMaxIndex)),
        options_(options),
        heap_(heap),
        map_(heap.root<HashMap<std::uint32_t, std::string>>("bulk")),
        loaded_(heap.root<bool>("bulk loaded")) {
    lies_in(map_.space());
  }

  void prepare() override {
    bool loaded = true;
    recorder().act(Call::kOther, key_at(0), [&](Token) { loaded = loaded_.load(); });
    if (loaded) return;
    on_each_thread([&](unsigned thread) {
      for (std::uint32_t index = thread; index < keys() && put(key_at(index)) == Outcome::kOk;)
        index += options_.threads;
    });
    recorder().act(Call::kFlush, {}, [&](Token) {
      loaded_.store(true);
      heap_.flush();
    });
  }

  void watch(Dice dice, FunctionRef<bool()> running) override {
    const std::uint64_t seed = dice.below(UINT32_MAX);
    on_each_thread([&](unsigned thread) {
      TaskGroup tasks;
      for (unsigned task = 0; task < kQueriesPerThread; ++task) {
        tasks.spawn([&, task] { run_queries(Dice(seed + thread, task), running); });
      }
      tasks.wait();
    });
  }

 private:
  void on_each_thread(FunctionRef<void(unsigned)> body) const {
    std::vector<std::jthread> threads;
    threads.reserve(options_.threads);
    for (unsigned thread = 0; thread < options_.threads; ++thread)
      threads.emplace_back([body, thread] { body(thread); });
  }

  // Time that a fault has cost is not made up for.
  void run_queries(Dice dice, FunctionRef<bool()> running) {
    const Duration gap = Duration(std::chrono::seconds(1)) * kKeysPerQuery * kQueriesPerThread *
                         options_.threads / options_.accesses_per_s;
    for (Instant due = Clock::now(); running(); due = std::max(due + gap, Clock::now() - gap)) {
      sleep_until(due);
      yield();
      query(dice);
    }
  }

  // Popularity falls as one over the index.
  std::uint32_t draw_index(Dice& dice) const {
    const double exponent = dice.below(1U << 30) * 0x1p-30;
    return std::min(static_cast<std::uint32_t>(std::pow(keys() + 1.0, exponent)), keys()) - 1;
  }

  void query(Dice& dice) {
    std::array<std::uint32_t, kKeysPerQuery> indexes{};
    for (std::uint32_t& index : indexes) index = draw_index(dice);
    recorder().act(Call::kOther, key_at(0), [&](Token) {
      map_.for_each_ready(indexes, [&](std::size_t i) { step(key_at(indexes.at(i)), dice); });
    });
  }

  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (roll < 60) {
      read(key);
    } else if (roll < 90) {
      recorder().call(Call::kUpdate, key, [&](Token token) {
        return Seen(map_.update(
            key.index, [&](std::string& value) { return replace_value(key, value, token); }));
      });
    } else if (roll < 98) {
      put(key);
    } else if (roll < 99) {
      recorder().act(Call::kErase, key, [&](Token) { map_.discard(key.index); });
    } else {
      recorder().call(Call::kSave, key, [&](Token) {
        return map_.ref(key.index).is_local() ? Seen() : Seen(kAbsent);
      });
    }
  }

  Seen look_up(Key key) override {
    const ReadGuard<std::string> value = map_.find(key.index);
    return value ? token_of(key, *value) : kAbsent;
  }

  Outcome put(Key key) {
    return recorder().act(Call::kPut, key,
                          [&](Token token) { map_.put(key.index, make_value(key, token)); });
  }

  BulkOptions options_;
  Heap& heap_;
  HashMap<std::uint32_t, std::string> map_;
  Ptr<bool> loaded_;
};

}  // namespace

std::unique_ptr<Subject> open_bulk(Heap& heap, Recorder& recorder, const BulkOptions& options) {
  return std::make_unique<BulkSubject>(heap, recorder, options);
}

}  // namespace farheap::chaos
