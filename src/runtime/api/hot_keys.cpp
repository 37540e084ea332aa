#include "runtime/api/hot_keys.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <bit>
#include <chrono>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "protocol/wire.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/interface/errors_unheard.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kHotPageBytes = 16 * kKiB;
constexpr std::size_t kMostUnpagedBytes = 2 * kMiB;
// The program's own misses queue behind this much at most.
constexpr std::size_t kHotKeysInBatch = 256;
constexpr std::size_t kHotBytesInBatch = 256 * kKiB;
constexpr std::size_t kHotBatchesInFlight = 3;
constexpr Duration kLongestWaitForHotBatch = std::chrono::milliseconds(500);
// For the last owner's memory to be freed, if the two share a cgroup.
constexpr Duration kLongestWaitForBudget = std::chrono::seconds(5);

// Keys are loaded in rounds: first those used since eviction last looked at them, then the others.
// They are found in the order of their hashes, and an index must fill evenly. So each round is an
// even sample, and the first few are small.
constexpr std::uint8_t kRoundsPerHeat = 20;
constexpr std::uint8_t kHotRounds = 2 * kRoundsPerHeat;

std::uint8_t round_for(const Entry& entry, std::uint32_t serial) {
  const std::uint32_t draw = serial * 157 % 256;
  const auto round = draw < 16 ? static_cast<std::uint32_t>(std::bit_width(draw)) : 4 + (draw / 16);
  return static_cast<std::uint8_t>(entry.has(State::kUses) ? round : kRoundsPerHeat + round);
}

struct HotPageKey {
  std::uint8_t round = 0;
  std::uint64_t number = 0;
  FARHEAP_FIELDS(round, number)
};

struct HotKey {
  std::string_view key;
  std::uint32_t resident_bytes = 0;
  std::uint8_t uses = 0;
  FARHEAP_FIELDS(key, resident_bytes, uses)
};

struct HotPage {
  protocol::ContainerId container = 0;
  std::string_view name;
  /// Each `HotKey`, end to end.
  std::string_view keys;
  FARHEAP_FIELDS(container, name, keys)
};

ObjectSpace hot_pages_of(CoreHeap& heap) {
  return heap.space(kHotKeysContainer, "").unowned_handle();
}

// Every later flush would wait for them.
bool may_write_hints(CoreHeap& heap) { return heap.lost_shards().can_others_save(); }

class HotKeyWriter {
 public:
  explicit HotKeyWriter(CoreHeap& heap) : heap_(heap) {
    for (const auto& space : heap.spaces().all()) {
      if (!space->is_flushed() || !space->is_open() || space->name().empty()) continue;
      by_index_[space->index()] = &lists_.emplace_back(Lists{space});
    }
  }

  void write_all() {
    Index& index = heap_.engine().store().index;
    for (std::size_t partition = 0; partition < index.partitions(); ++partition, yield()) {
      index.for_each(partition, [this](const Entry& entry) { add(entry); });
      if (unpaged_bytes_ > kMostUnpagedBytes) end_all_pages();
      write_ended_pages();
    }
    end_all_pages();
    write_ended_pages();
  }

 private:
  struct Lists {
    std::shared_ptr<CoreSpace> space;
    std::array<std::string, kHotRounds> keys;
  };

  void add(const Entry& entry) {
    const auto found = by_index_.find(entry.space());
    if (found == by_index_.end() || entry.has(State::kAbsent)) return;
    const std::uint8_t round = round_for(entry, serial_++);
    std::string& keys = found->second->keys[round];
    const auto uses = static_cast<std::uint8_t>((entry.state & State::kUses) / State::kUseUnit);
    const std::size_t before = keys.size();
    protocol::WireWriter(keys).put(
        HotKey{entry.key(), static_cast<std::uint32_t>(entry.bytes()), uses});
    unpaged_bytes_ += keys.size() - before;
    if (keys.size() >= kHotPageBytes) end_page(*found->second, round);
  }

  void end_all_pages() {
    for (Lists& lists : lists_) {
      for (std::uint8_t round = 0; round < kHotRounds; ++round) end_page(lists, round);
    }
  }

