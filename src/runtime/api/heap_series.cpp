#include "runtime/api/heap_series.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <boost/locale/utf.hpp>

#include <chrono>
#include <string_view>
#include <utility>

#include "base/units.hpp"
#include "runtime/api/heap_usage.hpp"
#include "runtime/heap/core_heap.hpp"

namespace farheap::runtime {
namespace {

constexpr Duration kMissRatioWindow = std::chrono::minutes(1);
// A line is in its family, the page and the reply, and strings grow by doubling.
constexpr std::size_t kCopiesOfText = 4;
constexpr std::size_t kBytesOfScrape = 256 * kKiB;
// Past this share of the budget, the quieter roots are left out.
constexpr std::size_t kBudgetBytesPerScrapeByte = 8;

double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

bool is_utf8(const std::string& text) {
  namespace utf = boost::locale::utf;
  for (auto next = text.begin(); next != text.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, text.end()))) return false;
  }
  return true;
}

// Names are any bytes. A label that is not UTF-8 would fail the whole scrape.
std::string label_of(std::string_view label, const std::string& name) {
  const std::string value = is_utf8(name) ? absl::Utf8SafeCHexEscape(name) : absl::CHexEscape(name);
  return fmt::format(R"({}="{}")", label,
                     absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\"", "\\\""}}));
}

// The series that share their labels.
class SeriesRow {
 public:
  /// `shown` has the counters of the last scrape, if any, and gets the new ones.
  SeriesRow(MetricFamilies& families, std::string_view subject, std::string labels,
            std::vector<double>& shown)
      : families_(families), subject_(subject), labels_(std::move(labels)), shown_(shown) {}

  void gauge(std::string_view name, const char* help, auto value, std::string_view label = "") {
    add_line(family(name, help, "gauge"), "", static_cast<double>(value), label);
  }
  void counter(std::string_view name, const char* help, auto value) {
    add_line(family(name, help, "counter"), "", steady(static_cast<double>(value)));
  }
  void add_accesses(const Usage& usage) {
    const MissTimes& times = usage.stats.demand_misses;
    counter("hits_total", "Accesses to objects that were local or prefetched.", usage.stats.hits());
    counter("misses_total", "Fetches that were needed at once.", times.count());
    gauge("resident_bytes", "Local memory in objects, from a sample if they are many.",
          usage.resident_bytes);
    gauge("dirty_bytes", "Changed, and not yet sent to the pool.", usage.stats.dirty_bytes);
    auto& histogram = family("miss_seconds", "The times of those misses.", "histogram");
    double count = 0;
    for (std::size_t i = 0; i < MissTimes::kBuckets; ++i) {
      count += steady(static_cast<double>(times.counts[i]));
      const std::string bound = i + 1 < MissTimes::kBuckets
                                    ? fmt::format("{}", in_seconds(MissTimes::upper_bound(i)))
                                    : "+Inf";
      add_line(histogram, "_bucket", count, label_of("le", bound));
    }
    add_line(histogram, "_sum", steady(in_seconds(times.sum)));
    add_line(histogram, "_count", count);
  }
  void add_traffic(const ContainerStats& stats) {
    counter("prefetches_total", "Fetches that were started ahead of need.", stats.prefetches);
    counter("write_backs_total", "Objects sent to the pool.", stats.write_backs);
    counter("paced_seconds_total", "Waits for local room, credit or write-back.",
            in_seconds(stats.time_paced));
  }
  std::size_t bytes() const { return text_bytes_ * kCopiesOfText; }

 private:
  using Family = MetricFamilies::value_type;

  Family& family(std::string_view name, const char* help, const char* type) {
    const auto [found, is_new] =
        families_.try_emplace(fmt::format("farheap_{}_{}", subject_, name));
    if (is_new)
      found->second = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", found->first, help, type);
    return *found;
  }
  void add_line(Family& to, std::string_view suffix, double value, std::string_view label = "") {
    const std::string line = fmt::format("{}{}{{{}{}{}}} {}\n", to.first, suffix, labels_,
                                         label.empty() ? "" : ",", label, value);
    to.second += line;
    text_bytes_ += line.size();
  }
  // Prometheus takes any fall for a restart from zero. A small one is a race between two counters,
  // or between threads that share one.
  double steady(double value) {
    if (counters_ == shown_.size()) shown_.push_back(0);
    double& shown = shown_[counters_++];
    if (value > shown || value < shown / 2) shown = value;
    return shown;
  }

  MetricFamilies& families_;
  const std::string_view subject_;
  const std::string labels_;
  std::vector<double>& shown_;
  std::size_t counters_ = 0;
  std::size_t text_bytes_ = 0;
};

}  // namespace

void HeapSeries::add_to(MetricFamilies& families) {
  const HeapUsage usage = HeapUsage::of(heap_);
  auto earlier = std::exchange(shown_, {});
  std::size_t bytes = kBytesOfScrape;
  const auto add_row = [&](std::string_view subject, const char* label, const Usage& of,
                           auto add_more) {
    if (bytes * kBudgetBytesPerScrapeByte > usage.stats.budget_bytes) return;
    std::string labels =
        fmt::format(R"({},id="{:016x}")", label_of("heap", heap_.name()), heap_.id());
    if (label != nullptr) labels += ',' + label_of(label, of.stats.name);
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
                stats.miss_ratio_at(budget_bytes, window_start_),
                label_of("budget_factor", fmt::format("{}", factor)));
    }
  });
  for (const Usage& type : usage.pointer_types) add_row("ptr", "type", type, [](SeriesRow&) {});
  for (const Usage& root : usage.roots)
    add_row("root", "root", root, [&](SeriesRow& row) { row.add_traffic(root.stats); });
  heap_.meters().set_scrape_bytes(bytes);

  if (const Instant now = Clock::now(); now >= window_moved_at_ + kMissRatioWindow) {
    window_start_ = std::exchange(next_window_start_, stats);
    window_moved_at_ = now;
  }
}

}  // namespace farheap::runtime
