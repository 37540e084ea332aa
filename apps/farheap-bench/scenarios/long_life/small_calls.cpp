// `farheap-bench small-calls`: calls that must not cost in proportion to the data beside them.
#include <functional>
#include <thread>
#include <utility>

#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "harness/rig.hpp"
#include "job/farheap_store.hpp"
#include "job/job.hpp"

namespace farheap::bench {
namespace {

using NumberMap = HashMap<std::uint64_t, std::uint64_t>;
using NumberCache = Cache<std::uint64_t, std::uint64_t>;

template <class Call>
double ms_of(Call call) {
  const Instant began = Clock::now();
  call();
  return to_ms(Clock::now() - began);
}

class SmallCalls : public Scenario {
  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add("--entries", entries_, "In the maps that are dropped, and in the cache");
    flags.add("--rate", rate_, "Accesses a second beside the frees");
    flags.add("--length", length_, "Of the runs with and without frees");
  }

  Report run() override {
    return rig_.run({
        .measure =
            [&](Parent& parent) {
              Report report = beside_the_main_job();
              Heap heap = Heap::open("small-calls");
              const Report drops = drop_maps(heap);
              const double wrong = report.number("wrong") + drops.number("wrong");
              auto cache = heap.root<NumberCache>("cache", kCacheBytes);
              for (std::uint64_t key = 0; key < entries_; ++key) cache.put(key, key);
              heap.flush();
              cache.put(0, 0);
              return Rig::crash(parent, report.merge(drops).set("wrong", wrong));
            },
        .check_after_crash = [&] { return store_after_crash(); },
        .shape_pool =
            [&](cluster::ClusterOptions& pool) { pool.server.capacity_bytes += 256 * entries_; },
        .bookkeeping_bytes = Bookkeeping::bytes_for(rig_.data_bytes),
    });
  }

  // Nothing flushes, so the job's hot objects stay dirty unless another call saves them.
  Report beside_the_main_job() const {
    const Bookkeeping bookkeeping(rig_.data_bytes);
    FarheapStore store;
    Job job(store, bookkeeping.versions());
    job.load();
    const Mix mix{.flush = false};
    job.warm_up(mix, rig_.cap_bytes);
    const auto write_backs_per_access = [&](std::function<void()> event) {
      const RunResult result =
          job.run(mix, {.accesses_per_s = rate_, .length = length_, .event = std::move(event)});
      return result.per_access(result.counters.write_backs);
    };
    Report report = Report().set("write_backs_per_access", write_backs_per_access({}));
    report.set("write_backs_per_access_with_frees", write_backs_per_access([&] {
                 for (const Instant end = Clock::now() + length_; Clock::now() < end;) {
                   store.heap().make<std::uint64_t>(1U).free();
                   std::this_thread::sleep_for(std::chrono::milliseconds(10));
                 }
               }));

    // An evicted entry makes `size()` ask the pool.
    auto map = store.heap().root<NumberMap>("other");
    map.put(0, 0);
    map.ref(0).evict();
    store.flush();
    write_backs_per_access({});
    map.put(1, 1);
    const HeapStats before = store.heap().stats();
    report.set("dirty_mib_beside_size", before.total.dirty_bytes / kMiB)
        .set("size_ms", ms_of([&] {
               if (map.size() != 2) job.checker().complain("a map's size is wrong");
             }));
    report.set("size_write_backs", store.counters().write_backs - before.total.write_backs);
    return report.set("wrong", job.checker().wrong());
  }

  Report drop_maps(Heap& heap) const {
    const auto filled = [&] {
      auto map = heap.root<NumberMap>("dropped");
      for (std::uint64_t key = 0; key < entries_; ++key) map.put(key, key);
      heap.flush();
      return map;
    };
    auto map = filled();
    Report report = Report().set("clear_ms", ms_of([&] { map.clear(); }));
    const bool cleared = map.empty() && !map.contains(entries_ - 1);
    filled();
    report.set("remove_root_ms", ms_of([&] { heap.remove_root("dropped"); }));
    const bool removed = heap.root<NumberMap>("dropped").empty();
    return report.set("wrong", cleared && removed ? 0 : 1);
  }

  Report store_after_crash() const {
    Heap heap = Heap::open("small-calls");
    const auto cache = [&] { return heap.root<NumberCache>("cache", kCacheBytes); };
    const double first_ms = ms_of([&] { cache().put(entries_, 1); });
    const bool right = cache().size() == entries_ + 1 && cache().get(entries_) == 1U;
    return Report().set("first_cache_store_ms", first_ms).set("wrong", right ? 0 : 1);
  }

  static constexpr std::uint64_t kCacheBytes = std::uint64_t{1} << 40;

  Rig rig_{.data_bytes = 3200 * kMiB, .cores = 4, .servers = 4};
  std::uint64_t entries_ = 10'000'000;
  double rate_ = 1e6;
  Duration length_ = std::chrono::seconds(20);
};

const Registered<SmallCalls> kSmallCalls(
    "small-calls", "Times frees, size(), clear() and a cache's recovery beside much data");

}  // namespace
}  // namespace farheap::bench
