// `farheap-bench service-calls`: the time and the traffic of calls that could move far more than
// they need.
#include <fmt/format.h>

#include <atomic>
#include <thread>
#include <unordered_map>

#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "farheap/list_map.hpp"
#include "farheap/vector.hpp"
#include "harness/rig.hpp"
#include "job/zipf.hpp"

namespace farheap::bench {
namespace {

class ServiceCalls : public Scenario {
  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add_bytes("--budget", budget_bytes_, "Local memory");
    flags.add_bytes("--page", page_bytes_, "The size of the cache's values");
    flags.add("--terms", terms_, "The index's vocabulary");
    flags.add("--only", only_, "index, cache, loop, vector or sort");
  }

  Report run() override {
    if (rig_.data_bytes < kMiB || page_bytes_ == 0 || page_bytes_ > rig_.data_bytes / 8 ||
        terms_ == 0) {
      throw InvalidArgument("it needs a term, 1 MiB of data, and room in that for eight pages");
    }
    return rig_.run({.measure = [&](Parent&) { return measure(); }});
  }

  Report measure() {
    using Part = std::pair<std::string_view, void (ServiceCalls::*)(Heap&)>;
    bool has_run = false;
    for (const auto& [name, part] :
         {Part{"index", &ServiceCalls::build_index}, Part{"cache", &ServiceCalls::use_cache},
          Part{"loop", &ServiceCalls::loop_over_map}, Part{"vector", &ServiceCalls::read_vectors},
          Part{"sort", &ServiceCalls::look_up_beside_sort}}) {
      if (!only_.empty() && only_ != name) continue;
      Heap heap = Heap::open(name, {.runtime = Runtime({.budget_bytes = budget_bytes_})});
      (this->*part)(heap);
      heap.destroy();
      has_run = true;
    }
    if (!has_run) throw InvalidArgument("--only takes index, cache, loop, vector or sort");
    return report_.set("wrong", wrong_);
  }

  void time(Heap& heap, const std::string& name, std::uint64_t calls, FunctionRef<void()> work) {
    heap.flush();
    const HeapStats before = heap.stats();
    const Instant began = Clock::now();
    work();
    heap.flush();
    const auto each = [&](auto total) {
      return static_cast<double>(total) / static_cast<double>(calls);
    };
    const double ns = each(std::chrono::nanoseconds(Clock::now() - began).count());
    const HeapStats after = heap.stats();
    const double received = each(after.bytes_received - before.bytes_received);
    const double sent = each(after.bytes_sent - before.bytes_sent);
    note(fmt::format("{:<24} {:9.0f} ns, {:9.1f} B in, {:9.1f} B out", name, ns, received, sent));
    report_.set(name, Report().set("ns", ns).set("bytes_in", received).set("bytes_out", sent));
  }

  void build_index(Heap& heap) {
    constexpr std::size_t kDocumentTerms = 256;
    std::vector<std::uint32_t> text(rig_.data_bytes / 16 / kDocumentTerms * kDocumentTerms);
    const Zipf zipf(terms_, 1);
    for (Random random(1); std::uint32_t& term : text)
      term = static_cast<std::uint32_t>(scatter(zipf.draw(random)));
    const auto document_at = [](std::size_t at) {
      return static_cast<std::uint32_t>(at / kDocumentTerms);
    };

    std::unordered_map<std::uint32_t, std::vector<std::uint32_t>> ram;
    time(heap, "index_in_ram", text.size(), [&] {
      for (std::size_t at = 0; at < text.size(); ++at) ram[text[at]].push_back(document_at(at));
    });
    const auto build = [&](const std::string& name, std::size_t step, auto add) {
      auto index = heap.root<ListMap<std::uint32_t, std::uint32_t>>(name);
      time(heap, name, text.size(), [&] {
        for (std::size_t at = 0; at < text.size(); at += step) add(index, at);
      });
      for (const std::uint32_t term : std::span(text).first(100))
        expect(index.get(term) == ram[term]);
      expect(index.size() == ram.size());
      heap.remove_root(name);
    };
    build("index_by_document", kDocumentTerms, [&](auto& index, std::size_t at) {
      index.push_back_to_each(std::span(text).subspan(at, kDocumentTerms), document_at(at));
    });
    build("index_by_posting", 1,
          [&](auto& index, std::size_t at) { index.push_back(text[at], document_at(at)); });
  }

  void use_cache(Heap& heap) {
    auto cache = heap.root<Cache<std::uint64_t, std::string>>("pages", rig_.data_bytes);
    const std::string page(page_bytes_, 'p');
    const std::uint64_t pages = rig_.data_bytes / (page_bytes_ + 8 + kCacheEntryOverheadBytes);
    for (std::uint64_t key = 0; key < pages; ++key) cache.put(key, page);
    const std::uint64_t quarter = pages / 4;
    const auto time_keys = [&](const std::string& name, std::uint64_t first, auto call) {
      time(heap, name, quarter, [&] {
        for (std::uint64_t key = first; key < first + quarter; ++key) call(key);
      });
    };
    time_keys("cache_put_when_full", pages, [&](std::uint64_t key) { cache.put(key, page); });
    time_keys("cache_contains", quarter, [&](std::uint64_t key) { expect(cache.contains(key)); });
    time_keys("cache_overwrite", 2 * quarter, [&](std::uint64_t key) { cache.put(key, page); });
    time_keys("cache_erase", 3 * quarter, [&](std::uint64_t key) { expect(cache.erase(key)); });
    expect(cache.size() == pages - quarter);
  }

