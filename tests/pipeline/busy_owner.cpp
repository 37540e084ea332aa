#include "pipeline/busy_owner.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <set>
#include <stdexcept>

#include "farheap/pipeline.hpp"

namespace farheap::testing {
namespace {

constexpr std::uint64_t kTallies = 40'009;  // A prime, so each stride reaches every key in a lap.
constexpr std::array<std::uint64_t, BusyOwner::kThreads> kStrides = {1, 7919};
constexpr std::uint64_t kStepsPerBatch = 16;
constexpr std::uint64_t kMostStepsAhead = 16 * kStepsPerBatch;
constexpr std::uint64_t kLinks = 64;

struct Tally {
  std::uint32_t add(unsigned thread) {
    ++counts[thread];
    sums.fill(counts[0] + counts[1]);
    return counts[thread];
  }
  void check_whole() const {
    if (std::ranges::count(sums, counts[0] + counts[1]) != std::ssize(sums))
      throw std::logic_error("a value is torn");
  }

  std::array<std::uint32_t, BusyOwner::kThreads> counts{};
  std::array<std::uint32_t, 250> sums{};
};
using Tallies = HashMap<std::uint64_t, Tally>;
using Links = HashMap<std::uint64_t, Ptr<std::uint64_t>>;

struct Count {
  using Note = std::uint64_t;
  void read(std::uint64_t /*key*/, const Tally& tally, Note& note) const {
    tally.check_whole();
    note = tally.counts[thread];
  }
  void update(std::uint64_t /*key*/, Tally& tally, Note& note) const {
    tally.check_whole();
    note = tally.add(thread);
  }

