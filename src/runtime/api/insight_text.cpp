// An `Insight` as text, for people and for Prometheus. Names are any bytes.
#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <boost/locale/utf.hpp>

#include <algorithm>
#include <functional>
#include <string_view>
#include <utility>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "farheap/insight.hpp"

namespace farheap {
namespace {

bool is_utf8(const std::string& text) {
  namespace utf = boost::locale::utf;
  for (auto next = text.begin(); next != text.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, text.end()))) return false;
  }
  return true;
}

std::string printable_name(const std::string& name) {
  return is_utf8(name) ? absl::Utf8SafeCHexEscape(name) : absl::CHexEscape(name);
}

// A label that is not UTF-8 would fail the whole scrape, as would two names that look alike.
std::string name_label(std::string_view label, const std::string& name) {
  const auto quoted = [&](const std::string& text) {
    return fmt::format("{}=\"{}\"", label,
                       absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
  };
  if (is_utf8(name) && name.find('\0') == std::string::npos) return quoted(name);
  return fmt::format("{},{}_hex=\"{}\"", quoted(printable_name(name)), label,
                     absl::BytesToHexString(name));
}

double in_seconds(std::chrono::nanoseconds time) {
  return std::chrono::duration<double>(time).count();
}

// Keeps each family's samples together, in whatever order they come.
class MetricsPage {
 public:
  void add(std::string_view name, std::string_view help, std::string_view labels, auto value) {
    family(name, name.ends_with("_total") ? "counter" : "gauge", help) +=
        fmt::format("{}{}{{{}}} {}\n", kPrefix, name, labels, value);
  }
  void add_histogram(std::string_view name, std::string_view help, std::string_view labels,
                     const FetchTimes& times) {
    std::string& text = family(name, "histogram", help);
    std::uint64_t count = 0;
    for (std::size_t i = 0; i < FetchTimes::kBuckets; ++i) {
      count += times.counts[i];
      const std::string bound = i + 1 < FetchTimes::kBuckets
                                    ? fmt::to_string(in_seconds(FetchTimes::upper_bound(i)))
                                    : "+Inf";
      text += fmt::format("{}{}_bucket{{{},le=\"{}\"}} {}\n", kPrefix, name, labels, bound, count);
    }
    text += fmt::format("{0}{1}_sum{{{2}}} {3}\n{0}{1}_count{{{2}}} {4}\n", kPrefix, name, labels,
                        in_seconds(times.sum), count);
  }
  std::string text() const {
    std::string all;
    for (const auto& [name, text] : families_) all += text;
    return all;
  }

 private:
  static constexpr std::string_view kPrefix = "farheap_client_";
  using Family = std::pair<std::string_view, std::string>;

  std::string& family(std::string_view name, std::string_view type, std::string_view help) {
    const auto found = std::ranges::find(families_, name, &Family::first);
    if (found != families_.end()) return found->second;
    families_.emplace_back(
        name, fmt::format("# HELP {0}{1} {2}\n# TYPE {0}{1} {3}\n", kPrefix, name, help, type));
    return families_.back().second;
  }

  std::vector<Family> families_;
};

void add_metrics(MetricsPage& page, const std::string& heap, const ContainerInsight& row) {
  std::string labels = fmt::format("{},{}", heap, name_label("container", row.name));
  if (row.temporary_id != 0) labels += fmt::format(",temporary=\"{}\"", row.temporary_id);
  page.add("resident_bytes", "Local memory in objects.", labels, row.resident_bytes);
  page.add("dirty_bytes", "Changed, and not yet sent to the pool.", labels, row.dirty_bytes);
  page.add("accesses_total", "Accesses to objects.", labels, row.accesses);
  page.add("misses_total", "Fetches from the pool, prefetches included.", labels, row.misses);
  page.add("write_backs_total", "Objects sent to the pool.", labels, row.write_backs);
  page.add("fetching_seconds_total", "The times of all fetches, summed.", labels,
           in_seconds(row.miss_time));
  page.add("paced_seconds_total", "Waits for local room, credit or write-back.", labels,
           in_seconds(row.time_paced));
}

void add_metrics(MetricsPage& page, const Insight& insight) {
  const std::string heap = name_label("heap", insight.heap);
  page.add("budget_bytes", "The local budget of the heap's runtime.", heap, insight.budget_bytes);
  const std::vector<CurvePoint> curve = insight.miss_ratio_curve();
  for (std::size_t i = 0; i < curve.size(); ++i) {
    const std::string labels = fmt::format("{},budget_factor=\"{}\"", heap, curve[i].factor);
    page.add("miss_ratio", "Expected at a multiple of the budget.", labels, curve[i].miss_ratio);
    page.add("modelled_misses_total", "Misses of a model with a multiple of the budget.", labels,
             insight.modelled_misses[i]);
  }
  page.add_histogram("miss_seconds", "Fetches that were needed at once.", heap, insight.miss_times);
  page.add_histogram("prefetch_seconds", "Fetches ahead of need.", heap, insight.prefetch_times);
  for (const ContainerInsight& row : insight.containers) add_metrics(page, heap, row);
}

constexpr std::string_view kTimesColumns = "{:<10} {:>12} {:>9} {:>9} {:>9} {:>9}\n";
constexpr std::string_view kContainerColumns = "{:>10} {:>10} {:>13} {:>12} {:>10} {:>9}  {}\n";

std::string report_line(std::string_view kind, const FetchTimes& times) {
  const auto count = static_cast<std::int64_t>(times.count());
  if (count == 0) return fmt::format(kTimesColumns, kind, 0, "-", "-", "-", "-");
  const auto at = [&](double share) { return format_duration(times.quantile(share)); };
  return fmt::format(kTimesColumns, kind, count, format_duration(times.sum / count), at(0.5),
                     at(0.99), at(0.999));
}

std::string report_line(std::string_view name, const ContainerInsight& row) {
  return fmt::format(kContainerColumns, format_bytes(row.resident_bytes),
                     format_bytes(row.dirty_bytes), row.accesses, row.misses,
                     format_duration(row.mean_miss_latency()), format_duration(row.time_paced),
                     name);
}

}  // namespace

