#include "job/run_list.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <array>

#include "farheap/errors.hpp"

namespace farheap::bench {
namespace {

constexpr std::array kCompanions{
    Companion{.name = "main"},
    // It is a tenth faster flat out, but has a longer tail. The main job should use it once it
    // holds a higher rate than tasks do: see journal/pipelines.md.
    Companion{.name = "pipelines", .mix = {.workers = Workers::kPipelines}},
    Companion{.name = "event-loops", .mix = {.workers = Workers::kEventLoops}},
    Companion{.name = "flat", .mix = {.zipf = 0.8}},
    Companion{.name = "all-writes", .mix = {.zipf = 0.8, .write_share = 1}},
    Companion{.name = "write-bursts",
              .mix = {.write_share = 0.9, .bursts = true},
              .values = {{.mean_bytes = 64, .sigma = 0.5}}},
    Companion{.name = "mixed-sizes", .values = {{.mean_bytes = 1024, .sigma = 1.6}}},
    Companion{.name = "dependent", .mix = {.shape = Mix::Shape::kDependent}},
    Companion{.name = "dependent-tasks", .mix = {.shape = Mix::Shape::kDependentTasks}},
    Companion{.name = "dependent-batches", .mix = {.shape = Mix::Shape::kDependentBatches}},
    Companion{.name = "plain-threads", .mix = {.workers = Workers::kPlainThreads}},
    Companion{.name = "sleeping-threads", .mix = {.workers = Workers::kSleepingThreads}},
    Companion{.name = "stalls", .mix = {.stalls = true}},
    Companion{.name = "stalled-pipelines", .mix = {.workers = Workers::kPipelines, .stalls = true}},
    Companion{.name = "far", .delay = std::chrono::microseconds(50)},
    Companion{.name = "no-flush", .mix = {.flush = false}},
    Companion{.name = "failure", .event = Companion::Event::kKillServer},
    Companion{.name = "pause", .event = Companion::Event::kPauseServer},
    Companion{.name = "stutter", .event = Companion::Event::kStutterServer},
    Companion{.name = "slow-link", .event = Companion::Event::kSlowLink},
    Companion{.name = "rolling-restart", .event = Companion::Event::kRollingRestart},
};

RunRequest parse_run(const std::string& item, const Companion& usual) {
  const std::size_t at = item.find('@');
  const bool named = at != std::string::npos;
  const std::string rate = named ? item.substr(at + 1) : item;
  RunRequest run{.companion = named ? Companion::named(item.substr(0, at)) : usual,
                 .search = rate == "search"};
  if (!run.search && rate != "max" &&
      !(absl::SimpleAtod(rate, &run.accesses_per_s) && run.accesses_per_s >= 1 &&
        run.accesses_per_s <= 1e9)) {
    throw InvalidArgument(fmt::format(
        R"(a rate is from 1 to 1e9 accesses a second, "max" or "search", not "{}")", rate));
  }
  if (run.search && run.companion.event != Companion::Event::kNone) {
    throw InvalidArgument(fmt::format("{} needs a fixed rate, such as 2e6", run.companion.name));
  }
  return run;
}

}  // namespace

Companion Companion::named(std::string_view name) {
  std::string names;
  for (const Companion& companion : kCompanions) {
    if (companion.name == name) return companion;
    names += fmt::format(" {}", companion.name);
  }
  throw InvalidArgument(fmt::format(R"(there is no companion "{}". Choose from:{})", name, names));
}

std::vector<RunRequest> parse_runs(const std::string& text, const Companion& usual) {
  std::vector<RunRequest> runs;
  for (const auto item : absl::StrSplit(text, ',')) {
    runs.push_back(parse_run(std::string(item), usual));
    if (runs.back().companion.values != runs.front().companion.values) {
      throw InvalidArgument(fmt::format("{} and {} load different values, so run them apart",
                                        runs.front().companion.name, runs.back().companion.name));
    }
  }
  return runs;
}

}  // namespace farheap::bench
