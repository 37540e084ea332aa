// Checks the record of a published table's readers, which workload/published.hpp describes.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <sstream>
#include <string>

#include "check/check.hpp"

namespace farheap::chaos {

void check_readers(std::istream& record, Report& report) {
  std::map<std::uint64_t, std::uint64_t> builds;
  std::map<std::string, std::uint64_t> known_when_asking;
  std::uint64_t latest_known = 0;
  for (std::string line; std::getline(record, line);) {
    std::istringstream words(line);
    std::string name;
    std::string verb;
    std::uint64_t number = 0;
    words >> name >> verb >> number;
    if (verb == "asks") known_when_asking[name] = latest_known;
    if (verb == "read") report.published_reads += number;
    if (verb == "violated") report.add(static_cast<Violation>(number), line);
    if (verb != "published" && verb != "opened") continue;

    std::uint64_t build = 0;
    words >> build;
    if (const auto [first, is_new] = builds.emplace(number, build); first->second != build)
      report.add(Violation::kReusedId, fmt::format("{}, which was build {}", line, first->second));
    if (verb == "opened" && number < known_when_asking[name]) {
      report.add(Violation::kStaleRead,
                 fmt::format("{}, after version {} was out", line, known_when_asking[name]));
    }
    latest_known = std::max(latest_known, number);
  }
  report.published_versions += builds.size();
}

}  // namespace farheap::chaos
