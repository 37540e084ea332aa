#include "history/fault_log.hpp"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "farheap/errors.hpp"

namespace farheap::chaos {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Episode, begin_us, end_us, faults, excuses_delay,
                                                lost_shards, may_fill, filled_us, deposed,
                                                is_whole_log)

namespace {

std::filesystem::path log_path(const std::filesystem::path& folder) {
  return folder / "faults.jsonl";
}

}  // namespace

void append_episode(const std::filesystem::path& folder, const Episode& episode) {
  std::ofstream file(log_path(folder), std::ios::app);
  file << nlohmann::json(episode).dump() + "\n" << std::flush;
  if (!file) throw Error("cannot write " + log_path(folder).string());
}

std::vector<Episode> read_episodes(const std::filesystem::path& folder) {
  std::vector<Episode> episodes;
  std::ifstream file(log_path(folder));
  for (std::string line; std::getline(file, line);) {
    try {
      episodes.push_back(nlohmann::json::parse(line).get<Episode>());
    } catch (const nlohmann::json::exception& error) {
      throw InvalidArgument(fmt::format("{}, line {}: {}", log_path(folder).string(),
                                        episodes.size() + 1, error.what()));
    }
  }
  return episodes;
}

}  // namespace farheap::chaos
