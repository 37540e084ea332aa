// `farheap-bench ordered-map`: an `OrderedMap` of numbers beside `absl::btree_map`, on one thread.
#include "farheap/ordered_map.hpp"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <functional>
#include <ranges>

#include "farheap/heap.hpp"
#include "harness/random.hpp"
#include "harness/rig.hpp"

namespace farheap::bench {
namespace {

using FarTree = OrderedMap<std::uint64_t, std::uint64_t>;
using RamTree = absl::btree_map<std::uint64_t, std::uint64_t>;

void put_in(FarTree& map, std::uint64_t key) { map.put(key, ~key); }
void put_in(RamTree& map, std::uint64_t key) { map.insert_or_assign(key, ~key); }
bool is_right_in(const FarTree& map, std::uint64_t key) { return map.get(key) == ~key; }
bool is_right_in(const RamTree& map, std::uint64_t key) {
  const auto found = map.find(key);
  return found != map.end() && found->second == ~key;
}
auto descending(const FarTree& map) { return map.range().reversed(); }
auto descending(const RamTree& map) { return std::ranges::subrange(map.rbegin(), map.rend()); }

class OrderedMapTimes : public Scenario {
  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add_bytes("--budget", budget_bytes_, "The far map's local memory");
    flags.add("--lookups", lookups_, "Lookups, and ten times the number of short ranges");
  }

  Report run() override {
    if (keys() == 0 || lookups_ < 10) throw InvalidArgument("it needs a key and ten lookups");
    return rig_.run({.measure = [&](Parent&) { return measure(); }});
  }

  std::uint64_t keys() const { return rig_.data_bytes / sizeof(RamTree::value_type); }

  Report measure() {
    Heap heap = Heap::open("ordered", {.runtime = Runtime({.budget_bytes = budget_bytes_})});
    auto ascending = heap.root<FarTree>("ascending");
    auto far = heap.root<FarTree>("random");
    RamTree ram_ascending;
    RamTree ram;
    Report report;
    // `work(map)` returns how many operations it made.
    const auto compare = [&](std::string_view name, FarTree& far_map, RamTree& ram_map, auto work) {
      const auto ns_each = [&](auto& map) {
        const Instant began = Clock::now();
        const auto operations = static_cast<double>(work(map));
        return std::chrono::duration<double, std::nano>(Clock::now() - began).count() / operations;
      };
      const std::uint64_t misses_before = heap.stats().total.misses;
      const double far_ns = ns_each(far_map);
      const std::uint64_t misses = heap.stats().total.misses - misses_before;
      heap.flush();
      const double ram_ns = ns_each(ram_map);
      note(fmt::format("{:<16} {:8.1f} ns, btree_map {:8.1f} ns, {} misses", name, far_ns, ram_ns,
                       misses));
      report.set(name,
                 Report().set("ns", far_ns).set("btree_map_ns", ram_ns).set("misses", misses));
    };
    compare("insert_ascending", ascending, ram_ascending, [&](auto& map) {
      for (std::uint64_t key = 0; key < keys(); ++key) put_in(map, key);
      return keys();
    });
    heap.remove_root("ascending");
    ram_ascending.clear();
    compare("insert_random", far, ram, [&](auto& map) {
      for (std::uint64_t rank = 0; rank < keys(); ++rank) put_in(map, scatter(rank));
      return keys();
    });
    compare("lookup", far, ram, [&](auto& map) {
      Random random(1);
      for (std::uint64_t i = 0; i < lookups_; ++i)
        expect(is_right_in(map, scatter(random.below(keys()))));
      return lookups_;
    });
    compare("range_of_100", far, ram, [&](auto& map) { return read_short_ranges(map); });
    compare("scan", far, ram, [&](auto& map) { return scan(map, std::less()); });
    compare("scan_reversed", far, ram,
            [&](auto& map) { return scan(descending(map), std::greater()); });
    compare("erase_random", far, ram, [&](auto& map) {
      for (std::uint64_t rank = 0; rank < keys(); ++rank) expect(map.erase(scatter(rank)) == 1);
      return keys();
    });
    expect(far.empty());
    return report.set("wrong", wrong_);
  }

  std::uint64_t read_short_ranges(const auto& map) {
    Random random(2);
    for (std::uint64_t i = 0; i < lookups_ / 10; ++i) {
      const std::uint64_t first = scatter(random.below(keys()));
      auto at = map.lower_bound(first);
      expect(at->first == first);
      for (int left = 100; left != 0 && at != map.end(); --left, ++at)
        expect(at->second == ~at->first);
    }
    return lookups_ / 10;
  }

  std::uint64_t scan(const auto& entries, auto comes_before) {
    std::uint64_t count = 0;
    std::uint64_t last = 0;
    for (const auto& [key, value] : entries) {
      expect(value == ~key && (count++ == 0 || comes_before(last, key)));
      last = key;
    }
    expect(count == keys());
    return keys();
  }

  void expect(bool is_right) { wrong_ += is_right ? 0 : 1; }

  Rig rig_{.cap_bytes = 0, .data_bytes = 32 * kMiB, .cores = 4, .servers = 2};
  std::uint64_t budget_bytes_ = 256 * kMiB;
  std::uint64_t lookups_ = 500'000;
  std::uint64_t wrong_ = 0;
};

const Registered<OrderedMapTimes> kOrderedMapTimes("ordered-map",
                                                   "OrderedMap beside absl::btree_map");

}  // namespace
}  // namespace farheap::bench
