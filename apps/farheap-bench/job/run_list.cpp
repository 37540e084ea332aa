#include "job/run_list.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <span>
#include <utility>

#include "farheap/errors.hpp"

namespace farheap::bench {
namespace {

Mix with(Workers workers, Mix mix = {}) {
  mix.workers = workers;
  return mix;
}

std::vector<Companion> companions() {
  using Event = Companion::Event;
  using Shape = Mix::Shape;
  const auto piped = [](Mix mix = {}) { return with(Workers::kPipelines, mix); };
  return {
      {.name = "main", .mix = piped()},
      {.name = "pipelines", .mix = piped()},
      {.name = "tasks", .mix = with(Workers::kTasks)},
      {.name = "sleeping-tasks", .mix = with(Workers::kSleepingTasks)},
      {.name = "find-many", .mix = with(Workers::kTasks, {.shape = Shape::kBatchInOrder})},
      {.name = "event-loops", .mix = with(Workers::kEventLoops)},
      {.name = "flat", .mix = piped({.zipf = 0.8})},
      {.name = "all-writes", .mix = piped({.zipf = 0.8, .write_share = 1})},
      {.name = "write-bursts",
       .mix = piped({.write_share = 0.9, .bursts = true}),
       .values = {{.mean_bytes = 64, .sigma = 0.5}}},
      {.name = "mixed-sizes", .mix = piped(), .values = {{.mean_bytes = 1024, .sigma = 1.6}}},
      {.name = "dependent", .mix = with(Workers::kTasks, {.shape = Shape::kDependent})},
      {.name = "dependent-tasks", .mix = with(Workers::kTasks, {.shape = Shape::kDependentTasks})},
      {.name = "dependent-batches",
       .mix = with(Workers::kTasks, {.shape = Shape::kDependentBatches})},
      {.name = "plain-threads", .mix = with(Workers::kPlainThreads)},
      {.name = "sleeping-threads", .mix = with(Workers::kSleepingThreads)},
      {.name = "stalls", .mix = with(Workers::kTasks, {.stalls = true})},
      {.name = "stalled-pipelines", .mix = piped({.stalls = true})},
      {.name = "far", .mix = piped(), .delay = std::chrono::microseconds(50)},
      {.name = "no-flush", .mix = piped({.flush = false})},
      {.name = "failure", .mix = piped(), .event = Event::kKillServer},
      {.name = "pause", .mix = piped(), .event = Event::kPauseServer},
      {.name = "stutter", .mix = piped(), .event = Event::kStutterServer},
      {.name = "slow-link", .mix = piped(), .event = Event::kSlowLink},
      {.name = "rolling-restart", .mix = piped(), .event = Event::kRollingRestart},
  };
}

Companion find_companion(std::string_view name) {
  std::string names;
  for (Companion& companion : companions()) {
    if (companion.name == name) return std::move(companion);
    names += fmt::format(" {}", companion.name);
  }
  throw InvalidArgument(fmt::format(R"(there is no companion "{}". Choose from:{})", name, names));
}

void apply_prefix(std::string_view prefix, Mix& mix) {
  if (prefix == "overload") {
    mix.overloaded_first = true;
  } else if (prefix == "tasks" || prefix == "sleeping-tasks" || prefix == "plain-threads" ||
             prefix == "sleeping-threads") {
    mix.workers = find_companion(prefix).mix.workers;
  } else {
    throw InvalidArgument(
        fmt::format(R"("{}+" cannot come before a companion. Choose from: overload tasks )"
                    "sleeping-tasks plain-threads sleeping-threads",
                    prefix));
  }
}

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
  const std::vector<std::string> parts = absl::StrSplit(std::string(name), '+');
  Companion companion = find_companion(parts.back());
  for (const std::string& prefix : std::span(parts).first(parts.size() - 1)) {
    apply_prefix(prefix, companion.mix);
  }
  companion.name = name;
  return companion;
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
