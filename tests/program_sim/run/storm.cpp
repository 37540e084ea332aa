#include "program_sim/run/storm.hpp"

#include <fmt/core.h>

#include <thread>
#include <utility>

namespace farheap::sim {
namespace {

constexpr std::uint64_t kStormKeys = 1024;

// So that even an absent key needs more room than a segment's last gap.
std::string long_name_of(std::uint64_t key) { return fmt::format("{:0>1000}", key); }

}  // namespace

Storm::Storm(ProgramModel& model, Faults& faults, Heap& heap, std::size_t budget_bytes)
    : model_(model),
      faults_(faults),
      heap_(heap),
      ballast_keys_(2 * budget_bytes / sizeof(Page)),
      tags_(kStormKeys, kAbsent) {}

std::uint64_t Storm::below(std::uint64_t bound) {
  const Shield shield;
  return world_.below(bound);
}

bool Storm::try_gather() {
  world_.trace("a storm gathers, with {} threads", threads_);
  return model_.attempt("filling the storm's maps", [&] { fill(); });
}

void Storm::rage() {
  const Duration length = 100ms + world_.up_to(600ms);
  ends_at_ = world_.now() + length;
  faults_.silence_one_server(length);
  clear();

  std::vector<std::thread> threads;
  const auto spawn = [&](auto body) {
    threads.emplace_back([body] {
      const InLibrary as_model(false);
      body();
    });
  };
  spawn([this] { dirty_the_budget(); });
  for (std::size_t thread = 0; thread < threads_; ++thread) {
    spawn([this] { hold_ballast(); });
    spawn([this, thread] { use_own_keys(thread); });
  }
  for (std::thread& thread : threads) thread.join();

  model_.attempt("reading after the storm", [&] {
    for (Key key = below(7); key < kStormKeys; key += 7) {
      key % 2 == 0 ? hashed_->ref(long_name_of(key)).evict() : ordered_->evict(key);
      expect(key, read(key));
    }
  });
}

// The ballast comes last, and pushes the others out.
void Storm::fill() {
  hashed_ = heap_.temporary<HashMap<std::string, Tag>>();
  ordered_ = heap_.temporary<OrderedMap<Key, Tag>>();
  ballast_ = heap_.temporary<HashMap<Key, Page>>();
  for (Key key = 0; key < kStormKeys; ++key) {
    tags_[key] = model_.new_tag();
    key % 2 == 0 ? hashed_->put(long_name_of(key), tags_[key]) : ordered_->put(key, tags_[key]);
  }
  for (Key key = 0; key < ballast_keys_; ++key) ballast_->put(key, Page{});
}

// Whichever comes second waits behind the first, so no server hears of it.
void Storm::clear() {
  const Key first = below(2);
  for (const Key parity : {first, 1 - first}) {
    const auto clear_one = [&] { parity == 0 ? hashed_->clear() : ordered_->clear(); };
    if (below(8) == 0 || !model_.attempt("a storm's clear", clear_one)) continue;
    for (Key key = parity; key < kStormKeys; key += 2) tags_[key] = kAbsent;
  }
}

void Storm::dirty_the_budget() {
  const Page value{1};
  for (Key key = ballast_keys_; key-- != 0 && is_raging();)
    model_.attempt("dirtying the budget", [&] { ballast_->put(key, value); });
}

// Its misses take the room that is kept for them, and its guards keep that from coming back.
void Storm::hold_ballast() {
  while (is_raging()) {
    const bool has_held = model_.attempt("holding ballast", [&] {
      const auto guard = ballast_->find(below(ballast_keys_));
      if (!guard) model_.fail("a temporary lost a value");
      ProgramModel::rest(std::chrono::microseconds(below(150'000)));
    });
    if (!has_held) ProgramModel::rest(1ms);  // A refusal takes no simulated time.
  }
}

void Storm::use_own_keys(std::size_t thread) {
  while (is_raging()) {
    ProgramModel::rest(std::chrono::microseconds(below(40'000)));
    const Key pair = (below(kStormKeys / 2 / threads_) * threads_) + thread;
    below(4) == 0 ? read_hashed(thread) : use((2 * pair) + below(2));
  }
}

void Storm::read_hashed(std::size_t thread) {
  std::vector<std::string> names;
  for (Key key = 2 * thread; key < kStormKeys; key += 2 * threads_)
    names.push_back(long_name_of(key));
  model_.attempt("a storm's get_many", [&] {
    Key key = 2 * thread;
    for (const std::optional<Tag>& tag : hashed_->get_many(names))
      expect(std::exchange(key, key + (2 * threads_)), tag.value_or(kAbsent));
  });
}

void Storm::use(Key key) {
  model_.attempt(fmt::format("a storm's call on key {}", key), [&] {
    if (below(8) != 0) return expect(key, read(key));
    const Tag tag = model_.new_tag();
    const auto exchange = [&](Tag& stored) { return std::exchange(stored, tag); };
    expect(key, key % 2 == 0 ? hashed_->update(long_name_of(key), exchange)
                             : ordered_->update(key, exchange));
    tags_[key] = tag;
  });
}

Tag Storm::read(Key key) {
  return (key % 2 == 0 ? hashed_->get(long_name_of(key)) : ordered_->get(key)).value_or(kAbsent);
}

void Storm::expect(Key key, Tag seen) {
  if (seen != tags_[key])
    model_.fail(fmt::format("in a storm, key {} gave {}, and not {}", key, seen, tags_[key]));
}

}  // namespace farheap::sim
