#include "check/report.hpp"

#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>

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
  static constexpr std::array kNames{"stale_read",
                                     "lost_save",
                                     "lost_update",
                                     "torn_value",
                                     "dangling_pointer",
                                     "reused_id",
                                     "fenced_owner_saved",
                                     "wrongly_fenced",
                                     "data_lost",
                                     "unexpected_error",
                                     "slow_miss",
                                     "unavailable",
                                     "hang",
                                     "crash",
                                     "local_wait",
                                     "wrong_front",
                                     "early_pool_full",
                                     "copies_differ",
                                     "leak",
                                     "stolen_heap",
                                     "shared_write_guard",
                                     "expired_value"};
  return kNames.at(static_cast<std::size_t>(violation));
}

void Report::add(Violation violation, std::string_view detail) {
  if (++counts[violation] > kExamplesOfEachKind) return;
  examples.push_back(fmt::format("{}: {}", name_of(violation), detail));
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
                                      {"longest_miss_ms", to_ms(longest_miss_us)},
                                      {"longest_flush_ms", to_ms(longest_flush_us)},
                                      {"longest_open_ms", to_ms(longest_open_us)},
                                      {"longest_local_wait_ms", longest_local_wait_ms},
                                      {"opens", opens},
                                      {"flushes", flushes},
                                      {"evictions", evictions},
                                      {"reads_across_restarts", reads_across_restarts},
                                      {"violations_by_kind", by_name(counts)},
                                      {"operations_by_container", by_name(container_operations)},
                                      {"errors", by_name(errors)}};
  return object.dump();
}

}  // namespace farheap::chaos
