#include "check/report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/units.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint64_t kExamplesOfEachKind = 5;

template <class Kind>
nlohmann::ordered_json by_name(const std::map<Kind, std::uint64_t>& counts) {
  auto object = nlohmann::ordered_json::object();
  for (const auto& [kind, count] : counts) object[std::string(name_of(kind))] = count;
  return object;
}

double to_ms(WallTime time) { return static_cast<double>(time) / 1000; }

}  // namespace

std::string_view name_of(Violation violation) {
  static constexpr std::array kNames{
      "stale_read",  "lost_save",          "lost_update",     "torn_value",     "dangling_pointer",
      "reused_id",   "fenced_owner_saved", "wrongly_fenced",  "data_lost",      "unexpected_error",
      "slow_miss",   "slow_flush",         "unavailable",     "hang",           "crash",
      "local_wait",  "wrong_front",        "early_pool_full", "copies_differ",  "leak",
      "stolen_heap", "shared_write_guard", "expired_value",   "unfenced_owner", "forked_child",
      "over_limit"};
  return kNames.at(static_cast<std::size_t>(violation));
}

void Report::add(Violation violation, std::string_view detail) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  if (++counts[violation] > kExamplesOfEachKind) return;
  examples.push_back(fmt::format("{}: {}", name_of(violation), detail));
}

void Report::merge(const Report& other) {
  for (const std::string& example : other.examples) {
    const std::string kind = example.substr(0, example.find(':') + 1);
    const std::uint64_t shown = std::ranges::count_if(
        examples, [&](const std::string& earlier) { return earlier.starts_with(kind); });
    if (shown < kExamplesOfEachKind) examples.push_back(example);
  }
  for (const auto& [kind, count] : other.counts) counts[kind] += count;
  for (const auto& [kind, count] : other.container_operations) container_operations[kind] += count;
  for (const auto& [kind, count] : other.errors) errors[kind] += count;
  for (const auto sum : {&Report::operations, &Report::opens, &Report::flushes, &Report::evictions,
                         &Report::reads_across_restarts, &Report::fenced_calls, &Report::forks,
                         &Report::handovers}) {
    this->*sum += other.*sum;
  }
  for (const auto most :
       {&Report::longest_miss_us, &Report::longest_flush_us, &Report::longest_open_us}) {
    this->*most = std::max(this->*most, other.*most);
  }
  for (const auto most : {&Report::longest_local_wait_ms, &Report::peak_operations_per_s})
    this->*most = std::max(this->*most, other.*most);
}

std::uint64_t Report::violations() const {
  std::uint64_t total = 0;
  for (const auto& [kind, count] : counts) total += count;
  return total;
}

std::string Report::json() const {
  const nlohmann::ordered_json object{{"violations", violations()},
                                      {"faults", faults},
                                      {"operations", operations},
                                      {"peak_operations_per_s", peak_operations_per_s},
                                      {"longest_miss_ms", to_ms(longest_miss_us)},
                                      {"longest_flush_ms", to_ms(longest_flush_us)},
                                      {"longest_open_ms", to_ms(longest_open_us)},
                                      {"longest_local_wait_ms", longest_local_wait_ms},
                                      {"opens", opens},
                                      {"flushes", flushes},
                                      {"evictions", evictions},
                                      {"reads_across_restarts", reads_across_restarts},
                                      {"fenced_calls", fenced_calls},
                                      {"forks", forks},
                                      {"handovers", handovers},
                                      {"published_versions", published_versions},
                                      {"published_reads", published_reads},
                                      {"server_limit_mib", server_limit_bytes / kMiB},
                                      {"server_peak_mib", server_peak_bytes / kMiB},
                                      {"violations_by_kind", by_name(counts)},
                                      {"operations_by_container", by_name(container_operations)},
                                      {"errors", by_name(errors)}};
  return object.dump();
}

}  // namespace farheap::chaos