  void end_page(Lists& lists, std::uint8_t round) {
    const std::string keys = std::exchange(lists.keys[round], {});
    if (keys.empty()) return;
    ended_.emplace_back(HotPageKey{round, pages_[round]++},
                        protocol::encode(HotPage{lists.space->id(), lists.space->name(), keys}));
    unpaged_bytes_ -= keys.size();
  }

  void write_ended_pages() {
    for (const auto& [key, page] : std::exchange(ended_, {}))
      unwrap(hot_pages_of(heap_)).overwrite(protocol::encode(key), page, Access::kOnce);
  }

  CoreHeap& heap_;
  std::deque<Lists> lists_;
  absl::flat_hash_map<SpaceIndex, Lists*> by_index_;
  std::array<std::uint64_t, kHotRounds> pages_{};
  std::vector<std::pair<HotPageKey, std::string>> ended_;
  std::size_t unpaged_bytes_ = 0;
  std::uint32_t serial_ = 0;
};

class HotKeyLoader {
 public:
  explicit HotKeyLoader(CoreHeap& heap) : heap_(heap), arena_(heap.engine().store().arena) {}

  void load_all() {
    for (std::uint8_t round = 0; round < kHotRounds && try_load_round(round);) ++round;
    while (!in_flight_.empty()) await_oldest();
  }

 private:
  struct Batch {
    ObjectSpace space;
    /// What the keys point into.
    std::shared_ptr<const std::string> page;
    std::vector<Fetcher::Wanted> objects;
    std::vector<std::uint8_t> uses;
  };

  bool try_load_round(std::uint8_t round) {
    for (HotPageKey key{round}; const auto page = read_page(key); ++key.number) {
      if (!try_load(page)) return false;
    }
    return true;
  }

  std::shared_ptr<const std::string> read_page(HotPageKey key) const {
    const std::string next = protocol::encode(HotPageKey{key.round, key.number + 1});
    pages_.prefetch(std::array{std::string_view(next)}, Access::kOnce);
    const ReadPin page = pages_.read(protocol::encode(key), Access::kOnce);
    return page ? std::make_shared<const std::string>(page.bytes()) : nullptr;
  }

  bool try_load(const std::shared_ptr<const std::string>& bytes) {
    const auto page = protocol::decode<HotPage>(*bytes);
    if (!page) return false;
    const ObjectSpace space = heap_.open_space(page->container, page->name);
    for (protocol::WireReader keys(page->keys); !keys.rest().empty(); yield()) {
      Batch batch{space, bytes};
      const std::size_t end_bytes = loaded_bytes_ + kHotBytesInBatch;
      while (!keys.rest().empty() && batch.objects.size() < kHotKeysInBatch &&
             loaded_bytes_ < end_bytes) {
        HotKey hot;
        if (!keys.get(hot) || hot.key.size() > kMaxKeyBytes) return false;
        loaded_bytes_ += hot.resident_bytes;
        if (!may_guess(unwrap(space), hot.key)) continue;
        batch.uses.push_back(hot.uses);
        batch.objects.push_back({.key = hot.key,
                                 .hash = unwrap(space).hash(hot.key),
                                 .most_bytes = kMaxObjectBytes,
                                 .was_hot = true});
      }
      if (!try_await_room()) return false;
      start(std::move(batch));
    }
    return true;
  }

  bool may_guess(const Space& space, std::string_view key) const {
    return &space != &heap_.catalog().objects() || key.size() != sizeof(std::uint64_t) ||
           heap_.hooks().may_guess(Stored<std::uint64_t>::load(key));
  }

  bool must_stop() const { return heap_.catalog().is_stopped() || heap_.catalog().is_finishing(); }

  // Beyond that, colder objects would push out the hotter ones that came first.
  bool try_await_room() const {
    const auto fits = [this] { return loaded_bytes_ <= arena_.limit_bytes() / 16 * 15; };
    return wait_no_later_than(Clock::now() + kLongestWaitForBudget,
                              [&] { return must_stop() || fits(); }) &&
           !must_stop();
  }