  unsigned thread;
};
using Counts = Pipeline<std::uint64_t, Tally, Count>;

struct Relink {
  using Note = Ptr<std::uint64_t>;
  static void update(std::uint64_t /*key*/, Note& link, Note& note) noexcept {
    std::swap(link, note);
  }
};
using Relinks = Pipeline<std::uint64_t, Ptr<std::uint64_t>, Relink>;

std::uint64_t key_of_step(unsigned thread, std::uint64_t step) {
  return step * kStrides[thread] % kTallies;
}
/// How many of a thread's first `steps` go to the same key as `step`.
std::uint64_t count_after(std::uint64_t steps, std::uint64_t step) {
  return (steps + kTallies - 1 - (step % kTallies)) / kTallies;
}
std::uint64_t as_part(unsigned thread, std::uint64_t steps) { return steps << (32 * thread); }
std::uint64_t part_of(unsigned thread, std::uint64_t word) {
  return static_cast<std::uint32_t>(word >> (32 * thread));
}

void check_count(std::uint64_t key, std::uint64_t count, std::uint64_t least, std::uint64_t most) {
  if (count < least || count > most)
    throw std::logic_error(fmt::format("key {} has {}, and not {} to {}", key, count, least, most));
}

void relink(Heap& heap, Relinks& relinks, std::uint64_t key) {
  const Relinks::Visit visit{.key = key, .note = heap.make<std::uint64_t>(key), .writes = true};
  relinks.start({&visit, 1}, [](auto visits, const std::exception_ptr& error) {
    if (error) std::rethrow_exception(error);
    visits[0].note.free();
  });
}

}  // namespace

OnTwoCpus::OnTwoCpus() {
  // Tests that run at once should not all choose the same two.
  const auto first = static_cast<std::size_t>(getpid());
  pin_thread({before_[first % before_.size()], before_[(first + 1) % before_.size()]});
}

Heap BusyOwner::open(HeapOptions options) {
  options.runtime = Runtime({.budget_bytes = 32 << 20});
  return Heap::open("test", options);
}

void BusyOwner::fill(Heap& heap) {
  auto tallies = heap.root<Tallies>("tallies");
  for (std::uint64_t key = 0; key < kTallies; ++key) tallies.put(key, {});
  auto links = heap.root<Links>("links");
  for (std::uint64_t key = 0; key < kLinks; ++key) links.put(key, heap.make<std::uint64_t>(key));
  heap.flush();
}

void BusyOwner::audit(Heap& heap, const Progress& progress) {
  std::vector<std::array<std::uint32_t, kThreads>> counts(kTallies);
  std::uint64_t found = 0;
  for (const auto& [key, tally] : heap.root<Tallies>("tallies")) {
    tally.check_whole();
    counts.at(key) = tally.counts;
    ++found;
  }
  for (const auto& [key, link] : heap.root<Links>("links")) found += link.load() == key ? 1 : 0;
  if (found != kTallies + kLinks) throw std::logic_error("entries are missing");
  for (unsigned thread = 0; thread < kThreads; ++thread) {
    for (std::uint64_t step = 0; step < kTallies; ++step) {
      const std::uint64_t key = key_of_step(thread, step);
      check_count(key, counts[key][thread], count_after(part_of(thread, progress.flushed), step),
                  count_after(part_of(thread, progress.started), step));
    }
  }
}

BusyOwner::BusyOwner(Heap& heap, Progress& progress) : heap_(heap), progress_(progress) {
  for (unsigned thread = 0; thread < kThreads; ++thread) {
    threads_.emplace_back([this, thread](const std::stop_token& stop) {
      try {
        work(thread, stop);
      } catch (const std::exception&) {
        errors_[thread] = std::current_exception();
        has_failed_[thread] = true;
      }
    });
  }
}

void BusyOwner::work(unsigned thread, const std::stop_token& stop) {
  auto tallies = heap_.root<Tallies>("tallies");
  std::uint64_t next = 0;
  std::set<std::uint64_t> open_batches;
  const auto check_step = [thread](std::uint64_t step, std::uint64_t count) {
    check_count(key_of_step(thread, step), count, (step / kTallies) + 1, (step / kTallies) + 1);
  };
  const auto begin_steps = [&](std::uint64_t steps) {
    progress_.started += as_part(thread, steps);
    return std::exchange(next, next + steps);
  };
  const auto step_alone = [&](bool in_group) {
    const std::uint64_t step = begin_steps(1);
    const std::uint64_t key = key_of_step(thread, step);
    const auto add = [thread](Tally& tally) { return tally.add(thread); };
    const auto body = [&](Group& group) { return group.update(tallies, key, add); };
    check_step(step, in_group ? heap_.atomically(body) : tallies.update(key, add));
  };
  Counts counts(tallies, {thread});
  Relinks relinks(heap_.root<Links>("links"));
  const auto start_batch = [&] {
    const std::uint64_t first = begin_steps(kStepsPerBatch);
    std::vector<Counts::Visit> visits;
    for (std::uint64_t step = first; step < next; ++step)
      visits.push_back({.key = key_of_step(thread, step), .writes = true});
    // The other thread is probably writing this one.
    visits.push_back({.key = key_of_step(1 - thread, done_[1 - thread])});
    open_batches.insert(first);
    counts.start(visits, [&, first](auto ended, const std::exception_ptr& error) {
      if (error) std::rethrow_exception(error);
      for (std::uint64_t i = 0; i < kStepsPerBatch; ++i) check_step(first + i, ended[i].note);
      open_batches.erase(first);
      done_[thread] = open_batches.empty() ? next : *open_batches.begin();
    });
  };

  for (std::uint64_t batches = 0; !stop.stop_requested(); counts.poll(), relinks.poll()) {
    if (next - done_[thread] >= kMostStepsAhead) continue;
    if (++batches % 8 == 0) relink(heap_, relinks, batches / 8 % kLinks);
    if (batches % 32 == 0) step_alone(batches % 64 == 0);
    start_batch();
  }
  counts.wait();
  relinks.wait();
}

void BusyOwner::check_threads() const {
  for (unsigned thread = 0; thread < kThreads; ++thread) {
    if (has_failed_[thread]) std::rethrow_exception(errors_[thread]);
  }
}

void BusyOwner::await_steps(std::uint64_t steps) const {
  const std::array goals = {done_[0] + steps, done_[1] + steps};
  while (done_[0] < goals[0] || done_[1] < goals[1]) {
    check_threads();
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

void BusyOwner::flush() {
  const std::uint64_t covered = as_part(0, done_[0]) + as_part(1, done_[1]);
  heap_.flush();
  progress_.flushed = covered;
}

void BusyOwner::stop() {
  threads_.clear();
  check_threads();
}

}  // namespace farheap::testing