  using Row = std::array<std::uint64_t, 16>;
  using Rows = HashMap<std::uint64_t, Row>;
  std::uint64_t rows() const { return rig_.data_bytes / sizeof(Row); }
  Rows fill_map(Heap& heap) const {
    auto map = heap.root<Rows>("rows");
    for (std::uint64_t key = 0; key < rows(); ++key) map.put(key, {key});
    return map;
  }

  void loop_over_map(Heap& heap) {
    Rows map = fill_map(heap);
    const auto loop = [&] {
      std::uint64_t right = 0;
      for (const auto& [key, row] : map) right += row[0] == key ? 1 : 0;
      expect(right == rows());
    };
    time(heap, "loop_idle", rows(), loop);
    const std::jthread writer([&](const std::stop_token& stop) {
      for (Random random(1); !stop.stop_requested();
           std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
        const std::uint64_t key = random.below(rows());
        map.put(key, {key, 1});
        heap.flush();
      }
    });
    time(heap, "loop_beside_flushes", rows(), loop);
  }

  void read_vectors(Heap& heap) {
    read_vector<kMaxChunkBytes>(heap);
    read_vector<512>(heap);
  }
  template <std::size_t kChunkBytes>
  void read_vector(Heap& heap) {
    const std::string name = fmt::format("vector_{}", kChunkBytes);
    auto vector = heap.root<Vector<std::uint64_t, kChunkBytes>>(name);
    const std::uint64_t size = rig_.data_bytes / sizeof(std::uint64_t);
    for (std::uint64_t index = 0; index < size; ++index) vector.push_back(index);
    Random random(1);
    std::vector<std::uint64_t> indices(size / 1024);
    time(heap, name + "_at", indices.size(), [&] {
      for (std::uint64_t& index : indices) index = random.below(size);
      for (const std::uint64_t index : indices) expect(vector.at(index) == index);
    });
    time(heap, name + "_get_many", indices.size(), [&] {
      for (std::uint64_t& index : indices) index = random.below(size);
      expect(vector.get_many(indices) == indices);
    });
    time(heap, name + "_scan", size, [&] {
      for (std::uint64_t index = 0; const std::uint64_t number : vector.scan())
        expect(number == index++);
    });
    heap.remove_root(name);
  }

  void look_up_beside_sort(Heap& heap) {
    const Rows map = fill_map(heap);
    auto numbers = heap.root<Vector<std::uint64_t>>("numbers");
    for (std::uint64_t i = 0; i < rig_.data_bytes / 16; ++i) numbers.push_back(scatter(i));
    heap.flush();
    const Zipf zipf(rows(), 0.99);
    Random random(1);
    const auto look_up_while = [&](const char* name, auto goes_on) {
      std::vector<double> us;
      do {
        const std::uint64_t key = scatter(zipf.draw(random)) % rows();
        const Instant began = Clock::now();
        expect(map.get(key) == Row{key});
        us.push_back(std::chrono::duration<double, std::micro>(Clock::now() - began).count());
      } while (goes_on(us.size()));
      std::ranges::sort(us);
      const double p99 = us[us.size() * 99 / 100];
      const double p999 = us[us.size() * 999 / 1000];
      note(fmt::format("{:<24} p99 {:.0f} us, p99.9 {:.0f} us, of {}", name, p99, p999, us.size()));
      report_.set(name, Report().set("p99_us", p99).set("p999_us", p999));
    };
    look_up_while("lookups_alone", [&](std::size_t done) { return done < rows() / 8; });
    std::atomic<bool> is_sorted = false;
    const std::jthread sorter([&] { numbers.sort(), is_sorted = true; });
    look_up_while("lookups_beside_sort", [&](std::size_t) { return !is_sorted; });
    expect(std::ranges::is_sorted(std::as_const(numbers)));
  }

  void expect(bool is_right) { wrong_ += is_right ? 0 : 1; }

  Rig rig_{.cap_bytes = 0, .data_bytes = 256 * kMiB, .cores = 4, .servers = 2};
  std::uint64_t budget_bytes_ = 32 * kMiB;
  std::uint64_t page_bytes_ = 100'000;
  std::uint64_t terms_ = 100'000;
  std::string only_;
  Report report_;
  std::uint64_t wrong_ = 0;
};

const Registered<ServiceCalls> kServiceCalls(
    "service-calls",
    "An index, a cache of pages, a loop beside flushes and random reads of a vector");

}  // namespace
}  // namespace farheap::bench