std::string Insight::prometheus(std::span<const Insight> heaps) {
  MetricsPage page;
  absl::flat_hash_set<std::string> names;
  for (const Insight& insight : heaps) {
    if (!names.insert(insight.heap).second) {
      throw InvalidArgument(fmt::format("one page of metrics cannot have two heaps named \"{}\"",
                                        printable_name(insight.heap)));
    }
    add_metrics(page, insight);
  }
  return page.text();
}

std::string Insight::report() const {
  std::string text = fmt::format("Heap \"{}\"\n\n    Budget  Miss ratio\n", printable_name(heap));
  for (const CurvePoint& point : miss_ratio_curve()) {
    text += fmt::format("{:>10} {:>10.1f}%{}\n", format_bytes(point.budget_bytes),
                        100 * point.miss_ratio, point.factor == 1 ? "  (now)" : "");
  }
  text += '\n';
  text += fmt::format(kTimesColumns, "", "Count", "Mean", "p50 <=", "p99 <=", "p99.9 <=");
  text += report_line("Misses", miss_times);
  text += report_line("Prefetches", prefetch_times);
  text += '\n';
  text += fmt::format(kContainerColumns, "Resident", "Dirty", "Accesses", "Fetches", "Mean fetch",
                      "Paced", "Container");
  std::vector<ContainerInsight> rows = containers;
  std::ranges::sort(rows, std::greater(), [](const ContainerInsight& row) {
    return std::pair(row.misses, row.resident_bytes);
  });
  for (const ContainerInsight& row : rows) {
    text += report_line(row.temporary_id != 0 ? fmt::format("(temporary {})", row.temporary_id)
                                              : printable_name(row.name),
                        row);
  }
  return text + report_line("(all)", total);
}

}  // namespace farheap
