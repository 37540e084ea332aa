#include "runtime/api/heap_series.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <boost/locale/utf.hpp>

#include <algorithm>
#include <chrono>
#include <limits>
#include <string_view>
#include <utility>

#include "base/units.hpp"
#include "runtime/api/heap_usage.hpp"
#include "runtime/heap/core_heap.hpp"

namespace farheap::runtime {
namespace {

using prometheus::MetricType;
using Labels = std::vector<prometheus::ClientMetric::Label>;

constexpr Duration kMissRatioWindow = std::chrono::minutes(1);
// A row's lines exist as structs, as text and as its compressed copy.
constexpr std::size_t kLinesOfRow = 25;
constexpr std::size_t kBytesOfLine = 100;
constexpr std::size_t kCopiesOfLine = 3;
constexpr std::size_t kBytesOfScrape = 256 * kKiB;
// Past this share of the budget, the quieter roots are left out.
constexpr std::size_t kBudgetBytesPerScrapeByte = 8;

double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

// Names are any bytes. A label that is not UTF-8 would fail the whole scrape.
std::string label_of(const std::string& name) {
  namespace utf = boost::locale::utf;
  for (auto next = name.begin(); next != name.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, name.end())))
      return absl::CHexEscape(name);
  }
  return absl::Utf8SafeCHexEscape(name);
}

// The series that share their labels.
class SeriesRow {
 public:
  /// `shown` has the counters of the last scrape, if any, and gets the new ones.
  SeriesRow(std::vector<prometheus::MetricFamily>& families, std::string_view subject,
            Labels labels, std::vector<double>& shown)
      : families_(families), subject_(subject), labels_(std::move(labels)), shown_(shown) {}

  prometheus::ClientMetric& gauge(std::string_view name, const char* help, auto value) {
    prometheus::ClientMetric& metric = add(name, help, MetricType::Gauge);
    metric.gauge.value = static_cast<double>(value);
    return metric;
  }
  void counter(std::string_view name, const char* help, auto value) {
    add(name, help, MetricType::Counter).counter.value = steady(static_cast<double>(value));
  }
  void add_accesses(const Usage& usage) {
    const MissTimes& times = usage.stats.demand_misses;
    counter("hits_total", "Accesses to objects that were local or prefetched.", usage.stats.hits());
    counter("misses_total", "Fetches that were needed at once.", times.count());
    gauge("resident_bytes", "Local memory in objects, from a sample if they are many.",
          usage.resident_bytes);
    gauge("dirty_bytes", "Changed, and not yet sent to the pool.", usage.stats.dirty_bytes);
    auto& histogram =
        add("miss_seconds", "The times of those misses.", MetricType::Histogram).histogram;
    histogram.sample_sum = steady(in_seconds(times.sum));
    for (std::size_t i = 0; i < MissTimes::kBuckets; ++i) {
      histogram.sample_count +=
          static_cast<std::uint64_t>(steady(static_cast<double>(times.counts[i])));
      histogram.bucket.push_back({histogram.sample_count, in_seconds(MissTimes::upper_bound(i))});
    }
    histogram.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
  }
  void add_traffic(const ContainerStats& stats) {
    counter("prefetches_total", "Fetches that were started ahead of need.", stats.prefetches);
    counter("write_backs_total", "Objects sent to the pool.", stats.write_backs);
    counter("paced_seconds_total", "Waits for local room, credit or write-back.",
            in_seconds(stats.time_paced));
  }
  std::size_t bytes() const {
    std::size_t line_bytes = kBytesOfLine;
    for (const auto& label : labels_) line_bytes += label.value.size();
    return line_bytes * kLinesOfRow * kCopiesOfLine;
  }

 private:
  prometheus::ClientMetric& add(std::string_view name, const char* help, MetricType type) {
    const std::string full_name = fmt::format("farheap_{}_{}", subject_, name);
    auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
    if (family == families_.end()) family = families_.insert(family, {full_name, help, type, {}});
    prometheus::ClientMetric& metric = family->metric.emplace_back();
    metric.label = labels_;
    return metric;
  }
  // Prometheus takes any fall for a restart from zero. A small one is a race between two counters,
  // or between threads that share one.
  double steady(double value) {
    if (counters_ == shown_.size()) shown_.push_back(0);
    double& shown = shown_[counters_++];
    if (value > shown || value < shown / 2) shown = value;
    return shown;
  }

  std::vector<prometheus::MetricFamily>& families_;
  const std::string_view subject_;
  const Labels labels_;
  std::vector<double>& shown_;
  std::size_t counters_ = 0;
};

}  // namespace

HeapSeries::HeapSeries(const std::shared_ptr<CoreHeap>& heap) : heap_(heap) {}

std::shared_ptr<CoreHeap> HeapSeries::heap() const {
  std::shared_ptr<CoreHeap> heap = heap_.lock();
  return heap && !heap->is_closed() ? heap : nullptr;
}

void HeapSeries::add_to(std::vector<prometheus::MetricFamily>& families) {
  const std::shared_ptr<CoreHeap> open = heap();
  if (!open) return;
  const HeapUsage usage = HeapUsage::of(*open);
  auto earlier = std::exchange(shown_, {});
  std::size_t bytes = kBytesOfScrape;
  const auto add_row = [&](std::string_view subject, const char* label, const Usage& of,
                           auto add_more) {
    if (bytes * kBudgetBytesPerScrapeByte > usage.stats.budget_bytes) return;
    Labels labels{{"heap", label_of(open->name())}, {"id", fmt::format("{:016x}", open->id())}};
    if (label != nullptr) labels.push_back({label, label_of(of.stats.name)});
    const std::string key = fmt::format("{} {}", subject, of.stats.name);
    SeriesRow row(families, subject, std::move(labels), shown_[key] = std::move(earlier[key]));
    row.add_accesses(of);
    add_more(row);
    bytes += row.bytes();
  };

  const HeapStats& stats = usage.stats;
  add_row("program", nullptr, {stats.total, usage.resident_bytes}, [&](SeriesRow& row) {
    row.add_traffic(stats.total);
    row.gauge("budget_bytes", "The local budget of the heap's runtime.", stats.budget_bytes);
    for (const double factor : HeapStats::kBudgetFactors) {
      const auto budget_bytes =
          static_cast<std::uint64_t>(factor * static_cast<double>(stats.budget_bytes));
      row.gauge("miss_ratio", "Fetches for each access, lately, at a multiple of the budget.",
                stats.miss_ratio_at(budget_bytes, window_start_))
          .label.push_back({"budget_factor", fmt::format("{}", factor)});
    }
  });
  for (const Usage& type : usage.pointer_types) add_row("ptr", "type", type, [](SeriesRow&) {});
  for (const Usage& root : usage.roots)
    add_row("root", "root", root, [&](SeriesRow& row) { row.add_traffic(root.stats); });
  open->meters().set_scrape_bytes(bytes);

  if (const Instant now = Clock::now(); now >= window_moved_at_ + kMissRatioWindow) {
    window_start_ = std::exchange(next_window_start_, stats);
    window_moved_at_ = now;
  }
}

}  // namespace farheap::runtime