  void start(Batch batch) {
    if (in_flight_.size() == kHotBatchesInFlight) await_oldest();
    for (const Fetcher::Wanted& each : batch.objects)
      heap_.engine().store().index.prefetch_change(each.hash);
    fetch(batch.space, batch.objects);
    in_flight_.push_back(std::move(batch));
  }

  void fetch(const ObjectSpace& space, std::span<const Fetcher::Wanted> objects) {
    if (unwrap(space).is_open()) heap_.misses().prefetch(core_of(space), objects, Access::kNormal);
  }

  // Those that found no fetch free get another chance.
  void await_oldest() {
    const Batch& batch = in_flight_.front();
    const Index& index = heap_.engine().store().index;
    const Instant deadline = Clock::now() + kLongestWaitForHotBatch;
    for (std::span rest(batch.objects); !rest.empty() && !must_stop(); rest = rest.subspan(1)) {
      if (index.peek(rest.front().hash) == 0 && index.peek(rest.back().hash) == 0)
        fetch(batch.space, rest);
      if (Index::is_fetch(index.peek(rest.front().hash)))
        unwrap(batch.space).await_local(rest.front().key, deadline);
    }
    for (std::size_t i = 0; i < batch.objects.size(); ++i)
      credit_uses(core_of(batch.space), batch.objects[i], batch.uses[i]);
    in_flight_.pop_front();
  }

  // Or eviction would begin with the hottest, which came first.
  void credit_uses(const CoreSpace& space, const Fetcher::Wanted& object, std::uint8_t uses) const {
    const HazardScope hazard(Scheduler::pins().lookup_slot());
    Entry* const entry =
        heap_.engine().store().index.protect(object.hash, space.index(), object.key, hazard.slot());
    if (entry == nullptr) return;
    std::uint32_t state = entry->state;
    if ((state & (State::kWriter | State::kDead)) != 0) return;
    std::uint32_t used = state & ~State::kFresh;
    for (; uses != 0; --uses) used = State::after_use(used);
    entry->state.compare_exchange_strong(state, used);
  }

  CoreHeap& heap_;
  const Arena& arena_;
  const ObjectSpace pages_ = hot_pages_of(heap_);
  std::deque<Batch> in_flight_;
  std::size_t loaded_bytes_ = 0;
};

void forget_once_room_is_needed(CoreHeap& heap) {
  Catalog& catalog = heap.catalog();
  HintRoom& room = catalog.hint_room();
  wait_until([&] {
    return room.is_needed() || !room.is_taken() || catalog.is_stopped() || catalog.is_finishing();
  });
  if (room.is_needed() && room.is_taken()) forget_hot_keys(heap);
}

}  // namespace

void write_hot_keys(CoreHeap& heap) try {
  const ErrorsUnheard by_the_caller;
  if (!may_write_hints(heap)) return;
  heap.catalog().hint_room().take();
  const absl::Cleanup watch = [&heap] {
    heap.catalog().hint_room().end_writing();
    heap.catalog().spawn_chore([&heap] {
      const ErrorsUnheard by_anyone;
      forget_once_room_is_needed(heap);
    });
  };
  HotKeyWriter(heap).write_all();
} catch (const Error&) {  // NOLINT(bugprone-empty-catch)
  // The next owner starts colder. The flush that follows meets any trouble that matters.
}

void load_hot_keys(CoreHeap& heap) {
  try {
    const ErrorsUnheard by_the_caller;
    HotKeyLoader(heap).load_all();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the program's own misses do the rest.
  }
  forget_hot_keys(heap);
  pause_point("hot_keys.loaded");
}

void forget_hot_keys(CoreHeap& heap) {
  const absl::Cleanup give_back = [&heap] { heap.catalog().hint_room().give_back(); };
  const auto clear = [&heap] { hot_pages_of(heap).clear(); };
  may_write_hints(heap) ? clear() : heap.catalog().spawn_if_pool_saves(clear);
}

}  // namespace farheap::runtime
